package daemon

import (
	"context"
	"crypto/ed25519"
	"errors"
	"slices"
	"sync"
	"time"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/monitor"
	"example.com/lodestone/internal/server/relaytable"
	"example.com/lodestone/internal/wire"
)

// revokedRelayTimeout is how long after its last connection a revoked relay counts as running. A relay dials every second.
const revokedRelayTimeout = 30 * time.Second

// ownRelays remembers the relays that have shown this process a certificate of its server, so that the status
// reports one that has lost its link. It is safe for concurrent use, and no method waits for the disk under its mutex.
type ownRelays struct {
	mutex sync.Mutex
	// relays is in the order of their latest contacts.
	relays []ownRelay
}

type ownRelay struct {
	certificate *fleet.RelayCertificate
	// contactAt is the boot-clock time of its latest connection, renewal or revocation.
	contactAt time.Duration
	isRevoked bool
}

func (r *ownRelays) findRelay(key ed25519.PublicKey) int {
	return slices.IndexFunc(r.relays, func(relay ownRelay) bool { return relay.certificate.Key.Equal(key) })
}

// recordContact adds the relay of certificate. It replaces any relay with the same key or address.
func (r *ownRelays) recordContact(certificate *fleet.RelayCertificate, now time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	index := r.findRelay(certificate.Key)
	added := ownRelay{certificate: certificate, contactAt: now, isRevoked: index >= 0 && r.relays[index].isRevoked}
	r.relays = append(slices.DeleteFunc(r.relays, func(relay ownRelay) bool {
		return relay.certificate.Key.Equal(certificate.Key) || relay.certificate.Address == certificate.Address
	}), added)
}

func (r *ownRelays) remove(key ed25519.PublicKey) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if index := r.findRelay(key); index >= 0 {
		r.relays = slices.Delete(r.relays, index, index+1)
	}
}

// updateRevocations marks the relays whose key isRevoked, and forgets those of them that no longer connect.
func (r *ownRelays) updateRevocations(isRevoked func(ed25519.PublicKey) bool, now time.Duration) {
	revocations := map[string]bool{}
	for _, relay := range r.listRelays() {
		revocations[string(relay.certificate.Key)] = isRevoked(relay.certificate.Key)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for index := range r.relays {
		relay := &r.relays[index]
		wasRevoked := relay.isRevoked
		if relay.isRevoked = revocations[string(relay.certificate.Key)]; relay.isRevoked && !wasRevoked {
			relay.contactAt = now
		}
	}
	r.relays = slices.DeleteFunc(r.relays, func(relay ownRelay) bool {
		return relay.isRevoked && now-relay.contactAt > revokedRelayTimeout
	})
}

func (r *ownRelays) listRelays() []ownRelay {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Clone(r.relays)
}

// describeDisconnected returns the latest wire.MaxRelaysPerServer relays that are not among linked.
func (r *ownRelays) describeDisconnected(linked []relaytable.Description) (disconnected []monitor.RelaySummary) {
	for _, relay := range r.listRelays() {
		certificate := relay.certificate
		if slices.ContainsFunc(linked, func(link relaytable.Description) bool { return link.Address == certificate.Address }) {
			continue
		}
		disconnected = append(disconnected, monitor.RelaySummary{
			Description: relaytable.Description{
				Address: certificate.Address, StatusAddress: certificate.StatusAddress, Expiry: certificate.Expiry.UTC(),
			},
			IsDisconnected: true, IsRevoked: relay.isRevoked,
		})
	}
	// The order of contacts changes with each dial of a refused relay.
	disconnected = disconnected[max(len(disconnected)-wire.MaxRelaysPerServer, 0):]
	slices.SortFunc(disconnected, func(a, b monitor.RelaySummary) int { return a.Address.Compare(b.Address) })
	return disconnected
}

// watchRevocations keeps the revocations of p.ownRelays current until ctx ends.
func (p *process) watchRevocations(ctx context.Context) {
	for ticks := time.Tick(certificateCheckInterval); waitForValue(ctx, ticks); {
		p.ownRelays.updateRevocations(func(key ed25519.PublicKey) bool {
			return errors.Is(p.GetRecords().CheckRevocation(key), fleet.ErrInvalid)
		}, readBootClock())
	}
}
