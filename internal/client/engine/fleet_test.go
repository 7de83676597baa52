package engine

import (
	"crypto/hpke"
	"testing"

	"example.com/lodestone/internal/channel"
)

func TestSharedBindingLastsUntilItsKeyIsReplacedOrItIsUsedUp(t *testing.T) {
	var keys [2]hpke.PublicKey
	for index := range keys {
		key, err := channel.NewPrivateKey([32]byte{1: byte(index + 1)})
		if err != nil {
			t.Fatal(err)
		}
		keys[index] = key.PublicKey()
	}
	fleet := &Fleet{ChannelKeys: keys[:1]}
	getBinding := func() *channel.Binding {
		binding, err := fleet.GetSharedBinding(0)
		if err != nil {
			t.Fatal(err)
		}
		return binding
	}
	first := getBinding()
	if getBinding() != first {
		t.Error("the second request has a new binding, expected that of the first")
	}
	fleet.sharedUseCounts[0].Store(maxSharedBindingUses - 1)
	if getBinding() == first {
		t.Errorf("the binding serves more than %d requests", maxSharedBindingUses)
	}
	if err := fleet.ReplaceServer(0, keys[1]); err != nil || getBinding().PublicKey != keys[1] {
		t.Errorf("error %v, expected a binding to the key of the successor", err)
	}
}
