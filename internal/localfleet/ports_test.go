package localfleet

import (
	"slices"
	"testing"
)

func TestBlocksOutsideTheEphemeralRangeComeFirst(t *testing.T) {
	const disjointCount = (16384 - firstPort) / blockSize
	startPorts := listStartPorts("16384\t65535\n")
	if lastPort := slices.Max(startPorts[:disjointCount]) + blockSize - 1; lastPort >= 16384 {
		t.Errorf("the first %d blocks end at port %d, expected below 16384", disjointCount, lastPort)
	}
	for _, ephemeralRange := range []string{"", "1024 65535"} {
		if actual := len(listStartPorts(ephemeralRange)); actual != len(startPorts) {
			t.Errorf("range %q leaves %d blocks, expected %d", ephemeralRange, actual, len(startPorts))
		}
	}
}
