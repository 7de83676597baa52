package fracture

import (
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/verify/checker"
)

// loseAndFix fractures coin 0 on the target, and has its owner send a fix a second later.
func loseAndFix(t *testing.T) *fixture {
	f := newFixture(t, 2)
	snapshot := f.BeginSnapshot()
	f.markStored(0, checker.AllServers)
	f.LoseData(1<<target, snapshot)
	f.incarnations++
	f.now += time.Second
	f.ObserveFixRequest(f.newReply(target, "fix", firstVersion))
	return f
}

// applyInstall returns the fractures after the target has reported an install of firstVersion at installedAt.
func (f *fixture) applyInstall(installedAt time.Duration) (fractures Fractures, refutedCount int) {
	fractures = f.TakeFractures()
	refutedCount = fractures.ApplyInstalls(
		func(server coin.ServerIndex, version coin.Version, since time.Duration) (time.Duration, bool) {
			return installedAt, server == target && version == coin.Version{Generation: 1} && installedAt >= since
		})
	return fractures, refutedCount
}

func TestInstallDatesAHealingUnlessTheRecordRefutesIt(t *testing.T) {
	for name, test := range map[string]struct {
		installDelay         time.Duration
		isUsed               bool
		expectedRefutedCount int
	}{
		"after a failing read":  {3 * time.Second, true, 0},
		"before a failing read": {time.Second, false, 1},
		"before the loss":       {-2 * time.Second, false, 0},
		"after the result":      {30 * time.Second, false, 0},
	} {
		f := loseAndFix(t)
		installedAt := f.now + test.installDelay
		f.now += 2 * time.Second
		f.inspectCoin(target, checker.Report{Generation: 1})
		f.now += 20 * time.Second
		f.showResult("fix", firstVersion, "pass")
		fractures, refutedCount := f.applyInstall(installedAt)
		healing := fractures.Healings[0]
		expected := healing.SeenAt
		if test.isUsed {
			expected = installedAt
		}
		if healing.At != expected || healing.SeenAt < f.now-time.Second || refutedCount != test.expectedRefutedCount {
			t.Errorf("install %s: the healing is %+v with %d refutations, expected it at %v with %d",
				name, healing, refutedCount, expected, test.expectedRefutedCount)
		}
	}
}

func TestInstallBeforeItsFixIsRefuted(t *testing.T) {
	f := loseAndFix(t)
	f.showResult("fix", firstVersion, "pass")
	if _, refutedCount := f.applyInstall(f.now - time.Second/2); refutedCount != 1 {
		t.Errorf("%d installs are refuted, expected 1", refutedCount)
	}
}

func TestInstallHealsNoCoinThatIsNeverSeenPassing(t *testing.T) {
	f := loseAndFix(t)
	if fractures, _ := f.applyInstall(f.now + time.Second); fractures.Healings[0].Cause != NotHealed {
		t.Errorf("the healing is %+v, expected NotHealed", fractures.Healings[0])
	}
}

func TestInstallDatesATransferredCoinOnlyIfItPrecedesTheTransfer(t *testing.T) {
	for installDelay, isUsed := range map[time.Duration]bool{time.Second: true, 6 * time.Second: false} {
		f := loseAndFix(t)
		installedAt := f.now + installDelay
		f.now += 5 * time.Second
		f.transfer(24)
		f.now += 10 * time.Second
		f.showResult("fix", secondVersion, "pass")
		fractures, _ := f.applyInstall(installedAt)
		if (fractures.Healings[0].At == installedAt) != isUsed || (len(fractures.OtherDurations) == 1) != isUsed {
			t.Errorf("after an install at %v the fractures are %+v, expected its use and another fracture: %t",
				installedAt, fractures, isUsed)
		}
	}
}

func TestInstallEndsAWake(t *testing.T) {
	f := loseAndFix(t)
	f.SetOnline(0, false)
	f.SetOnline(0, true)
	installedAt := f.now + time.Second
	f.now += 20 * time.Second
	f.showResult("fix", firstVersion, "pass")
	if fractures, _ := f.applyInstall(installedAt); fractures.Wakes[0].HealedAt != installedAt {
		t.Errorf("the wake is %+v, expected its end at %v", fractures.Wakes[0], installedAt)
	}
}

func TestInstallEndsAFractureWithoutAFault(t *testing.T) {
	f := newFixture(t, 2)
	f.transfer(24)
	f.now += 2 * time.Second
	f.expectFractured(1, 0)
	f.ObserveFixRequest(f.newReply(target, "fix", secondVersion))
	installedAt := f.now + time.Second
	f.now += 20 * time.Second
	f.showResult("fix", secondVersion, "pass")
	fractures := f.TakeFractures()
	fractures.ApplyInstalls(func(coin.ServerIndex, coin.Version, time.Duration) (time.Duration, bool) {
		return installedAt, true
	})
	if durations := fractures.OtherDurations; len(durations) != 1 || durations[0].Round(time.Second) != 3*time.Second {
		t.Errorf("OtherDurations is %v, expected 3 s", durations)
	}
}

func TestInstallThatASecondRestoreLosesDatesNoHealing(t *testing.T) {
	f := newFixture(t, 1)
	f.LoseData(1<<target, nil)
	snapshot := f.BeginSnapshot()
	f.ObserveFixRequest(f.newReply(target, "fix", firstVersion))
	installedAt := f.now + time.Second
	f.now += 2 * time.Second
	f.LoseData(1<<target, snapshot)
	f.incarnations++
	f.now += 2 * time.Second
	f.showResult("fix", firstVersion, "pass")
	if fractures, _ := f.applyInstall(installedAt); fractures.Healings[0].At == installedAt {
		t.Errorf("the healing is at the lost install, %v, expected it at the result", installedAt)
	}
}
