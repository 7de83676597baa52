package channel

import (
	"bytes"
	"encoding/hex"
	"errors"
	"slices"
	"testing"

	"example.com/lodestone/internal/protocol/coin"
)

const keyCoin = 48211

// testChannel is one of the ways to seal a request, under one key.
type testChannel struct {
	sealRequest func(nonce Nonce, plaintext []byte) (Session, []byte)
	openRequest func(frame []byte) (Session, []byte, error)
}

func newTestChannels(t testing.TB, keyByte byte) map[string]testChannel {
	t.Helper()
	number := coin.AuthenticityNumber{keyByte}
	privateKey, err := NewPrivateKey([32]byte{1: keyByte})
	if err != nil {
		t.Fatal(err)
	}
	publicKey, err := ParsePublicKey(privateKey.PublicKey().Bytes())
	if err != nil {
		t.Fatal(err)
	}
	shares := newTestShares()
	shares.Values[1][1] = keyByte
	binding, _ := newTestBinding(t, keyByte)
	var bindings BindingCache
	return map[string]testChannel{
		"bound": {
			func(nonce Nonce, plaintext []byte) (Session, []byte) {
				return binding.NewSession(keyCoin, number, nonce, plaintext)
			},
			func(frame []byte) (Session, []byte, error) {
				return bindings.OpenRequest(nil, frame, number, privateKey)
			},
		},
		"ticket keyed": {
			func(nonce Nonce, plaintext []byte) (Session, []byte) {
				return NewTicketKeyedSession(shares, nonce, plaintext)
			},
			func(frame []byte) (Session, []byte, error) { return OpenTicketKeyedRequest(nil, frame, shares) },
		},
		"keyed": {
			func(nonce Nonce, plaintext []byte) (Session, []byte) {
				return NewKeyedSession(keyCoin, number, nonce, plaintext)
			},
			func(frame []byte) (Session, []byte, error) { return OpenKeyedRequest(nil, frame, number) },
		},
		"public key": {
			func(nonce Nonce, plaintext []byte) (Session, []byte) {
				session, frame, err := NewPublicKeySession(publicKey, nonce, plaintext)
				if err != nil {
					t.Fatal(err)
				}
				return session, frame
			},
			func(frame []byte) (Session, []byte, error) { return OpenPublicKeyRequest(frame, privateKey) },
		},
	}
}

// listCorruptions returns each proper prefix of frame, frame with each byte changed, and frame extended.
func listCorruptions(frame []byte) [][]byte {
	corruptions := [][]byte{append(slices.Clone(frame), 0)}
	for index := range frame {
		changed := slices.Clone(frame)
		changed[index] ^= 0x80
		corruptions = append(corruptions, frame[:index], changed)
	}
	return corruptions
}

// The vectors come from a second implementation.
func TestKeyedFramesMatchGoldenVectors(t *testing.T) {
	session, request := newTestChannels(t, 1)["keyed"].sealRequest(Nonce{2}, []byte("request"))
	for expected, frame := range map[string][]byte{
		"0102000000000000000000000053bc0000f2f47bd584d05ad889acdf0b757a5dda7aebebb9e78d78": request,
		"030200000003000000000000000000000009dccb5b05a157359f6101841f33567b3bb80dfc2c":     session.SealReply(Nonce{3}, []byte("reply")),
	} {
		if actual := hex.EncodeToString(frame); actual != expected {
			t.Errorf("frame = %s, expected %s", actual, expected)
		}
	}
}

func TestRequestAndReplyRoundTrip(t *testing.T) {
	plaintext := []byte("sixteen secret bytes")
	for name, channel := range newTestChannels(t, 1) {
		walletSession, request := channel.sealRequest(Nonce{2}, plaintext)
		original := slices.Clone(request)
		serverSession, opened, err := channel.openRequest(request)
		if err != nil || !bytes.Equal(opened, plaintext) || !bytes.Equal(request, original) {
			t.Fatalf("%s: request = %q, %v, expected %q and an unmodified frame", name, opened, err, plaintext)
		}
		reply := serverSession.SealReply(Nonce{3}, plaintext)
		if opened, err := walletSession.OpenReply(nil, reply); err != nil || !bytes.Equal(opened, plaintext) {
			t.Errorf("%s: reply = %q, %v, expected %q", name, opened, err, plaintext)
		}
		isSigned, replyOverhead := name == "ticket keyed", ReplyOverhead
		if isSigned {
			replyOverhead = MinReplyOverhead
		}
		if bytes.Contains(request, plaintext) || bytes.Contains(reply, plaintext) != isSigned {
			t.Errorf("%s: expected the plaintext only in the reply to a ticket-keyed fix", name)
		}
		if len(request) > len(plaintext)+MaxRequestOverhead || len(reply) != len(plaintext)+replyOverhead {
			t.Errorf("%s: frames of %d and %d bytes disagree with the declared overheads", name, len(request), len(reply))
		}
	}
}

func TestInvalidRequestsAreRefused(t *testing.T) {
	otherChannels := newTestChannels(t, 2)
	for name, channel := range newTestChannels(t, 1) {
		session, request := channel.sealRequest(Nonce{2}, []byte("request"))
		_, otherKeyRequest := otherChannels[name].sealRequest(Nonce{2}, []byte("request"))
		for _, frame := range append(listCorruptions(request), otherKeyRequest, session.SealReply(Nonce{2}, []byte("request"))) {
			if _, _, err := channel.openRequest(frame); !errors.Is(err, ErrUnauthenticated) {
				t.Errorf("%s: opening %x: error = %v, expected ErrUnauthenticated", name, frame, err)
			}
		}
	}
}

func TestInvalidRepliesAreRefused(t *testing.T) {
	for name, channel := range newTestChannels(t, 1) {
		session, request := channel.sealRequest(Nonce{2}, []byte("request"))
		// The other request has the same request ID.
		otherSession, _ := channel.sealRequest(Nonce{0: 2, 11: 1}, []byte("request"))
		reply, otherReply := session.SealReply(Nonce{3}, []byte("reply")), otherSession.SealReply(Nonce{3}, []byte("reply"))
		for _, frame := range append(listCorruptions(reply), otherReply, request) {
			if _, err := session.OpenReply(nil, frame); !errors.Is(err, ErrUnauthenticated) {
				t.Errorf("%s: opening %x: error = %v, expected ErrUnauthenticated", name, frame, err)
			}
		}
	}
}

func TestUnknownKeyHintIsBoundToItsRequest(t *testing.T) {
	session, request := newTestChannels(t, 1)["keyed"].sealRequest(Nonce{2}, []byte{0})
	header, ok := ParseHeader(request)
	if expected := (Header{Nonce: Nonce{2}, Kind: KindKeyed, KeyCoin: keyCoin}); !ok || header != expected {
		t.Fatalf("header = %+v, %t, expected %+v", header, ok, expected)
	}
	if _, err := session.OpenReply(nil, BuildUnknownKeyFrame(header)); !errors.Is(err, ErrUnknownKey) {
		t.Errorf("own hint: error = %v, expected ErrUnknownKey", err)
	}
	if _, err := session.OpenReply(nil, BuildUnknownKeyFrame(Header{Nonce: Nonce{3}})); !errors.Is(err, ErrUnauthenticated) {
		t.Errorf("other request's hint: error = %v, expected ErrUnauthenticated", err)
	}
}

func FuzzOpenFrame(f *testing.F) {
	channels := newTestChannels(f, 1)
	var session Session
	for _, channel := range channels {
		var request []byte
		session, request = channel.sealRequest(Nonce{2}, []byte("request"))
		f.Add(request)
		f.Add(session.SealReply(Nonce{3}, []byte("reply")))
	}
	f.Fuzz(func(t *testing.T, frame []byte) {
		if header, ok := ParseHeader(frame); ok && len(BuildUnknownKeyFrame(header)) >= len(frame) {
			t.Errorf("the hint is not smaller than the request of %d bytes", len(frame))
		}
		for name, channel := range channels {
			if _, plaintext, err := channel.openRequest(frame); err == nil && string(plaintext) != "request" {
				t.Errorf("%s: accepted the request %q, which was never sealed", name, plaintext)
			}
		}
		if plaintext, err := session.OpenReply(nil, frame); err == nil && string(plaintext) != "reply" {
			t.Errorf("accepted the reply %q, which was never sealed", plaintext)
		}
	})
}
