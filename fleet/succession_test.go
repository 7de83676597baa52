package fleet_test

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"reflect"
	"regexp"
	"strings"
	"testing"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/protocol/coin"
)

func requireValue[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

func buildSuccessor(identityIndex int) fleet.Server {
	return buildIdentity(identityIndex).DescribeServer(fleet.BuildAddresses(fmt.Sprintf("successor%d.example", identityIndex), fleet.DefaultPort))
}

// signProposal returns proposal with the signatures of the first signerCount identities of buildFleet.
func signProposal(current *fleet.Fleet, proposal *fleet.Succession, signerCount int) *fleet.Succession {
	for signer := range signerCount {
		requireValue(0, proposal.AddSignatures(requireValue(current.Sign(proposal, buildIdentity(signer)))))
	}
	return proposal
}

func replaceServer(current *fleet.Fleet, index, identityIndex int) *fleet.Fleet {
	return requireValue(current.Apply(signProposal(current, requireValue(current.ProposeServer(index, buildSuccessor(identityIndex))), fleet.SignatureThreshold)))
}

// buildChainedFleet replaces server 24, then the mint key, then server 24 again.
func buildChainedFleet(t *testing.T) *fleet.Fleet {
	current := replaceServer(buildFleet(t), 24, 30)
	proposal := requireValue(current.ProposeMintKey(buildSuccessor(101).IdentityKey))
	return replaceServer(requireValue(current.Apply(signProposal(current, proposal, fleet.SignatureThreshold))), 24, 31)
}

func TestChainKeepsTheIDAndMatchesGoldenVectors(t *testing.T) {
	first, chained := buildFleet(t), buildChainedFleet(t)
	if chained.ID != first.ID || chained.GetSequence() != 3 || !reflect.DeepEqual(chained.Servers[24], buildSuccessor(31)) || chained.MintKey.Equal(first.MintKey) {
		t.Fatalf("fleet is %+v, expected ID %x, sequence 3, and a new server 24 and mint key", chained, first.ID)
	}
	checkGoldenFile(t, "fleet-version2.toml", chained, chained.Save, fleet.Load)
	checkGoldenFile(t, "succession.toml", chained.GetSuccession(1), chained.GetSuccession(1).Save, fleet.LoadSuccession)
	for _, retired := range []int{24, 30} {
		if _, err := chained.FindServer(buildIdentity(retired)); !errors.Is(err, fleet.ErrInvalid) {
			t.Errorf("retired identity %d: error %v, expected ErrInvalid", retired, err)
		}
	}
}

func TestIdentityKeysAreListedFromTheOldest(t *testing.T) {
	first, chained := buildFleet(t), buildChainedFleet(t)
	for server, expected := range map[coin.ServerIndex][]ed25519.PublicKey{
		0:  {first.Servers[0].IdentityKey},
		24: {first.Servers[24].IdentityKey, buildSuccessor(30).IdentityKey, buildSuccessor(31).IdentityKey},
	} {
		if keys := chained.ListIdentityKeys(server); !reflect.DeepEqual(keys, expected) {
			t.Errorf("the keys of server %d are %x, expected %x", server, keys, expected)
		}
	}
}

func TestApplyRefusesInvalidSuccessions(t *testing.T) {
	first, chained := buildFleet(t), buildChainedFleet(t)
	valid := string(chained.GetSuccession(1).Encode())
	tooFew := signProposal(first, requireValue(first.ProposeServer(24, buildSuccessor(30))), fleet.SignatureThreshold-1)
	for name, text := range map[string]string{
		"18 signatures":       string(tooFew.Encode()),
		"18 signatures twice": string(signProposal(first, tooFew, fleet.SignatureThreshold-1).Encode()),
		"other address":       strings.Replace(valid, "successor30", "attacker", 1),
		"other server":        strings.Replace(valid, "server = 24", "server = 0", 1),
		"no such server":      strings.Replace(valid, "server = 24", "server = 25", 1),
		"no server":           strings.Replace(valid, "server = 24", "", 1),
		"sequence 0":          strings.Replace(valid, "sequence = 1", "sequence = 0", 1),
		"gap":                 string(chained.GetSuccession(2).Encode()),
		"renumbered":          strings.Replace(string(chained.GetSuccession(2).Encode()), "sequence = 2", "sequence = 1", 1),
	} {
		if _, err := first.Apply(requireValue(fleet.ParseSuccession([]byte(text)))); !errors.Is(err, fleet.ErrInvalid) {
			t.Errorf("%s: error %v, expected ErrInvalid", name, err)
		}
	}
	other := requireValue(fleet.New(buildSuccessor(102).IdentityKey, first.Servers))
	if _, err := other.Apply(chained.GetSuccession(1)); !errors.Is(err, fleet.ErrInvalid) {
		t.Errorf("another fleet of the same operators: error %v, expected ErrInvalid", err)
	}
}

func TestProposalsNeedNewValidKeys(t *testing.T) {
	chained, lowOrder, sameAddress := buildChainedFleet(t), buildSuccessor(40), buildSuccessor(40)
	lowOrder.ChannelKey, sameAddress.Address = make([]byte, 32), chained.Servers[0].Address
	for name, server := range map[string]fleet.Server{
		"first key": buildSuccessor(24), "retired key": buildSuccessor(30), "current key": buildSuccessor(31), "retired mint key": buildSuccessor(100),
		"low-order channel key": lowOrder, "another server's address": sameAddress,
	} {
		if _, err := chained.ProposeServer(24, server); !errors.Is(err, fleet.ErrInvalid) {
			t.Errorf("%s: error %v, expected ErrInvalid", name, err)
		}
	}
}

func TestSecondSuccessorOfOneFileIsAFork(t *testing.T) {
	adopted, rival := replaceServer(buildFleet(t), 24, 30), replaceServer(replaceServer(buildFleet(t), 23, 32), 22, 33)
	_, err := adopted.Apply(rival.GetSuccession(1))
	if descentErr := rival.CheckDescent(adopted); !errors.Is(err, fleet.ErrFork) || !errors.Is(descentErr, fleet.ErrFork) {
		t.Errorf("errors %v and %v, expected ErrFork", err, descentErr)
	}
	expected := "the adopted " + adopted.GetSuccession(1).String()
	if err := rival.CheckDescent(adopted); !strings.Contains(fmt.Sprint(err), expected) {
		t.Errorf("error %v, expected it to name %s", err, expected)
	}
	if same, err := adopted.Apply(adopted.GetSuccession(1)); same != adopted || err != nil {
		t.Errorf("a repeated succession changed the fleet, or failed with %v", err)
	}
}

func TestParseRefusesAnAlteredOrTruncatedChain(t *testing.T) {
	checkAlterationsAreRefused(t, buildChainedFleet(t))
}

func checkAlterationsAreRefused(t *testing.T, valid *fleet.Fleet) {
	text := bytes.TrimSpace(valid.Encode())
	for _, match := range regexp.MustCompile(`(?:_keys?|predecessor|signatures) = '...|(?:sequence|server) = `).FindAllIndex(text, -1) {
		altered := bytes.Clone(text)
		altered[match[1]] ^= 1
		for _, variant := range [][]byte{altered, text[:match[1]], text[:bytes.LastIndexByte(text[:match[0]], '\n')]} {
			if _, err := fleet.Parse(variant); !errors.Is(err, fleet.ErrInvalid) {
				t.Fatalf("change at byte %d, after %q: error %v, expected ErrInvalid", match[1], text[match[0]:match[1]], err)
			}
		}
	}
}

func TestLongestChainFitsAFile(t *testing.T) {
	current := buildFleet(t)
	generateServer := func() fleet.Server {
		return fleet.GenerateIdentity().DescribeServer(fleet.BuildAddresses(strings.Repeat("a", 253), 60000))
	}
	for range fleet.MaxSequence {
		current = requireValue(current.Apply(signProposal(current, requireValue(current.ProposeServer(24, generateServer())), 24)))
	}
	if _, err := fleet.Parse(current.Encode()); err != nil {
		t.Error(err)
	}
	if _, err := current.ProposeServer(24, generateServer()); !errors.Is(err, fleet.ErrInvalid) {
		t.Errorf("succession %d: error %v, expected ErrInvalid", fleet.MaxSequence+1, err)
	}
}
