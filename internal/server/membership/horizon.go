package membership

import (
	"time"

	"example.com/lodestone/internal/protocol/replica"
)

// StoreStamp logs the stamp if it and the table have changed since it was last logged. Every later
// change then has at least that stamp, so it is the horizon of any disk whose log ends after it.
func (t *Table) StoreStamp(now time.Duration) {
	if stamp := t.shared.Clock.GetStamp(now); stamp != t.storedStamp && t.store.Position() != t.stampPosition {
		t.store.PutStamp(uint32(stamp))
		t.storedStamp, t.stampPosition = stamp, t.store.Position()
	}
}

// getHorizon returns the stamp from which this disk may lack changes. A server that has served in this
// process recovers only if its memory was rolled back, by an unknown amount.
func (t *Table) getHorizon() replica.Stamp {
	//safeguard:false resumed-memory-image-has-horizon-0
	if t.hasServed {
		return 0
	}
	return t.storedStamp
}

// ResetHorizon precedes the loss of an AN that may be older than the disk's stamp. It gives the next incarnation
// horizon 0, also after a crash, so that wallets check all their coins here. It reports whether the horizon was higher.
func (t *Table) ResetHorizon() bool {
	//safeguard:true discarded-undecided-an-resets-horizon
	if t.getHorizon() == 0 {
		return false
	}
	t.store.PutStamp(0)
	t.storedStamp = 0
	return true
}
