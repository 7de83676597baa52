package channel

import (
	"crypto/hpke"
	"errors"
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
