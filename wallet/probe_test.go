package wallet

import (
	"testing"
	"time"
)

func TestOverlappingShortCallsShareOneProbe(t *testing.T) {
	var answers answerLog
	earlyTime := processStartTime.Add(time.Nanosecond)
	for index, call := range []struct {
		startTime time.Time
		expected  bool
	}{{earlyTime, true}, {earlyTime, false}, {time.Now().Add(time.Hour), true}} {
		if actual := answers.claimProbe(call.startTime); actual != call.expected {
			t.Errorf("claimProbe of call %d is %t, expected %t", index, actual, call.expected)
		}
	}
}
