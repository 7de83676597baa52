package fleet

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math"
	"slices"

	"example.com/lodestone/internal/protocol/coin"
)

const (
	// SignatureThreshold is the number of operators that must sign a succession. Any two such sets share 13.
	SignatureThreshold = 19
	// MaxSequence is the most successions of one fleet.
	MaxSequence = math.MaxUint8
)

// ErrFork reports two different successions with one sequence number. It wraps [ErrInvalid].
var ErrFork = fmt.Errorf("%w: conflicting successions", ErrInvalid)

// chainEntry is a succession with the keys that it replaced.
type chainEntry struct {
	successionFields
	// RetiredKeys holds the earlier value of each key that the succession sets. It is empty if none had one.
	RetiredKeys base64Key `toml:"retired_keys,omitempty"`
}

// GetSequence returns the number of successions since the fleet was assembled.
func (f *Fleet) GetSequence() int { return len(f.chain) }

// GetSuccession returns the succession with a sequence number from 1 to [Fleet.GetSequence], or else nil.
func (f *Fleet) GetSuccession(sequence int) *Succession {
	if sequence < 1 || sequence > len(f.chain) {
		return nil
	}
	return &Succession{f.chain[sequence-1].successionFields}
}

// ListIdentityKeys returns the retired identity keys of server, oldest first, and then its current one.
func (f *Fleet) ListIdentityKeys(server coin.ServerIndex) (keys []ed25519.PublicKey) {
	for _, entry := range f.chain {
		if entry.replacesServer() && *entry.Server == int(server) {
			keys = append(keys, ed25519.PublicKey(entry.RetiredKeys[:keySize:keySize]))
		}
	}
	return append(keys, f.Servers[server].IdentityKey)
}

// Apply returns the successor of f, with the same ID, or f itself if it already includes succession.
// The other servers keep their addresses. An error wraps [ErrInvalid].
func (f *Fleet) Apply(succession *Succession) (*Fleet, error) {
	if included := f.GetSuccession(succession.GetSequence()); included != nil {
		if included.GetFingerprint() != succession.GetFingerprint() {
			return nil, fmt.Errorf("%w: %s differs from the adopted %s", ErrFork, succession, included)
		}
		return f, nil
	}
	successor, err := f.buildSuccessor(&succession.fields)
	if err == nil {
		err = errors.Join(f.verifySignatures(&succession.fields), f.checkAddresses(&succession.fields))
	}
	if err != nil {
		return nil, err
	}
	return successor, nil
}

// Adopt is [Fleet.Apply] for a fleet that may have missed a server's move. If the successor takes the
// address that f lists for another server, that server has moved, and gets the unresolvable host moved-INDEX.invalid.
func (f *Fleet) Adopt(succession *Succession) (*Fleet, error) {
	change := &succession.fields
	if !change.replacesServer() || change.Sequence <= f.GetSequence() {
		return f.Apply(succession)
	}
	updated, takenAddresses := *f, []string{change.Address, change.PeerAddress}
	updated.Servers = slices.Clone(f.Servers)
	for index, server := range f.Servers {
		if slices.Contains(takenAddresses, server.Address) || slices.Contains(takenAddresses, server.PeerAddress) {
			updated.Servers[index].Addresses = BuildAddresses(fmt.Sprintf("moved-%d.invalid", index), DefaultPort)
		}
	}
	return updated.Apply(succession)
}

// CheckDescent returns an error wrapping [ErrInvalid] unless f includes every succession of ancestor, a fleet with the same ID.
func (f *Fleet) CheckDescent(ancestor *Fleet) error {
	if f.GetSequence() < ancestor.GetSequence() {
		return fmt.Errorf("%w: the fleet file has sequence %d, expected at least %d; it holds retired keys", ErrInvalid, f.GetSequence(), ancestor.GetSequence())
	}
	for index := range ancestor.chain {
		if _, err := ancestor.Apply(f.GetSuccession(index + 1)); err != nil {
			return err
		}
	}
	return nil
}

// buildSuccessor returns f after change, whose signatures it does not verify.
func (f *Fleet) buildSuccessor(change *successionFields) (*Fleet, error) {
	switch {
	case change.Sequence > MaxSequence:
		return nil, fmt.Errorf("%w: sequence is %d, expected at most %d", ErrInvalid, change.Sequence, MaxSequence)
	case change.Sequence != f.GetSequence()+1 || !bytes.Equal(change.Predecessor, f.hashKeys()):
		return nil, fmt.Errorf("%w: succession %d does not follow sequence %d of fleet %x", ErrInvalid, change.Sequence, f.GetSequence(), f.ID)
	}
	if err := change.validateFields(); err != nil {
		return nil, err
	}
	if err := f.checkNewKeys(change); err != nil {
		return nil, err
	}
	if change.setsValues() && !f.HasOperatorKeys() {
		return nil, fmt.Errorf("%w: the fleet has no operator keys; register all %d first", ErrInvalid, ServerCount)
	}
	values, err := f.values.addValues(change.valueFields)
	if err != nil {
		return nil, err
	}
	successor := &Fleet{ID: f.ID, MintKey: f.MintKey, Servers: slices.Clone(f.Servers), values: values}
	successor.chain = append(slices.Clip(f.chain), chainEntry{*change, successor.swapKeys(change, change.joinKeys())})
	if change.replacesServer() {
		successor.Servers[*change.Server].Addresses = change.buildServer().Addresses
	}
	return successor, nil
}

// checkAddresses returns an error if the valid change gives its server the address of another.
func (f *Fleet) checkAddresses(change *successionFields) error {
	servers := slices.Clone(f.Servers)
	if change.replacesServer() {
		servers[*change.Server].Addresses = change.buildServer().Addresses
	}
	_, err := New(f.MintKey, servers)
	return err
}

// getSignerKey returns the key that signs the next succession for the server at index.
func (f *Fleet) getSignerKey(index int) ed25519.PublicKey {
	//safeguard:false succession-needs-operator-keys
	if f.HasOperatorKeys() {
		return f.Servers[index].OperatorKey
	}
	return f.Servers[index].IdentityKey
}

func (f *Fleet) verifySignatures(change *successionFields) error {
	message, signers := change.buildMessage(), map[byte]bool{}
	for signature := range slices.Chunk(change.Signatures, signatureSize) {
		signer := signature[0]
		//safeguard:true succession-signatures-verified Verify
		isValid := signer < ServerCount && ed25519.Verify(f.getSignerKey(int(signer)), message, signature[1:])
		if !isValid || signers[signer] {
			return fmt.Errorf("%w: succession %d has an invalid or repeated signature of server %d", ErrInvalid, change.Sequence, signer)
		}
		signers[signer] = true
	}
	//safeguard:replace succession-19-signatures SignatureThreshold => SignatureThreshold-1
	if len(signers) < SignatureThreshold {
		return fmt.Errorf("%w: succession %d has the signatures of %d servers, expected at least %d", ErrInvalid, change.Sequence, len(signers), SignatureThreshold)
	}
	return nil
}

// verifyChain gives f, which has the latest keys and the initial values, its chain, values and ID.
// It undoes each succession to find the first keys, then replays them all.
func (f *Fleet) verifyChain(chain []chainEntry) (err error) {
	replayed := &Fleet{MintKey: f.MintKey, Servers: slices.Clone(f.Servers), values: f.values}
	for _, entry := range slices.Backward(chain) {
		retiredSize := len(entry.joinKeys()) - len(entry.OperatorKeys)
		if entry.validateFields() != nil || len(entry.RetiredKeys) != retiredSize {
			return fmt.Errorf("%w: succession %d has an invalid field; the file is truncated or altered", ErrInvalid,
				entry.Sequence)
		}
		replayed.swapKeys(&entry.successionFields, entry.RetiredKeys)
	}
	if err := checkOperatorKeyCount(replayed.Servers); err != nil {
		return err
	}
	replayed.ID = ID(replayed.hashKeys())
	for index := range chain {
		predecessor, change := replayed, &chain[index].successionFields
		if replayed, err = predecessor.buildSuccessor(change); err != nil {
			return err
		}
		if err := predecessor.verifySignatures(change); err != nil {
			return err
		}
	}
	f.values = replayed.values
	hasSameRetiredKeys := func(a, b chainEntry) bool { return bytes.Equal(a.RetiredKeys, b.RetiredKeys) }
	if !bytes.Equal(replayed.hashKeys(), f.hashKeys()) || !slices.EqualFunc(replayed.chain, chain, hasSameRetiredKeys) {
		return fmt.Errorf("%w: the keys are not those that the successions give; a key was altered", ErrInvalid)
	}
	f.ID, f.chain = replayed.ID, replayed.chain
	return nil
}
