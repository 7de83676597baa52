package fleet

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"slices"
)

// A signature is stored as the signer's index, then the Ed25519 signature.
const signatureSize = 1 + ed25519.SignatureSize

type successionDocument struct {
	header
	successionFields
}

// Succession replaces one server's keys and addresses, one operator key or the mint key, or registers the
// first operator keys, or adds value ranges.
// It takes effect through [Fleet.Apply] once [SignatureThreshold] operators have signed it.
type Succession struct{ fields successionFields }

// ProposeServer returns the unsigned succession that puts server at index.
// The operator stays if server.OperatorKey is empty or the current one.
func (f *Fleet) ProposeServer(index int, server Server) (*Succession, error) {
	if index >= 0 && index < len(f.Servers) && server.OperatorKey.Equal(f.Servers[index].OperatorKey) {
		server.OperatorKey = nil
	}
	if err := server.Validate(); err != nil {
		return nil, err
	}
	return f.proposeChange(successionFields{Server: &index, serverFields: server.buildFields()})
}

// ProposeOperatorKey returns the unsigned succession that replaces the operator key of the server at index.
// The server keeps its identity and data.
func (f *Fleet) ProposeOperatorKey(index int, key ed25519.PublicKey) (*Succession, error) {
	return f.proposeChange(successionFields{Server: &index, serverFields: serverFields{OperatorKey: base64Key(key)}})
}

// ProposeRegistration returns the unsigned succession that gives a fleet without operator keys one for each
// server, by index. It is the last one that identity keys sign.
func (f *Fleet) ProposeRegistration(keys []ed25519.PublicKey) (*Succession, error) {
	if len(keys) != ServerCount {
		return nil, fmt.Errorf("%w: %d operator keys, expected %d", ErrInvalid, len(keys), ServerCount)
	}
	return f.proposeChange(successionFields{OperatorKeys: base64Key(slices.Concat(keys...))})
}

// ProposeMintKey returns the unsigned succession that makes key the mint key.
func (f *Fleet) ProposeMintKey(key ed25519.PublicKey) (*Succession, error) {
	return f.proposeChange(successionFields{MintKey: base64Key(key)})
}

func (f *Fleet) proposeChange(fields successionFields) (*Succession, error) {
	fields.Sequence, fields.Predecessor = f.GetSequence()+1, f.hashKeys()
	if _, err := f.buildSuccessor(&fields); err != nil {
		return nil, err
	}
	return &Succession{fields}, f.checkAddresses(&fields)
}

// SignAsOperator returns proposal with the signature of the operator key alone. A fork needs 13 operators that sign
// two proposals with one sequence number, so the caller must refuse a second one, unless the operator ends a split
// as docs/runbook.md describes.
func (f *Fleet) SignAsOperator(proposal *Succession, key ed25519.PrivateKey) (*Succession, error) {
	signer := slices.IndexFunc(f.Servers, func(server Server) bool { return server.OperatorKey.Equal(key.Public()) })
	if signer < 0 {
		return nil, fmt.Errorf("%w: the key belongs to no operator of fleet %x at sequence %d", ErrInvalid, f.ID,
			f.GetSequence())
	}
	return f.signProposal(proposal, signer, key)
}

// Sign is [Fleet.SignAsOperator] for a fleet without operator keys, in which the identity of a server signs.
// For a registration, the caller first checks [Succession.GetRegisteredKey].
func (f *Fleet) Sign(proposal *Succession, identity *Identity) (*Succession, error) {
	if f.HasOperatorKeys() {
		return nil, fmt.Errorf("%w: fleet %x has operator keys, so no server's identity signs; use 'fleet sign'",
			ErrInvalid, f.ID)
	}
	signer, err := f.FindServer(identity)
	if err != nil {
		return nil, err
	}
	return f.signProposal(proposal, int(signer), identity.SigningKey)
}

func (f *Fleet) signProposal(proposal *Succession, signer int, key ed25519.PrivateKey) (*Succession, error) {
	fields := proposal.fields
	if _, err := f.buildSuccessor(&fields); err != nil {
		return nil, err
	}
	if err := f.checkAddresses(&fields); err != nil {
		return nil, err
	}
	fields.Signatures = append([]byte{byte(signer)}, ed25519.Sign(key, fields.buildMessage())...)
	return &Succession{fields}, nil
}

// GetRegisteredKey returns the operator key that s registers for the server at index, or nil if s is no registration.
func (s *Succession) GetRegisteredKey(index int) ed25519.PublicKey {
	if index < 0 || (index+1)*keySize > len(s.fields.OperatorKeys) {
		return nil
	}
	return ed25519.PublicKey(s.fields.OperatorKeys[index*keySize:][:keySize:keySize])
}

// GetSequence returns the sequence number of the fleet that s creates.
func (s *Succession) GetSequence() int { return s.fields.Sequence }

// GetFingerprint returns a digest of everything but the signatures, which operators compare before they sign.
func (s *Succession) GetFingerprint() string {
	return fmt.Sprintf("%x", sha256.Sum256(s.fields.buildMessage()))
}

// String describes the change.
func (s *Succession) String() string {
	fields, change := &s.fields, "a new mint key"
	switch {
	case fields.setsValues():
		change = fields.describeValues()
	case fields.isRegistration():
		change = "the first operator keys"
	case fields.Server == nil:
	case !fields.replacesServer():
		change = fmt.Sprintf("a new operator key for server %d", *fields.Server)
	case fields.setsOperatorKey():
		change = fmt.Sprintf("a new operator and new keys for server %d at %.300q", *fields.Server, fields.Address)
	default:
		change = fmt.Sprintf("new keys for server %d at %.300q", *fields.Server, fields.Address)
	}
	return fmt.Sprintf("succession %d (%s)", fields.Sequence, change)
}

// AddSignatures adds those of other, which must be the same proposal. [Fleet.Apply] verifies them.
func (s *Succession) AddSignatures(other *Succession) error {
	if other.GetFingerprint() != s.GetFingerprint() {
		return fmt.Errorf("%w: the signature is for the proposal with fingerprint %s, expected %s", ErrInvalid, other.GetFingerprint(), s.GetFingerprint())
	}
	signatures := slices.SortedFunc(slices.Chunk([]byte(slices.Concat(s.fields.Signatures, other.fields.Signatures)), signatureSize), bytes.Compare)
	s.fields.Signatures = slices.Concat(slices.CompactFunc(signatures, bytes.Equal)...)
	return nil
}

// Encode returns the text that [ParseSuccession] decodes.
func (s *Succession) Encode() []byte {
	document := successionDocument{newHeader(formatSuccession), s.fields}
	if s.fields.setsOperatorKey() {
		document.Version = operatorKeyVersion
	}
	if s.fields.setsValues() {
		document.Version = valuedSuccessionVersion
	}
	return encodeDocument(document)
}

// Save writes s to a new file at path. It never replaces a file.
func (s *Succession) Save(path string) error { return createFile(path, s.Encode(), publicFileMode) }

// ParseSuccession decodes a succession with any number of signatures. It verifies nothing.
func ParseSuccession(text []byte) (*Succession, error) {
	var document successionDocument
	if err := decodeDocument(text, formatSuccession, &document); err != nil {
		return nil, err
	}
	if len(document.Signatures)%signatureSize != 0 {
		return nil, fmt.Errorf("%w: signatures has %d bytes, expected a multiple of %d", ErrInvalid, len(document.Signatures), signatureSize)
	}
	return &Succession{document.successionFields}, nil
}

// LoadSuccession reads a file that [Succession.Save] wrote.
func LoadSuccession(path string) (*Succession, error) { return loadFile(path, ParseSuccession) }
