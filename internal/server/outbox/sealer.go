package outbox

import (
	"example.com/lodestone/internal/channel"
	"example.com/lodestone/internal/server/entropy"
	"example.com/lodestone/internal/server/route"
	"example.com/lodestone/internal/wire"
)

// MaxNonceCount is the most nonces that a Sealer reads at once.
const MaxNonceCount = 32

// Sealer encrypts replies, and sorts them by whether they must wait for a sync.
type Sealer struct {
	random entropy.Source
	// expectedCount is how many nonces are read at once. unusedNonces is dropped when
	// the sealer is idle, so that a resumed memory image of an idle server repeats none.
	expectedCount int
	unusedNonces  []byte
	nonceStorage  [MaxNonceCount * len(channel.Nonce{})]byte
	plaintext     []byte

	afterSync, immediate []route.Reply
}

// Expect announces about replyCount replies, whose nonces come from random.
func (s *Sealer) Expect(random entropy.Source, replyCount int) {
	s.random, s.expectedCount = random, replyCount
}

// DropNonces forgets the unused nonces. It precedes each idle period of s.
func (s *Sealer) DropNonces() { s.unusedNonces = nil }

// AddFrame queues frame, which is complete and shows no state.
func (s *Sealer) AddFrame(path *route.Route, frame []byte) {
	s.immediate = append(s.immediate, route.Reply{Route: *path, Frame: frame})
}

func (s *Sealer) sealReply(session *channel.Session, plaintext []byte) []byte {
	if !session.NeedsNonce() {
		return session.SealReply(channel.Nonce{}, plaintext)
	}
	var nonce channel.Nonce
	if len(s.unusedNonces) == 0 {
		s.unusedNonces = s.nonceStorage[:min(max(s.expectedCount, 1), MaxNonceCount)*len(nonce)]
		s.random.Fill(s.unusedNonces)
	}
	s.unusedNonces = s.unusedNonces[copy(nonce[:], s.unusedNonces):]
	return session.SealReply(nonce, plaintext)
}

// AddFixReply is AddReply for a result of wire.FixReplyEncoder.
func (s *Sealer) AddFixReply(path *route.Route, session *channel.Session, plaintext []byte) {
	//safeguard:replace fix-results-wait-for-sync s.afterSync = append(s.afterSync => s.immediate = append(s.immediate
	s.afterSync = append(s.afterSync, route.Reply{Route: *path, Frame: s.sealReply(session, plaintext)})
}

// AddReply seals and queues reply.
func (s *Sealer) AddReply(path *route.Route, session *channel.Session, reply *wire.Reply) {
	s.plaintext = reply.Append(s.plaintext[:0])
	sealed := route.Reply{Route: *path, Frame: s.sealReply(session, s.plaintext)}
	// Notices and relayed tickets show no state of this server's coins.
	//safeguard:false replies-wait-for-sync reply.Status == wire.StatusOK
	if reply.Status == wire.StatusOK && reply.Op != wire.OpPoll && reply.Op != wire.OpCollect {
		s.afterSync = append(s.afterSync, sealed)
	} else {
		s.immediate = append(s.immediate, sealed)
	}
}
