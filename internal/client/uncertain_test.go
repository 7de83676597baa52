package client

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/lodestone/internal/client/ledger"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/wire"
)

// rejectionRecorder is a fakeFleet that keeps each EntryRejected.
type rejectionRecorder struct {
	*fakeFleet
	rejections []Entry
}

func (r *rejectionRecorder) Append(entries []Entry, done func(error)) {
	for _, entry := range entries {
		if entry.Kind == EntryRejected {
			r.rejections = append(r.rejections, entry)
		}
	}
	r.fakeFleet.Append(entries, done)
}

func TestReceiveOfACoinThatMovedOnIsUncertainOnlyIfItCanHaveWon(t *testing.T) {
	acknowledgeGap := func(c *Client) {
		if err := c.AcknowledgeGap(1); err != nil {
			t.Fatal(err)
		}
	}
	for name, test := range map[string]struct {
		key                 string
		hasGap, isRestarted bool
		// endGap, unless it is nil, follows the gap 1, which has CauseCopy.
		endGap     func(*Client)
		restoreID  RestoreID
		outage     time.Duration
		generation coin.Generation
		expected   ledger.Fate
	}{
		"old payment":                    {key: "order", generation: 3},
		"old payment in a gap":           {hasGap: true, generation: 3},
		"key in a gap":                   {key: "order", hasGap: true, generation: 3, expected: FateUncertain},
		"key after a gap":                {key: "order", hasGap: true, endGap: acknowledgeGap, generation: 3, expected: FateUncertain},
		"key that is newer than the gap": {key: "order", hasGap: true, restoreID: 1, generation: 3},
		"key after a move":               {key: "order", hasGap: true, endGap: (*Client).ConfirmMove, generation: 3},
		"key after a gap and a move": {key: "order", hasGap: true, generation: 3, expected: FateUncertain,
			endGap: func(c *Client) { acknowledgeGap(c); c.BeginGap(2, ledger.CauseCopy); c.ConfirmMove() }},
		"short outage":                {outage: time.Second, generation: 3},
		"long outage":                 {outage: time.Minute, generation: 3, expected: FateUncertain},
		"restart":                     {isRestarted: true, generation: 3, expected: FateUncertain},
		"long outage and known rival": {outage: time.Minute, generation: 2},
	} {
		f := &rejectionRecorder{fakeFleet: startFakeFleet(t, 1)}
		restart := func() {
			entries, config := f.client.GetEntries(), f.client.engine.Config
			f.client.Close()
			config.Driver, config.Random = f, rand.NewChaCha8([32]byte{1})
			f.client = New(config, slices.Values(entries))
			f.client.Start()
		}
		restart()
		outageEnd := f.now + test.outage
		f.editReply = func(_ coin.ServerIndex, request *wire.Request, reply *wire.Reply) bool {
			if request.Op == wire.OpVote {
				reply.Reports[0] = quorum.Report{Record: quorum.Record{Generation: test.generation, Tag: otherTag}}
			}
			return f.now >= outageEnd
		}
		if test.hasGap {
			f.client.BeginGap(1, ledger.CauseCopy)
		}
		if test.endGap != nil {
			test.endGap(f.client)
			restart()
		}
		f.client.RunLocked(func(locked Locked) {
			requester := Requester{Key: test.key, RestoreID: test.restoreID}
			locked.ReceiveReserving(buildOffers(7, 1), nil, requester, 0, func([]TransferResult, error) {})
		})
		if test.isRestarted {
			restart()
		}
		f.runFor(5 * time.Minute)
		if len(f.rejections) != 1 || f.rejections[0].Fate != test.expected {
			t.Errorf("%s: the rejections are %+v, expected one with fate %d", name, f.rejections, test.expected)
		}
	}
}
