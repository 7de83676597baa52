package wallet

import (
	"crypto/hpke"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/channel"
	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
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

// unansweredNetwork implements group.Network. It drops every packet.
type unansweredNetwork struct{ hasSent atomic.Bool }

func (*unansweredNetwork) Now() time.Duration                    { return time.Since(processStartTime) }
func (n *unansweredNetwork) Send(coin.ServerIndex, []byte, bool) { n.hasSent.Store(true) }

func (*unansweredNetwork) AfterFunc(delay time.Duration, callback func()) client.Timer {
	return time.AfterFunc(delay, callback)
}

// A call counts only the answers of its last probeDuration, so it must not share an earlier probe.
func TestLongCallsShareAProbeOnlyIfTheyEndTogether(t *testing.T) {
	key, err := channel.NewPrivateKey([32]byte{1})
	if err != nil {
		t.Fatal(err)
	}
	channelKeys := slices.Repeat([]hpke.PublicKey{key.PublicKey()}, fleet.ServerCount)
	servers := &client.Fleet{Size: fleet.ServerCount, ChannelKeys: channelKeys}
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(processStartTime)) // The virtual clock starts in 2000.
		calls := []struct {
			timeout       time.Duration
			expectedProbe bool
			network       unansweredNetwork
		}{
			{timeout: 2500 * time.Millisecond, expectedProbe: true},
			{timeout: 2501 * time.Millisecond},
			{timeout: 2599 * time.Millisecond},
			{timeout: 2601 * time.Millisecond, expectedProbe: true},
			{timeout: 30 * time.Second, expectedProbe: true},
		}
		var answers answerLog
		for index := range calls {
			prober := client.New(client.Config{Fleet: servers, Driver: storelessDriver{&calls[index].network}}, nil)
			defer prober.Close()
			startDiagnosis(calls[index].timeout, prober, nil, &answers)
		}
		startTime := time.Now()
		for index := range calls {
			call := &calls[index]
			time.Sleep(time.Until(startTime.Add(call.timeout)))
			if actual := call.network.hasSent.Load(); actual != call.expectedProbe {
				t.Errorf("the call of %v has sent a probe: %t, expected %t", call.timeout, actual, call.expectedProbe)
			}
		}
	})
}
