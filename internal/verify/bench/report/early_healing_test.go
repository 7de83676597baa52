package report

import (
	"testing"
	"time"

	"example.com/lodestone/internal/verify/bench/control"
	"example.com/lodestone/internal/verify/bench/fracture"
)

func TestCoinThatIsFixedDuringACatchUpHealsWhenItsServerServes(t *testing.T) {
	const second = time.Second
	restart := control.ProcessStart{At: 10 * second, ServingAt: 14 * second, IsAfterDataLoss: true}
	events := timeline{
		starts:   map[int][]control.ProcessStart{7: {restart}},
		healings: []fracture.Healing{{At: 9 * second}, {At: 12 * second}, {At: 15 * second}},
	}
	events.postponeEarlyHealings()
	for index, expected := range []time.Duration{9 * second, 14 * second, 15 * second} {
		if actual := events.healings[index].At; actual != expected {
			t.Errorf("healing %d is at %v, expected %v", index, actual, expected)
		}
	}
}
