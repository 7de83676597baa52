package client

import (
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
)

// checksPerNotice is how many deferred servers one notice releases. With one poll
// per wire.PollInterval, 25 servers are checked in under four minutes.
const checksPerNotice = 3

// recentCheckTTL is how long background.recentlyChecked lasts after its latest addition.
const recentCheckTTL = 5 * time.Minute

// getRecentlyChecked returns the servers that were checked shortly before now.
func (b *background) getRecentlyChecked(now time.Duration) quorum.Set {
	if now-b.lastCheckAt > recentCheckTTL {
		return 0
	}
	return b.recentlyChecked
}

// deferChecks moves the unchecked servers to background.deferred if they are more
// than can have lost state, as after a total power loss or in an audit. Few of these
// checks find anything, and all wallets running them at once would starve the payments.
// A server that was never checked is not deferred.
func (c *Client) deferChecks() {
	b := &c.background
	var waiting quorum.Set
	for server := range b.unchecked.Members() {
		if r := b.repairers[server]; c.ledger.checked[server] > 0 && (r == nil || !r.isSweeping) {
			waiting = waiting.With(server)
		}
	}
	if waiting.Len() > max(c.size.RollbackBound(), checksPerNotice) {
		b.unchecked, b.deferred = b.unchecked&^waiting, b.deferred|waiting
	}
}

// releaseDeferredChecks marks up to checksPerNotice deferred, serving servers as
// unchecked and returns them. It prefers those with the most unchecked recoveries, and
// counts one more for a server that has recovered again since a recent check.
func (c *Client) releaseDeferredChecks() (released quorum.Set) {
	b := &c.background
	for b.deferred&b.serving != 0 && released.Len() < checksPerNotice {
		var preferred quorum.Set
		var highestCount int64
		for server := range (b.deferred & b.serving).Members() {
			count := int64(b.getKnownIncarnations(server)) - int64(c.ledger.checked[server])
			if count > 0 && b.getRecentlyChecked(c.now()).Has(server) {
				count++
			}
			if count > highestCount || preferred == 0 {
				preferred, highestCount = 0, count
			}
			if count == highestCount {
				preferred = preferred.With(server)
			}
		}
		server := c.chooseServers(preferred, 1).First()
		b.markUnchecked(server)
		released = released.With(server)
	}
	return released
}

// markUnchecked makes the next sweep of server check every coin.
func (b *background) markUnchecked(server coin.ServerIndex) {
	b.unchecked, b.deferred = b.unchecked.With(server), b.deferred.Without(server)
}

// isDeferredAt reports whether the deferred check of server already covers its incarnation count.
func (b *background) isDeferredAt(server coin.ServerIndex, count uint32) bool {
	return b.deferred.Has(server) && count <= b.getKnownIncarnations(server)
}

// getKnownIncarnations returns the highest incarnation count of server in any reply or notice.
func (b *background) getKnownIncarnations(server coin.ServerIndex) uint32 {
	return max(b.announced[server], b.replied[server])
}
