package group

import (
	"sync"
	"time"

	"example.com/lodestone/internal/client/repair"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
)

// inboxDelay lets the submissions of many accounts share a part.
const inboxDelay = 10 * time.Millisecond

// inbox takes the accounts' calls, so that no payment waits for the Engine's lock.
type inbox struct {
	mutex       sync.Mutex
	submissions []repair.Submission
	demandDelta int
	isScheduled bool
}

// SubmitCoins implements repair.Group.
func (g *Group) SubmitCoins(submissions []repair.Submission) { g.addToInbox(submissions, 0) }

// AddDemand implements repair.Group.
func (g *Group) AddDemand(delta int) { g.addToInbox(nil, delta) }

func (g *Group) addToInbox(submissions []repair.Submission, demandDelta int) {
	i := &g.inbox
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.submissions, i.demandDelta = append(i.submissions, submissions...), i.demandDelta+demandDelta
	if !i.isScheduled {
		i.isScheduled = true
		g.engine.Config.Driver.AfterFunc(inboxDelay, g.drainInbox)
	}
}

func (g *Group) drainInbox() {
	g.engine.Lock()
	defer g.engine.Unlock()
	i := &g.inbox
	i.mutex.Lock()
	submissions, demandDelta := i.submissions, i.demandDelta
	i.submissions, i.demandDelta, i.isScheduled = nil, 0, false
	i.mutex.Unlock()
	if g.engine.GetCloseError() != nil {
		return
	}
	g.demandCount += demandDelta
	g.updateRunning()
	var added [coin.MaxServers][]coin.ID
	for _, submission := range submissions {
		var targets quorum.Set
		for target := range (submission.Targets & g.engine.Size.All()).Members() {
			// A scan finds the coin again. It does not find a provisional one, for which a Repair waits.
			if submission.IsAwaited || g.hasRoom(target) {
				targets = targets.With(target)
			} else {
				g.servers[target].isScanDue = true
			}
		}
		// A coin that has failed in its account no longer shares a part with other accounts.
		if submission.RefusalCount > 0 {
			submission.RefusalCount += repair.MaxSharedRefusalCount
		}
		g.addCoin(&added, submission.Coin.Coin, pendingCoin{
			generation: submission.Generation, memo: submission.Memo, account: submission.Account,
			submitted: targets, unconfirmed: submission.UnconfirmedServers,
			refusalCount: submission.RefusalCount, isSent: submission.IsSent,
		})
	}
	g.scheduleAdded(&added)
}
