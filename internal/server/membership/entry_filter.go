package membership

import (
	"time"

	"golang.org/x/time/rate"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/replica"
)

const (
	// A peer may add newEntryBurst incarnations of its own that no other peer shows, and then one each newEntryInterval.
	newEntryBurst    = 256
	newEntryInterval = time.Minute
	// maxNumberStep limits how far one of them raises the peer's number, so that it cannot exhaust the numbers of its successors.
	maxNumberStep = 16
	// maxVerifications is the number of signatures that one message may cost, under the writer lock.
	maxVerifications = 16
)

func newEntryQuota() *rate.Limiter {
	return rate.NewLimiter(rate.Every(newEntryInterval), newEntryBurst)
}

// entryFilter decides which entries of one message join the set although no other peer shows them. An entry of
// another server than the sender needs only its signature: either that server is correct, or the sender has accepted it.
type entryFilter struct {
	table  *Table
	sender coin.ServerIndex
	now    time.Duration
	// senderNumber is the sender's highest number in the own set and among the accepted entries.
	senderNumber      uint32
	verificationCount int
	// isIncomplete means that an entry was refused, and that the sender must repeat its set.
	isIncomplete bool
}

func (t *Table) newEntryFilter(sender coin.ServerIndex, now time.Duration) entryFilter {
	return entryFilter{table: t, sender: sender, now: now, senderNumber: t.lineage.Set.ComputeNumbers(replica.TrustNone)[sender]}
}

// acceptEntry reports whether incarnation may join the set. The entries must come in the set's order.
func (f *entryFilter) acceptEntry(incarnation replica.Incarnation) bool {
	//safeguard:false retired-key-needs-two-peers IsRetired
	if incarnation.KeyNumber == 0 || f.table.activeKeys.IsRetired(incarnation) {
		return false // No repetition would get it accepted, and it does not affect the epoch.
	}
	t, isOwn := f.table, incarnation.Server == f.sender
	//safeguard:false bound-peer-has-quota !f.takeQuota(f.sender)
	//safeguard:false bound-message-costs-few-verifications maxVerifications
	//safeguard:false bound-number-rises-in-small-steps Number
	//safeguard:replace bound-number-limit-does-not-wrap uint64(incarnation.Number) > uint64(f.senderNumber)+ => incarnation.Number > f.senderNumber+
	if f.verificationCount >= maxVerifications || isOwn && (uint64(incarnation.Number) > uint64(f.senderNumber)+maxNumberStep || !f.takeQuota(f.sender)) {
		f.isIncomplete = true
		return false
	}
	f.verificationCount++
	//safeguard:false bound-lone-entry-needs-server-signature Fleet
	if !t.Size.All().Has(incarnation.Server) || !incarnation.VerifySignature(t.signer.Fleet, t.listIdentityKeys(incarnation.Server)) {
		f.isIncomplete = true
		return false
	}
	if isOwn {
		f.senderNumber = max(f.senderNumber, incarnation.Number)
	} else if incarnation.Server != t.Self && int(incarnation.KeyNumber) == len(t.listIdentityKeys(incarnation.Server)) {
		// A server that sends each peer other entries would otherwise have the quotas of all of them.
		// A retired key is exempt, so that its holder cannot keep the successor from recovering.
		//safeguard:drop bound-forwarded-entries-use-quota
		f.takeQuota(incarnation.Server)
	}
	return true
}

func (f *entryFilter) takeQuota(server coin.ServerIndex) bool {
	return f.table.peers.entryQuotas[server].AllowN(time.Unix(0, int64(f.now)), 1)
}
