package daemon

import (
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestRepeatedLogLinesAreCountedAndOthersPass(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log strings.Builder
		logger := limitLogger(slog.New(slog.NewTextHandler(&log, nil)))
		for peer := range logBurst + 1000 {
			logger.With("peer", peer).Info("repeated")
		}
		logger.Info("other")
		time.Sleep(2 * time.Minute)
		logger.Info("repeated")
		if actual := log.String(); strings.Count(actual, "repeated") != logBurst+1 || !strings.Contains(actual, "other") || !strings.HasSuffix(actual, "suppressed=1000\n") {
			t.Errorf("expected %d repeated lines, the last with suppressed=1000, and the other line:\n%s", logBurst+1, actual)
		}
	})
}
