package fleet_test

import (
	"crypto/ed25519"
	"encoding/base64"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"example.com/lodestone/fleet"
)

func buildOperatorKey(index int) ed25519.PrivateKey { return buildIdentity(200 + index).SigningKey }

func listOperatorKeys() (keys []ed25519.PublicKey) {
	for index := range fleet.ServerCount {
		keys = append(keys, fleet.GetPublicKey(buildOperatorKey(index)))
	}
	return keys
}

// buildOperatedFleet returns a fleet that was assembled with operator keys.
func buildOperatedFleet(t *testing.T) *fleet.Fleet {
	first := buildFleet(t)
	for index, key := range listOperatorKeys() {
		first.Servers[index].OperatorKey = key
	}
	return requireValue(fleet.New(first.MintKey, first.Servers))
}

func registerOperators(current *fleet.Fleet) *fleet.Fleet {
	proposal := requireValue(current.ProposeRegistration(listOperatorKeys()))
	return requireValue(current.Apply(signProposal(current, proposal, fleet.SignatureThreshold)))
}

func applyAsOperators(current *fleet.Fleet, proposal *fleet.Succession, signerCount int) (*fleet.Fleet, error) {
	for signer := range signerCount {
		requireValue(0,
			proposal.AddSignatures(requireValue(current.SignAsOperator(proposal, buildOperatorKey(signer)))))
	}
	return current.Apply(proposal)
}

// buildRegisteredFleet replaces server 24 under the identity keys, and registers the operators. It then replaces
// the operator key of server 23, server 22 with its operator, and server 21 without.
func buildRegisteredFleet(t *testing.T) *fleet.Fleet {
	current := registerOperators(replaceServer(buildFleet(t), 24, 30))
	apply := func(proposal *fleet.Succession, err error) {
		current = requireValue(applyAsOperators(current, requireValue(proposal, err), fleet.SignatureThreshold))
	}
	apply(current.ProposeOperatorKey(23, fleet.GetPublicKey(buildOperatorKey(25))))
	withNewOperator, withSameOperator := buildSuccessor(31), buildSuccessor(32)
	withNewOperator.OperatorKey = fleet.GetPublicKey(buildOperatorKey(26))
	withSameOperator.OperatorKey = current.Servers[21].OperatorKey
	apply(current.ProposeServer(22, withNewOperator))
	apply(current.ProposeServer(21, withSameOperator))
	return current
}

func TestFilesWithOperatorKeysMatchGoldenVectors(t *testing.T) {
	registered, key := buildRegisteredFleet(t), buildOperatorKey(3)
	registration := registered.GetSuccession(2)
	checkGoldenFile(t, "fleet-version3.toml", registered, registered.Save, fleet.Load)
	checkGoldenFile(t, "succession-version2.toml", registration, registration.Save, fleet.LoadSuccession)
	checkGoldenFile(t, "server-version2.toml", registered.Servers[3], registered.Servers[3].Save, fleet.LoadServer)
	checkGoldenFile(t, "operator-private.toml", key,
		func(path string) error { return fleet.SaveOperatorKey(path, key) }, fleet.LoadOperatorKey)
	checkGoldenFile(t, "operator-public.toml", fleet.GetPublicKey(key),
		func(path string) error { return fleet.SaveOperatorPublicKey(path, fleet.GetPublicKey(key)) },
		fleet.LoadOperatorPublicKey)
}

func TestSuccessionsChangeOnlyTheKeysThatTheyName(t *testing.T) {
	first, registered := buildFleet(t), buildRegisteredFleet(t)
	expected := slices.Clone(first.Servers)
	expected[21], expected[22], expected[24] = buildSuccessor(32), buildSuccessor(31), buildSuccessor(30)
	for index, key := range listOperatorKeys() {
		expected[index].OperatorKey = key
	}
	expected[22].OperatorKey = fleet.GetPublicKey(buildOperatorKey(26))
	expected[23].OperatorKey = fleet.GetPublicKey(buildOperatorKey(25))
	if registered.ID != first.ID || !reflect.DeepEqual(registered.Servers, expected) {
		t.Errorf("fleet is %+v, expected ID %x and the servers %+v", registered, first.ID, expected)
	}
	if keys := registered.ListIdentityKeys(23); len(keys) != 1 {
		t.Errorf("server 23 has %d identity keys after a new operator key, expected 1", len(keys))
	}
	for _, retired := range []int{22, 23} {
		proposal := requireValue(registered.ProposeMintKey(buildSuccessor(101).IdentityKey))
		_, err := registered.SignAsOperator(proposal, buildOperatorKey(retired))
		if !errors.Is(err, fleet.ErrInvalid) {
			t.Errorf("retired operator key %d: error %v, expected ErrInvalid", retired, err)
		}
	}
}

// The signatures of the identities are made without Fleet.Sign, which refuses, so that Fleet.Apply is tested too.
func TestServerIdentitiesSignNothingOnceOperatorKeysExist(t *testing.T) {
	for _, current := range []*fleet.Fleet{buildOperatedFleet(t), registerOperators(buildFleet(t))} {
		proposal := requireValue(current.ProposeServer(24, buildSuccessor(30)))
		if _, err := current.Sign(proposal, buildIdentity(0)); !errors.Is(err, fleet.ErrInvalid) {
			t.Errorf("sequence %d: Sign returned %v, expected ErrInvalid", current.GetSequence(), err)
		}
		var signatures []byte
		for signer := range fleet.ServerCount {
			signature := ed25519.Sign(buildIdentity(signer).SigningKey, proposal.BuildMessage())
			signatures = append(append(signatures, byte(signer)), signature...)
		}
		text := fmt.Appendf(proposal.Encode(), "signatures = '%s'", base64.StdEncoding.EncodeToString(signatures))
		if _, err := current.Apply(requireValue(fleet.ParseSuccession(text))); !errors.Is(err, fleet.ErrInvalid) {
			t.Errorf("sequence %d: 25 identities gave error %v, expected ErrInvalid", current.GetSequence(), err)
		}
		_, err := applyAsOperators(current, proposal, fleet.SignatureThreshold-1)
		if !errors.Is(err, fleet.ErrInvalid) {
			t.Errorf("sequence %d: 18 operators gave error %v, expected ErrInvalid", current.GetSequence(), err)
		}
		requireValue(applyAsOperators(current, proposal, fleet.SignatureThreshold))
	}
}

func TestOperatorKeysMustBeNewAndComplete(t *testing.T) {
	first, registered, newKey := buildFleet(t), buildRegisteredFleet(t), buildSuccessor(40).IdentityKey
	getError := func(_ any, err error) error { return err }
	register := func(lastKey ed25519.PublicKey) error {
		return getError(first.ProposeRegistration(append(listOperatorKeys()[:fleet.ServerCount-1], lastKey)))
	}
	var newKeys []ed25519.PublicKey
	for index := range fleet.ServerCount {
		newKeys = append(newKeys, buildSuccessor(50+index).IdentityKey)
	}
	withOwnIdentity, partial := buildSuccessor(40), buildOperatedFleet(t).Servers
	withOwnIdentity.OperatorKey, partial[7].OperatorKey = newKey, nil
	for name, err := range map[string]error{
		"24 keys":                   getError(first.ProposeRegistration(newKeys[1:])),
		"short key":                 register(newKey[1:]),
		"one key twice":             register(listOperatorKeys()[0]),
		"a server's identity":       register(first.Servers[3].IdentityKey),
		"key before registration":   getError(first.ProposeOperatorKey(3, newKey)),
		"second registration":       getError(registered.ProposeRegistration(newKeys)),
		"retired key":               getError(registered.ProposeOperatorKey(23, listOperatorKeys()[23])),
		"another operator's key":    getError(registered.ProposeOperatorKey(23, listOperatorKeys()[0])),
		"no key":                    getError(registered.ProposeOperatorKey(23, nil)),
		"the new server's identity": getError(registered.ProposeServer(23, withOwnIdentity)),
		"assembly with 24 keys":     getError(fleet.New(first.MintKey, partial)),
	} {
		if !errors.Is(err, fleet.ErrInvalid) {
			t.Errorf("%s: error %v, expected ErrInvalid", name, err)
		}
	}
}

func TestParseRefusesAlteredOrRemovedOperatorKeys(t *testing.T) {
	for _, valid := range []*fleet.Fleet{buildOperatedFleet(t), buildRegisteredFleet(t)} {
		checkAlterationsAreRefused(t, valid)
		lines := slices.DeleteFunc(slices.Collect(strings.Lines(string(valid.Encode()))), func(line string) bool {
			return strings.HasPrefix(line, "operator_key ")
		})
		if _, err := fleet.Parse([]byte(strings.Join(lines, ""))); !errors.Is(err, fleet.ErrInvalid) {
			t.Errorf("sequence %d without operator keys: error %v, expected ErrInvalid", valid.GetSequence(), err)
		}
	}
}
