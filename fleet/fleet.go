// Package fleet describes a fleet of 25 authenticity servers: their addresses,
// their pinned public keys, the key that may mint coins, and the [Unit] and values of those.
//
// Wallets need only [Load] or [Parse]. Each operator creates an [Identity] with
// [GenerateIdentity] and a key with [GenerateOperatorKey], and publishes its [Server]. [New] assembles the fleet from
// those public halves, and a [Succession] later replaces one.
// Every file is TOML with a format name and a version.
package fleet

import (
	"crypto/ed25519"
	"crypto/hpke"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"example.com/lodestone/internal/channel"
	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
)

// ServerCount is the number of servers in every fleet.
const ServerCount = coin.MaxServers

// ErrInvalid reports a fleet, server or key description that cannot be used.
var ErrInvalid = errors.New("invalid description")

// ID identifies a fleet. It is a digest of the keys and values with which the fleet was assembled,
// so neither a server's move nor a [Succession] changes it.
type ID = coin.FleetID

// Fleet is the public description of a fleet. It holds no secret.
type Fleet struct {
	ID      ID
	MintKey ed25519.PublicKey
	// Servers has ServerCount elements. A server's index is its position.
	Servers []Server

	// chain holds the successions that led to these keys, oldest first.
	chain  []chainEntry
	values valueState
}

// New returns the fleet of servers, in that order. It returns an error wrapping
// [ErrInvalid] unless there are ServerCount valid servers with distinct keys
// and addresses, of which all or none have an operator key.
func New(mintKey ed25519.PublicKey, servers []Server) (*Fleet, error) {
	if len(servers) != ServerCount {
		return nil, fmt.Errorf("%w: %d servers, expected %d", ErrInvalid, len(servers), ServerCount)
	}
	if err := checkKeySize("mint_key", mintKey); err != nil {
		return nil, err
	}
	if err := checkOperatorKeyCount(servers); err != nil {
		return nil, err
	}
	owners := map[string]int{}
	for index, server := range servers {
		if err := server.Validate(); err != nil {
			return nil, fmt.Errorf("server %d: %w", index, err)
		}
		for _, field := range [][2]string{
			{"identity_key", string(server.IdentityKey)}, {"channel_key", string(server.ChannelKey)},
			{"operator_key", string(server.OperatorKey)}, {"address", server.Address},
			{"peer_address", server.PeerAddress},
		} {
			if owner, exists := owners[field[1]]; exists && field[1] != "" {
				return nil, fmt.Errorf("%w: the %s of server %d is already used by server %d", ErrInvalid, field[0], index, owner)
			}
			owners[field[1]] = index
		}
	}
	assembled := &Fleet{MintKey: mintKey, Servers: slices.Clone(servers)}
	assembled.ID = ID(assembled.hashKeys())
	return assembled, nil
}

// hashKeys returns the SHA-256 of the current keys and values. No key is ever reused and no range is removed,
// so it differs at each sequence number.
func (f *Fleet) hashKeys() []byte {
	content := append([]byte("lodestone fleet v1"), f.joinKeys()...)
	//safeguard:false fleet-id-covers-values
	if unit := f.GetUnit(); unit != (Unit{}) {
		content = fmt.Appendf(content, "values %s %d", unit.Name, unit.Decimals)
		for _, item := range f.values.table {
			content = append(append(content, ' '), formatRange(item)...)
		}
	}
	digest := sha256.Sum256(content)
	return digest[:]
}

// joinKeys returns all current keys. The operator keys come last, if f has any.
func (f *Fleet) joinKeys() []byte {
	keys := slices.Clone([]byte(f.MintKey))
	for _, server := range f.Servers {
		keys = append(append(keys, server.IdentityKey...), server.ChannelKey...)
	}
	for _, server := range f.Servers {
		keys = append(keys, server.OperatorKey...)
	}
	return keys
}

// Size returns the number of servers, with the thresholds that follow from it.
func (f *Fleet) Size() quorum.Size { return quorum.Size(len(f.Servers)) }

// GetAddresses returns each server's address for wallets, by index.
func (f *Fleet) GetAddresses() []string {
	addresses := make([]string, len(f.Servers))
	for index, server := range f.Servers {
		addresses[index] = server.Address
	}
	return addresses
}

// FindServer returns the index of the server whose keys belong to identity.
func (f *Fleet) FindServer(identity *Identity) (coin.ServerIndex, error) {
	expected := identity.DescribeServer(Addresses{})
	index := slices.IndexFunc(f.Servers, func(server Server) bool {
		return server.IdentityKey.Equal(expected.IdentityKey) && slices.Equal(server.ChannelKey, expected.ChannelKey)
	})
	if index < 0 {
		return 0, fmt.Errorf("%w: the identity belongs to no server of fleet %x at sequence %d", ErrInvalid, f.ID, f.GetSequence())
	}
	return coin.ServerIndex(index), nil
}

// BuildClientFleet returns f in the form that the wallet state machine uses.
func (f *Fleet) BuildClientFleet() (*client.Fleet, error) {
	keys := make([]hpke.PublicKey, len(f.Servers))
	for index, server := range f.Servers {
		var err error
		if keys[index], err = channel.ParsePublicKey(server.ChannelKey); err != nil {
			return nil, fmt.Errorf("server %d: %w: channel_key: %w", index, ErrInvalid, err)
		}
	}
	built := &client.Fleet{Size: f.Size(), ChannelKeys: keys}
	return built, f.UpdateClientFleet(built)
}

// UpdateClientFleet gives the keys, the values and the sequence number of f to built,
// a result of [Fleet.BuildClientFleet] for f or a predecessor.
func (f *Fleet) UpdateClientFleet(built *client.Fleet) error {
	built.SetValueTable(f.values.table) // Whoever reads the sequence number then finds its ranges.
	built.Sequence.Store(uint32(f.GetSequence()))
	for _, entry := range f.chain {
		if !entry.replacesServer() {
			continue
		}
		key, err := channel.ParsePublicKey(f.Servers[*entry.Server].ChannelKey)
		if err == nil {
			err = built.ReplaceServer(coin.ServerIndex(*entry.Server), key)
		}
		if err != nil {
			return fmt.Errorf("server %d: %w: channel_key: %w", *entry.Server, ErrInvalid, err)
		}
	}
	return nil
}

// Secrets holds every private key of a fleet that one party generated.
type Secrets struct {
	// Identities and OperatorKeys have one element per server, by index.
	Identities   []*Identity
	OperatorKeys []ed25519.PrivateKey
	MintKey      ed25519.PrivateKey
}

// Generate creates new keys for a whole fleet at the given ServerCount
// addresses. The caller then knows every private key, so it suits tests and
// fleets with one operator.
func Generate(addresses []Addresses) (*Fleet, *Secrets, error) {
	secrets := &Secrets{MintKey: GenerateMintKey()}
	servers := make([]Server, len(addresses))
	for index := range addresses {
		identity, operatorKey := GenerateIdentity(), GenerateOperatorKey()
		secrets.OperatorKeys = append(secrets.OperatorKeys, operatorKey)
		secrets.Identities = append(secrets.Identities, identity)
		servers[index] = identity.DescribeServer(addresses[index])
		servers[index].OperatorKey = GetPublicKey(operatorKey)
	}
	generated, err := New(GetPublicKey(secrets.MintKey), servers)
	if err != nil {
		return nil, nil, err
	}
	return generated, secrets, nil
}
