package workload

import (
	"crypto/ed25519"
	"net"
	"strconv"

	"example.com/lodestone/fleet"
)

// PortCount is the number of consecutive ports that the servers of a fleet use.
const PortCount = 3 * fleet.ServerCount

// DeriveIdentity returns the keys of the server at index.
func (w *Workload) DeriveIdentity(index int) *fleet.Identity {
	signingSeed := w.DeriveSecret("signing key", index)
	return &fleet.Identity{SigningKey: ed25519.NewKeyFromSeed(signingSeed[:]), ChannelSecret: w.DeriveSecret("channel key", index)}
}

// DeriveFleet returns the fleet in which server i runs on hosts[i%len(hosts)],
// with its wallet, peer and status ports at basePort plus i, 25+i and 50+i.
func (w *Workload) DeriveFleet(hosts []string, basePort int) (*fleet.Fleet, error) {
	if err := checkRange("the number of server hosts", len(hosts), 1, fleet.ServerCount); err != nil {
		return nil, err
	}
	servers := make([]fleet.Server, fleet.ServerCount)
	for index := range servers {
		getAddress := func(group int) string {
			return net.JoinHostPort(hosts[index%len(hosts)], strconv.Itoa(basePort+group*fleet.ServerCount+index))
		}
		servers[index] = w.DeriveIdentity(index).DescribeServer(fleet.Addresses{Address: getAddress(0), PeerAddress: getAddress(1), StatusAddress: getAddress(2)})
	}
	return fleet.New(fleet.GetPublicKey(w.DeriveMintKey()), servers)
}

// DeriveOperatorKey returns the operator key of the server at index.
func (w *Workload) DeriveOperatorKey(index int) ed25519.PrivateKey {
	seed := w.DeriveSecret("operator key", index)
	return ed25519.NewKeyFromSeed(seed[:])
}

// RegisterOperators returns derived, a result of DeriveFleet, after the succession that registers its operator keys.
// DeriveFleet omits them, so that a workload has one fleet ID in all releases.
func (w *Workload) RegisterOperators(derived *fleet.Fleet) (*fleet.Fleet, error) {
	keys := make([]ed25519.PublicKey, fleet.ServerCount)
	for index := range keys {
		keys[index] = fleet.GetPublicKey(w.DeriveOperatorKey(index))
	}
	proposal, err := derived.ProposeRegistration(keys)
	if err != nil {
		return nil, err
	}
	for index := range fleet.SignatureThreshold {
		signed, err := derived.Sign(proposal, w.DeriveIdentity(index))
		if err == nil {
			err = proposal.AddSignatures(signed)
		}
		if err != nil {
			return nil, err
		}
	}
	return derived.Apply(proposal)
}

// DeriveMintKey returns the mint key of the fleet.
func (w *Workload) DeriveMintKey() ed25519.PrivateKey {
	seed := w.DeriveSecret("mint key", 0)
	return ed25519.NewKeyFromSeed(seed[:])
}
