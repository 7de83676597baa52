package wallet

import (
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/localfleet"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/wire"
)

// minorityNetwork records an answer in answers for each packet to one of the first runningCount servers.
type minorityNetwork struct {
	unansweredNetwork
	answers      *answerLog
	runningCount coin.ServerIndex
}

func (n *minorityNetwork) Send(server coin.ServerIndex, _ []byte, _ bool) {
	if server < n.runningCount {
		n.answers.ObserveReply(server, nil, &wire.Reply{}, 0)
	}
}

// A short repeat of a pending transfer lies between two retransmissions, or sees one that goes only to silent servers.
// It runs in virtual time, since a starved process misses such a timeout, and then truly says so.
func TestShortRepeatCountsTheServersThatAnswer(t *testing.T) {
	servers, err := localfleet.Create(filepath.Join(t.TempDir(), "fleet"), localfleet.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer servers.Close()
	w, err := openWatcher(servers.Description)
	if err != nil {
		t.Fatal(err)
	}
	defer w.close()
	for _, call := range []struct {
		timeout           time.Duration
		runningCount      coin.ServerIndex
		hasRetransmission bool
		expected          string
	}{
		{250 * time.Millisecond, 0, false, "(0 of 25 answered"},
		{500 * time.Millisecond, 12, false, "(12 of 25 answered"},
		{500 * time.Millisecond, 12, true, "(12 of 25 answered"},
	} {
		synctest.Test(t, func(t *testing.T) {
			time.Sleep(time.Until(processStartTime.Add(time.Second))) // The virtual clock starts in 2000.
			answers := &answerLog{follower: w.answers.follower}
			config := w.connection.BuildConfig(0, generateSecret())
			config.Driver, config.Observer = storelessDriver{&minorityNetwork{answers: answers, runningCount: call.runningCount}}, answers
			prober := client.New(config, nil)
			defer prober.Close()
			answers.ObserveRequest(0, nil) // The first call has sent the transfer.
			time.Sleep(2 * time.Second)
			diagnosis := startDiagnosis(call.timeout, prober, w.connection, answers)
			if time.Sleep(call.timeout / 4); call.hasRetransmission {
				answers.ObserveRequest(24, nil)
			}
			time.Sleep(call.timeout - call.timeout/4)
			if cause := diagnosis.finish(true); !strings.HasPrefix(cause, "fewer than 13 servers were reachable "+call.expected) {
				t.Errorf("the cause for %+v is %q, expected unreachable servers", call, cause)
			}
		})
	}
}
