package fleet

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
)

// A signature is stored as the signer's index, then the Ed25519 signature.
const signatureSize = 1 + ed25519.SignatureSize

// successionFields is the stored form of a Succession. It has either MintKey, or Server and serverFields.
type successionFields struct {
	Sequence int `toml:"sequence"`
	// Predecessor is Fleet.hashKeys of the fleet to which the succession applies.
	Predecessor base64Key `toml:"predecessor"`
	MintKey     base64Key `toml:"mint_key,omitempty"`
	Server      *int      `toml:"server,omitempty"`
	serverFields
	// Signatures is ascending by signer.
	Signatures base64Key `toml:"signatures,omitempty"`
}

type successionDocument struct {
	header
	successionFields
}

// Succession replaces one server's keys and addresses, or the mint key. It takes
// effect through [Fleet.Apply] once [SignatureThreshold] servers have signed it.
type Succession struct{ fields successionFields }

// ProposeServer returns the unsigned succession that puts server at index.
func (f *Fleet) ProposeServer(index int, server Server) (*Succession, error) {
	return f.proposeChange(successionFields{Server: &index, serverFields: server.buildFields()})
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

// Sign returns proposal with the signature of identity alone. A fork needs 13 servers that sign two proposals with
// one sequence number, so the caller must refuse a second one, unless the operator ends a split as docs/runbook.md describes.
func (f *Fleet) Sign(proposal *Succession, identity *Identity) (*Succession, error) {
	signer, err := f.FindServer(identity)
	if err != nil {
		return nil, err
	}
	fields := proposal.fields
	if _, err := f.buildSuccessor(&fields); err != nil {
		return nil, err
	}
	if err := f.checkAddresses(&fields); err != nil {
		return nil, err
	}
	fields.Signatures = append([]byte{byte(signer)}, ed25519.Sign(identity.SigningKey, fields.buildMessage())...)
	return &Succession{fields}, nil
}

// buildMessage returns the bytes that operators sign.
func (s *successionFields) buildMessage() []byte {
	server := ServerCount
	if s.Server != nil {
		server = *s.Server
	}
	message := binary.AppendVarint(binary.AppendVarint([]byte("lodestone succession v1"), int64(s.Sequence)), int64(server))
	for _, field := range [][]byte{s.Predecessor, s.MintKey, s.IdentityKey, s.ChannelKey, []byte(s.Address), []byte(s.PeerAddress), []byte(s.StatusAddress)} {
		message = append(binary.AppendUvarint(message, uint64(len(field))), field...)
	}
	return message
}

// GetSequence returns the sequence number of the fleet that s creates.
func (s *Succession) GetSequence() int { return s.fields.Sequence }

// GetFingerprint returns a digest of everything but the signatures, which operators compare before they sign.
func (s *Succession) GetFingerprint() string {
	return fmt.Sprintf("%x", sha256.Sum256(s.fields.buildMessage()))
}

// String describes the change.
func (s *Succession) String() string {
	if s.fields.Server == nil {
		return fmt.Sprintf("succession %d (a new mint key)", s.fields.Sequence)
	}
	return fmt.Sprintf("succession %d (new keys for server %d at %.300q)", s.fields.Sequence, *s.fields.Server, s.fields.Address)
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
	return encodeDocument(successionDocument{newHeader(formatSuccession), s.fields})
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
