package fleet

import (
	"crypto/ed25519"
	"encoding/hex"
	"fmt"
)

type fleetDocument struct {
	header
	ID       string    `toml:"id"`
	Sequence int       `toml:"sequence,omitempty"`
	MintKey  base64Key `toml:"mint_key"`
	valueFields
	Servers     []serverFields `toml:"servers"`
	Successions []chainEntry   `toml:"successions,omitempty"`
}

// Load reads the fleet file at path. See [Parse].
func Load(path string) (*Fleet, error) { return loadFile(path, Parse) }

// Parse decodes a fleet file of at most MaxFileSize bytes. UTF-16, line ends, extra spaces,
// wrapped lines, mail quoting and surrounding prose do not change the result. For
// a truncated or altered file it returns an error that wraps [ErrInvalid] and
// names the cause. It verifies every succession since the fleet was assembled.
func Parse(text []byte) (*Fleet, error) {
	var document fleetDocument
	if err := decodeDocument(text, formatFleet, &document); err != nil {
		return nil, err
	}
	if len(document.Servers) < ServerCount {
		return nil, fmt.Errorf("%w: %d servers, expected %d; the file is truncated", ErrInvalid, len(document.Servers), ServerCount)
	}
	servers := make([]Server, len(document.Servers))
	for index, fields := range document.Servers {
		if fields.ChannelKey == nil {
			return nil, fmt.Errorf("%w: server %d has no channel_key; the file is truncated", ErrInvalid, index)
		}
		servers[index] = fields.buildServer()
	}
	if document.Sequence != len(document.Successions) {
		return nil, fmt.Errorf("%w: sequence is %d, but there are %d successions; the file is truncated or altered", ErrInvalid, document.Sequence, len(document.Successions))
	}
	parsed, err := New(ed25519.PublicKey(document.MintKey), servers)
	if err == nil {
		err = parsed.setInitialValues(document.valueFields)
	}
	if err == nil {
		err = parsed.verifyChain(document.Successions)
	}
	if err != nil {
		return nil, err
	}
	if document.ID != hex.EncodeToString(parsed.ID[:]) {
		return nil, fmt.Errorf("%w: id is %.40q, but the keys give %x; "+
			"a key or the server order was altered, or a value", ErrInvalid, document.ID, parsed.ID)
	}
	return parsed, nil
}

// Encode returns the text that [Parse] decodes.
func (f *Fleet) Encode() []byte {
	document := fleetDocument{header: newHeader(formatFleet), ID: hex.EncodeToString(f.ID[:]), MintKey: base64Key(f.MintKey)}
	if document.Sequence, document.Successions = f.GetSequence(), f.chain; document.Sequence > 0 {
		document.Version = chainedFleetVersion
	}
	if f.HasOperatorKeys() {
		document.Version = operatorFleetVersion
	}
	if f.GetUnit() != (Unit{}) {
		document.Version, document.valueFields = valuedFleetVersion, f.values.initial
	}
	for _, server := range f.Servers {
		document.Servers = append(document.Servers, server.buildFields())
	}
	return encodeDocument(document)
}

// Save writes f to a new file at path. It never replaces a file.
func (f *Fleet) Save(path string) error { return createFile(path, f.Encode(), publicFileMode) }
