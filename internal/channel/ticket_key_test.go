package channel

import (
	"encoding/hex"
	"errors"
	"testing"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/ticket"
)

// newTestShares returns the shares of issuers 1 to 13 for server 20.
func newTestShares() *Shares {
	shares := &Shares{Target: 20, Version: coin.Version{Coin: keyCoin, Generation: 7}, Issuers: 1<<14 - 2}
	for issuer := range shares.Values {
		shares.Values[issuer] = ticket.Share{byte(issuer)}
	}
	return shares
}

// The vectors come from Python's hashlib and cryptography, and from OpenSSL's SipHash.
func TestTicketKeyedFramesMatchGoldenVectors(t *testing.T) {
	session, request := NewTicketKeyedSession(newTestShares(), Nonce{2}, []byte("request"))
	for expected, frame := range map[string][]byte{
		"0502000000000000000000000053bc000007000000fe3f0000a881409037bbf210a506975d13e562c4778c414075e3ba": request,
		"0902000000115d9063975e29fc7265706c79": session.SealReply(Nonce{3}, []byte("reply")),
	} {
		if actual := hex.EncodeToString(frame); actual != expected {
			t.Errorf("frame = %s, expected %s", actual, expected)
		}
	}
	header, _ := ParseHeader(request)
	if expected := (Header{Nonce: Nonce{2}, Kind: KindTicketKeyed, KeyCoin: keyCoin, Generation: 7, Issuers: newTestShares().Issuers}); header != expected {
		t.Errorf("header = %+v, expected %+v", header, expected)
	}
}

func TestTicketKeyDependsOnTheTargetTheIssuersAndEveryShare(t *testing.T) {
	_, request := NewTicketKeyedSession(newTestShares(), Nonce{2}, []byte("request"))
	edits := []func(*Shares){
		func(s *Shares) { s.Target++ },
		func(s *Shares) { s.Issuers = s.Issuers.Without(13) },
		func(s *Shares) { s.Issuers, s.Values[14] = s.Issuers.Without(13).With(14), s.Values[13] },
	}
	for issuer := range newTestShares().Issuers.Members() {
		edits = append(edits, func(s *Shares) { s.Values[issuer][len(ticket.Share{})-1]++ })
	}
	for index, edit := range edits {
		shares := newTestShares()
		edit(shares)
		if _, _, err := OpenTicketKeyedRequest(nil, request, shares); !errors.Is(err, ErrUnauthenticated) {
			t.Errorf("edit %d: error = %v, expected ErrUnauthenticated", index, err)
		}
	}
}
