package channel

import (
	"bytes"
	"errors"
	"testing"
)

func TestRelaySessionIsBoundToRelayKeyCoinExpiryAndFleetSequence(t *testing.T) {
	key, token, plaintext := RelayKey{1}, NewRelayToken(7, 900, Nonce{2}), []byte("poll")
	secret := key.DeriveSecret(&token, 3)
	walletSession, frame := NewRelaySession(&token, &secret, Nonce{4}, plaintext)
	relaySession, opened, err := key.OpenRequest(nil, frame, 3)
	if err != nil || !bytes.Equal(opened, plaintext) || relaySession != walletSession {
		t.Fatalf("opened %q with error %v, expected %q and the wallet's session", opened, err, plaintext)
	}
	if IsRequest(frame) || len(frame)-len(plaintext) > MaxRequestOverhead {
		t.Errorf("a frame of %d bytes is a request for a server, or exceeds MaxRequestOverhead", len(frame))
	}
	requireRefusal := func(name string, key RelayKey, frame []byte, fleetSequence uint8) {
		if _, _, err := key.OpenRequest(nil, frame, fleetSequence); !errors.Is(err, ErrUnauthenticated) {
			t.Errorf("%s: error %v, expected %v", name, err, ErrUnauthenticated)
		}
	}
	requireRefusal("another relay", RelayKey{2}, frame, 3)
	requireRefusal("another fleet sequence", key, frame, 4)
	for name, altered := range map[string]RelayToken{
		"another key coin": NewRelayToken(8, 900, Nonce{2}), "a later expiry": NewRelayToken(7, 901, Nonce{2}),
		"another salt": NewRelayToken(7, 900, Nonce{3}),
	} {
		_, forged := NewRelaySession(&altered, &secret, Nonce{4}, plaintext)
		requireRefusal(name, key, forged, 3)
	}
	for length := range frame {
		requireRefusal("a truncated frame", key, frame[:length], 3)
	}
}

func TestRelaySessionHasOneKeyForEachDirection(t *testing.T) {
	token, secret := NewRelayToken(7, 900, Nonce{2}), RelaySecret{1}
	session, frame := NewRelaySession(&token, &secret, Nonce{4}, []byte("poll"))
	if _, err := openRequest(nil, frame, relayHeaderSize, session.replyKey); err == nil {
		t.Error("the reply key opens a request")
	}
}
