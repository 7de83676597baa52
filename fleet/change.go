package fleet

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"reflect"
	"slices"

	"example.com/lodestone/internal/channel"
)

// successionFields is the stored form of a Succession. It has MintKey, or OperatorKeys, or valueFields, or Server
// with serverFields. Those hold a new server, its new operator key, or both.
type successionFields struct {
	Sequence int `toml:"sequence"`
	// Predecessor is Fleet.hashKeys of the fleet to which the succession applies.
	Predecessor base64Key `toml:"predecessor"`
	MintKey     base64Key `toml:"mint_key,omitempty"`
	// OperatorKeys holds the first operator key of each server, by index.
	OperatorKeys base64Key `toml:"operator_keys,omitempty"`
	Server       *int      `toml:"server,omitempty"`
	serverFields
	valueFields
	// Signatures is ascending by signer.
	Signatures base64Key `toml:"signatures,omitempty"`
}

// replacesServer reports whether the valid s gives a server another identity and other addresses.
func (s *successionFields) replacesServer() bool { return len(s.IdentityKey) > 0 }

// isRegistration reports whether the valid s gives a fleet its first operator keys.
func (s *successionFields) isRegistration() bool { return len(s.OperatorKeys) > 0 }

// joinKeys returns the new keys in the order of Fleet.listKeyFields.
func (s *successionFields) joinKeys() []byte {
	return slices.Concat(s.MintKey, s.OperatorKeys, s.IdentityKey, s.ChannelKey, s.OperatorKey)
}

// listKeyFields returns the fields of f that the valid change sets.
func (f *Fleet) listKeyFields(change *successionFields) (fields []*[]byte) {
	if len(change.MintKey) > 0 {
		return []*[]byte{(*[]byte)(&f.MintKey)}
	}
	for index := range f.Servers {
		server, isNamed := &f.Servers[index], change.Server != nil && *change.Server == index
		if isNamed && change.replacesServer() {
			fields = append(fields, (*[]byte)(&server.IdentityKey), &server.ChannelKey)
		}
		if isNamed && len(change.OperatorKey) > 0 || change.isRegistration() {
			fields = append(fields, (*[]byte)(&server.OperatorKey))
		}
	}
	return fields
}

// swapKeys sets the keys that the valid change names, and returns the previous ones.
// keys has keySize bytes for each, or is empty to undo a registration.
func (f *Fleet) swapKeys(change *successionFields, keys []byte) (previous []byte) {
	for _, field := range f.listKeyFields(change) {
		previous, *field = append(previous, *field...), nil
		if len(keys) > 0 {
			*field, keys = keys[:keySize:keySize], keys[keySize:]
		}
	}
	return previous
}

// buildMessage returns the bytes that operators sign.
func (s *successionFields) buildMessage() []byte {
	server := ServerCount
	if s.Server != nil {
		server = *s.Server
	}
	message := binary.AppendVarint([]byte("lodestone succession v1"), int64(s.Sequence))
	message = binary.AppendVarint(message, int64(server))
	fields := [][]byte{
		s.Predecessor, s.MintKey, s.IdentityKey, s.ChannelKey,
		[]byte(s.Address), []byte(s.PeerAddress), []byte(s.StatusAddress),
	}
	if s.setsOperatorKey() {
		fields = append(fields, s.OperatorKey, s.OperatorKeys)
	}
	//safeguard:false succession-signs-values
	if s.setsValues() {
		fields = append(fields, s.encodeValues())
	}
	for _, field := range fields {
		message = append(binary.AppendUvarint(message, uint64(len(field))), field...)
	}
	return message
}

// setsOperatorKey reports whether s has a field that version 1 lacks.
func (s *successionFields) setsOperatorKey() bool {
	return len(s.OperatorKey) > 0 || s.isRegistration()
}

func (s *successionFields) validateFields() error {
	hasServer := s.Server != nil || !reflect.ValueOf(s.serverFields).IsZero()
	switch {
	case s.setsValues() && (hasServer || len(s.joinKeys()) > 0):
		return fmt.Errorf("%w: succession %d adds value ranges, and must change no key", ErrInvalid, s.Sequence)
	case s.setsValues():
		return nil
	case !hasServer && !s.isRegistration():
		return checkKeySize("mint_key", s.MintKey)
	case !hasServer && len(s.MintKey) == 0 && len(s.OperatorKeys) == ServerCount*keySize:
		return nil
	case s.Server == nil || len(s.MintKey) > 0 || s.isRegistration():
		return fmt.Errorf("%w: succession %d must change either one server, the mint key, or all %d operator keys",
			ErrInvalid, s.Sequence, ServerCount)
	case *s.Server < 0 || *s.Server >= ServerCount:
		return fmt.Errorf("%w: server is %d, expected 0 to %d", ErrInvalid, *s.Server, ServerCount-1)
	case reflect.DeepEqual(s.serverFields, serverFields{OperatorKey: s.OperatorKey}):
		return checkKeySize("operator_key", s.OperatorKey)
	}
	return cmp.Or(s.buildServer().Validate(), checkChannelKey(s.ChannelKey))
}

// checkChannelKey refuses a key to which no wallet can bind, since none could then open the fleet.
func checkChannelKey(encoded []byte) error {
	key, err := channel.ParsePublicKey(encoded)
	if err == nil {
		_, err = channel.NewBinding(key)
	}
	if err != nil {
		return fmt.Errorf("%w: channel_key: %w", ErrInvalid, err)
	}
	return nil
}

// checkNewKeys returns an error unless the keys of the valid change are distinct, new to f, and of a kind that f has.
func (f *Fleet) checkNewKeys(change *successionFields) error {
	switch {
	case change.isRegistration() && f.HasOperatorKeys():
		return fmt.Errorf("%w: the fleet already has operator keys; replace them one at a time", ErrInvalid)
	case len(change.OperatorKey) > 0 && !f.HasOperatorKeys():
		return fmt.Errorf("%w: the fleet has no operator keys; register all %d first", ErrInvalid, ServerCount)
	}
	keys := change.joinKeys()
	for key := range slices.Chunk(keys, keySize) {
		//safeguard:replace succession-no-key-returns f.hasUsedKey(key) => key == nil
		if f.hasUsedKey(key) {
			return fmt.Errorf("%w: succession %d has a key that the fleet uses or has retired; generate a new one",
				ErrInvalid, change.Sequence)
		}
		if change.setsOperatorKey() && bytes.Count(keys, key) > 1 {
			return fmt.Errorf("%w: succession %d has one key twice, expected distinct keys", ErrInvalid,
				change.Sequence)
		}
	}
	return nil
}

func (f *Fleet) hasUsedKey(key []byte) bool {
	return bytes.Contains(f.joinKeys(), key) ||
		slices.ContainsFunc(f.chain, func(entry chainEntry) bool { return bytes.Contains(entry.RetiredKeys, key) })
}
