package daemon

import (
	"testing"
	"time"
)

func TestDiskProbeCountsOnlyForItsLog(t *testing.T) {
	content := encodeDiskProbe(7, time.Hour)
	if actual := decodeDiskProbe(content, 7); actual != time.Hour {
		t.Errorf("the logical time is %v, expected 1h", actual)
	}
	damaged := encodeDiskProbe(7, time.Hour)
	damaged[8] ^= 1
	for name, actual := range map[string]time.Duration{
		"another log": decodeDiskProbe(content, 8), "damage": decodeDiskProbe(damaged, 7), "v0.5.0": decodeDiskProbe([]byte{0}, 7),
	} {
		if actual != 0 {
			t.Errorf("%s: the logical time is %v, expected 0", name, actual)
		}
	}
}
