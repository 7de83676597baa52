package server

import (
	"time"

	"example.com/lodestone/internal/fifo"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/replica"
)

const (
	// A cookie is accepted for one to two cookieIntervals.
	cookieInterval = 30 * time.Second
	// slotTTL frees the slot of a wallet that never sent its fix.
	slotTTL = 3 * time.Second
	// There are minSlotCount slots, plus as many as the server completes in slotSeconds.
	minSlotCount = 1024
	slotSeconds  = 2
	// serviceRateInterval is the time between updates of the service rate.
	serviceRateInterval = 50 * time.Millisecond
	// minGrantRate, minRetryAfter and maxRetryAfter bound the delay given to a refused wallet.
	minGrantRate  = 5000
	minRetryAfter = 50 * time.Millisecond
	maxRetryAfter = 16 * time.Second
)

// admission limits concurrent repairs by the measured service rate, so that the
// backlog waits in wallets, where no ticket expires.
type admission struct {
	// cookies holds the current and the previous cookie.
	cookies  [2]uint32
	rotateAt time.Duration

	// slots maps each slot's key to its expiry.
	slots       map[coin.ID]time.Duration
	expiries    fifo.Queue[slotExpiry]
	nextGrantAt time.Duration

	// serviceRate is a moving average of completed fixes a second.
	serviceRate     float64
	intervalStart   time.Duration
	completionCount int
}

type slotExpiry struct {
	key coin.ID
	at  time.Duration
}

func newAdmission(now time.Duration, cookie uint32) admission {
	return admission{
		cookies: [2]uint32{cookie | 1, cookie | 1}, rotateAt: now + cookieInterval,
		slots: map[coin.ID]time.Duration{}, intervalStart: now,
	}
}

// getSlotKey returns the key of c's slot: its key coin, so that a replay or a
// false claim takes no second slot, or else its coin at index.
func (c *call) getSlotKey(index int) coin.ID {
	if c.header.IsKeyed {
		return c.header.KeyCoin
	}
	return c.request.Coins[index].Coin
}

// serveAdmit classifies each coin of c and grants a slot if one is fractured.
func (n *Node) serveAdmit(t *turn, c *call) {
	c.reply.Results = make([]replica.Result, len(c.request.Coins))
	n.store.PrefetchSummaries(c.request.Coins)
	firstFractured := -1
	var unresolved []coin.ID
	for index, version := range c.request.Coins {
		if generation, hasNumber, isIdle := n.store.GetSummary(version.Coin); generation == version.Generation && hasNumber && isIdle {
			continue
		}
		state := n.store.Get(version.Coin)
		result := state.Classify(version.Generation)
		c.reply.Results[index] = result
		if result.IsFractured() && firstFractured < 0 {
			firstFractured = index
		}
		if result == replica.ResultFenced || result == replica.ResultOlder && state.HasVote {
			unresolved = append(unresolved, version.Coin)
		}
	}
	if n.queryBeforeReply(t, c, unresolved) {
		return
	}
	n.pacer.requestCount++
	a := &n.admission
	c.reply.Cookie = a.cookies[0]
	if firstFractured >= 0 && (c.request.Cookie == a.cookies[0] || c.request.Cookie == a.cookies[1]) {
		if c.reply.HasSlot, c.reply.RetryAfter = a.grantSlot(t.now, c.getSlotKey(firstFractured), c.header.IsKeyed); c.reply.HasSlot {
			n.counters.SlotsGranted++
		} else {
			n.counters.SlotsRefused++
			n.pacer.hasRefused = true
		}
	}
	n.reply(t, c)
}

// grantSlot grants or renews the slot of key, or returns when to ask again. Half
// of the slots are kept for keyed requests, since anyone can send the others.
func (a *admission) grantSlot(now time.Duration, key coin.ID, isKeyed bool) (bool, time.Duration) {
	limit := min(minSlotCount+int(a.serviceRate*slotSeconds), maxPendingFixes)
	if !isKeyed {
		limit /= 2
	}
	if _, exists := a.slots[key]; exists || len(a.slots) < limit {
		a.slots[key] = now + slotTTL
		a.expiries.Push(slotExpiry{key, now + slotTTL})
		return true, 0
	}
	grantInterval := time.Duration(float64(time.Second) / max(a.serviceRate, minGrantRate))
	a.nextGrantAt = min(max(a.nextGrantAt, now+minRetryAfter)+grantInterval, now+maxRetryAfter)
	return false, a.nextGrantAt - now
}

func (n *Node) tickAdmission(t *turn) {
	a := &n.admission
	for a.expiries.Len() > 0 && a.expiries.At(0).at <= t.now {
		if expiry := a.expiries.Pop(); a.slots[expiry.key] == expiry.at {
			delete(a.slots, expiry.key)
		}
	}
	if t.now >= a.rotateAt {
		a.cookies, a.rotateAt = [2]uint32{uint32(n.random.Uint64()) | 1, a.cookies[0]}, t.now+cookieInterval
	}
	if elapsed := t.now - a.intervalStart; elapsed >= serviceRateInterval {
		a.serviceRate += (float64(a.completionCount)/elapsed.Seconds() - a.serviceRate) / 8
		a.intervalStart, a.completionCount = t.now, 0
	}
}
