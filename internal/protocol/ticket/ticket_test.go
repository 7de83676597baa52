package ticket

import (
	"encoding/hex"
	"math"
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
)

// content is everything that a ticket over one coin is bound to.
type content struct {
	keyByte    byte
	epoch      quorum.Epoch
	expiry     uint32
	id         coin.ID
	generation coin.Generation
	tagByte    byte
}

var goldenContent = content{keyByte: 1, epoch: 9, expiry: 120, id: 48211, generation: 7, tagByte: 5}

func (c content) newKey() *Key { return NewKey([32]byte{c.keyByte}) }

func (c content) getClaims() Claims {
	return Claims(nil).Add(c.id, quorum.Record{Generation: c.generation, Tag: coin.Tag{c.tagByte}})
}

func (c content) signTicket() MAC {
	return c.newKey().SignTicket(c.epoch, c.expiry, c.getClaims().Sum())
}

// The vectors come from OpenSSL's SipHash and Python's hmac.
func TestMACsMatchGoldenVectors(t *testing.T) {
	key, digest := goldenContent.newKey(), goldenContent.getClaims().Sum()
	// The second iteration reuses the key's HMAC state.
	for range 2 {
		ticket, endorsement := key.SignTicket(goldenContent.epoch, goldenContent.expiry, digest), key.SignEndorsement(goldenContent.epoch, digest)
		if actual, expected := hex.EncodeToString(append(ticket[:], endorsement[:]...)), "41f1ebc9fc9b54388faa8bc6292731f1"; actual != expected {
			t.Errorf("ticket and endorsement MACs = %s, expected %s", actual, expected)
		}
	}
}

func TestStatementKeepsNothingOfAnEarlierExpiry(t *testing.T) {
	c := goldenContent
	statement := NewStatement(c.epoch, c.getClaims().Sum())
	for _, c.expiry = range []uint32{math.MaxUint32, 0, 120} {
		if actual, expected := c.newKey().SignStatement(&statement, c.expiry), c.signTicket(); actual != expected {
			t.Errorf("the MAC for expiry %d is %x, expected %x", c.expiry, actual, expected)
		}
	}
}

func FuzzTicketVerifiesOnlyItsOwnContent(f *testing.F) {
	for _, c := range []content{
		goldenContent, {2, 9, 120, 48211, 7, 5}, {1, 9 + 1<<40, 120, 48211, 7, 5}, {1, 9, 121, 48211, 7, 5},
		{1, 9, 120, 48212, 7, 5}, {1, 9, 120, 48211, 6, 5}, {1, 9, 120, 48211, 7, 6},
	} {
		f.Add(c.keyByte, uint64(c.epoch), c.expiry, uint32(c.id), uint32(c.generation), c.tagByte)
	}
	mac := goldenContent.signTicket()
	f.Fuzz(func(t *testing.T, keyByte byte, epoch uint64, expiry, id, generation uint32, tagByte byte) {
		c := content{keyByte, quorum.Epoch(epoch), expiry, coin.ID(id), coin.Generation(generation), tagByte}
		if actual := c.newKey().verifyTicket(c.epoch, c.expiry, c.getClaims().Sum(), mac); actual != (c == goldenContent) {
			t.Errorf("verifyTicket of %+v = %t", c, actual)
		}
	})
}

func TestEndorsementVerifiesOnlyItsOwnContent(t *testing.T) {
	key := goldenContent.newKey()
	hashProposal := func(round quorum.Round, omitted ...uint16) Digest {
		return HashEndorsement(HashProposals([]quorum.Proposal{{Coin: 1}, {Coin: 2, Round: round}}, false), omitted)
	}
	digest := hashProposal(0, 0)
	mac := key.SignEndorsement(9, digest)
	if !key.VerifyEndorsement(9, digest, mac) {
		t.Error("a valid endorsement was refused")
	}
	for name, isAccepted := range map[string]bool{
		"other epoch":    key.VerifyEndorsement(10, digest, mac),
		"other round":    key.VerifyEndorsement(9, hashProposal(1, 0), mac),
		"as locks":       key.VerifyEndorsement(9, HashEndorsement(HashProposals([]quorum.Proposal{{Coin: 1}, {Coin: 2}}, true), []uint16{0}), mac),
		"no omission":    key.VerifyEndorsement(9, hashProposal(0), mac),
		"other omission": key.VerifyEndorsement(9, hashProposal(0, 1), mac),
		"other receiver": NewKey([32]byte{2}).VerifyEndorsement(9, digest, mac),
		"as a ticket":    key.verifyTicket(9, 0, digest, mac),
	} {
		if isAccepted {
			t.Errorf("%s: the endorsement was accepted", name)
		}
	}
}

func TestLifetimeEndsAtMost30SecondsAfterIssue(t *testing.T) {
	const limit = 30 * time.Second
	for _, issued := range []time.Duration{0, 1, TimeUnit - 1, TimeUnit, 400*24*time.Hour + 7} {
		for age := time.Duration(0); age < 2*limit; age += 37 * time.Millisecond {
			lifetime := max(ComputeLifetime(ComputeExpiry(issued), RoundUptime(issued+age)), 0)
			if lifetime > max(limit-age, 0) || lifetime < limit-age-2*TimeUnit {
				t.Fatalf("issued at %s, age %s: lifetime = %s", issued, age, lifetime)
			}
		}
	}
	if lifetime := ComputeLifetime(math.MaxUint32, 0); lifetime != limit {
		t.Errorf("the lifetime of the highest expiry = %s, expected %s", lifetime, limit)
	}
}

// verifyTicket checks mac as a target does.
func (k *Key) verifyTicket(epoch quorum.Epoch, expiry uint32, claims Digest, mac MAC) bool {
	statement := NewStatement(epoch, claims)
	return EqualMACs(k.SignStatement(&statement, expiry), mac)
}
