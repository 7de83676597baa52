package channel

import (
	"crypto/hpke"
	"errors"
	"slices"
	"testing"

	"example.com/lodestone/internal/protocol/coin"
)

func newTestBinding(t testing.TB, keyByte byte) (*Binding, hpke.PrivateKey) {
	t.Helper()
	key, err := NewPrivateKey([32]byte{1: keyByte})
	if err != nil {
		t.Fatal(err)
	}
	binding, err := NewBinding(key.PublicKey())
	if err != nil {
		t.Fatal(err)
	}
	return binding, key
}

func TestBoundRequestNeedsTheNumberAndTheChannelKey(t *testing.T) {
	binding, key := newTestBinding(t, 1)
	_, otherKey := newTestBinding(t, 2)
	number := coin.AuthenticityNumber{1}
	_, frame := binding.NewSession(keyCoin, number, Nonce{2}, []byte("request"))
	var cache BindingCache
	_, _, keyErr := cache.OpenRequest(nil, frame, number, otherKey)
	_, _, numberErr := cache.OpenRequest(nil, frame, coin.AuthenticityNumber{2}, key)
	if !errors.Is(keyErr, ErrUnauthenticated) || !errors.Is(numberErr, ErrUnauthenticated) || cache.Contains(frame) {
		t.Fatalf("errors are %v and %v, expected ErrUnauthenticated and an empty cache", keyErr, numberErr)
	}
	// The second call has no key, so it cannot do public-key work.
	for _, key := range []hpke.PrivateKey{key, nil} {
		if _, plaintext, err := cache.OpenRequest(nil, frame, number, key); err != nil || string(plaintext) != "request" {
			t.Fatalf("plaintext is %q with error %v, expected the request", plaintext, err)
		}
	}
}

func TestCoinlessRequestsShareOnePublicKeyOperationAndNoKey(t *testing.T) {
	binding, key := newTestBinding(t, 1)
	_, otherKey := newTestBinding(t, 2)
	first, firstFrame := binding.NewCoinlessSession(Nonce{1}, []byte("first"))
	second, secondFrame := binding.NewCoinlessSession(Nonce{2}, []byte("second"))
	if header, _ := ParseHeader(firstFrame); header.Kind != KindPublicKey || first.replyKey == second.replyKey {
		t.Fatalf("the kind is %d, expected KindPublicKey and a reply key for each request", header.Kind)
	}
	var cache BindingCache
	if _, _, err := cache.OpenCoinlessRequest(nil, firstFrame, otherKey); err == nil || cache.Contains(firstFrame) {
		t.Fatalf("another key gives error %v, expected ErrUnauthenticated and an empty cache", err)
	}
	if _, plaintext, err := cache.OpenCoinlessRequest(nil, firstFrame, key); string(plaintext) != "first" {
		t.Fatalf("plaintext is %q with error %v, expected the first request", plaintext, err)
	}
	// Without a key the cache can do no public-key work.
	if opened, plaintext, err := cache.OpenCoinlessRequest(nil, secondFrame, nil); opened != second {
		t.Fatalf("plaintext is %q with error %v, expected the session of the second request", plaintext, err)
	}
	for index := range secondFrame {
		altered := slices.Clone(secondFrame)
		altered[index] ^= 1
		if _, _, err := cache.OpenCoinlessRequest(nil, altered, key); !errors.Is(err, ErrUnauthenticated) {
			t.Errorf("a flipped bit in byte %d gives error %v, expected ErrUnauthenticated", index, err)
		}
	}
}

func BenchmarkOpenBoundRequest(b *testing.B) {
	for _, name := range []string{"keyed", "bound", "public key"} {
		b.Run(name, func(b *testing.B) {
			channel := newTestChannels(b, 1)[name]
			_, frame := channel.sealRequest(Nonce{2}, make([]byte, 200))
			for b.Loop() {
				if _, _, err := channel.openRequest(frame); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
