package walletformat

import (
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"math"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/treefile"
)

// errMalformed reports bytes that no release wrote. All damage that this package finds is treefile.ErrDamaged.
var errMalformed = fmt.Errorf("%w: a record is malformed", treefile.ErrDamaged)

var errIterationStopped = errors.New("the consumer of the records has stopped")

// The record types of a log or a backup.
const (
	recordEntry = iota + 1
	recordLogOperation
	recordKeyRelease
	recordOperation
	recordWallet
	recordLostKeys
)

// Reader reads the data of one key file.
type Reader struct {
	FleetID           coin.FleetID
	Seed              coin.Seed
	HasLabels, IsHost bool
	// DeriveAEAD returns the cipher whose key derives from Seed with info.
	DeriveAEAD func(info string) cipher.AEAD
	// ParseEntry is the decoder of the current format, whose entries extend those of every earlier one.
	ParseEntry func(data []byte) (entry client.Entry, rest []byte, err error)
}

// Identity describes a wallet.
type Identity struct {
	Name                string
	Seed                coin.Seed
	HasLabels, IsClosed bool
}

// Record is one item of a wallet's content. One field is set. The entries and then the operations of a wallet follow
// its Identity, and the operations ascend by ID.
type Record struct {
	Identity  *Identity
	Entry     *client.Entry
	Operation *Operation
	// Remainder ends a wallet whose operations' balance changes lack that many coins.
	Remainder int
	// LostKeys holds concatenated tags.
	LostKeys []byte
	// IsDamaged ends a hosted wallet whose rows are incomplete. IsUnreadableWallet stands for one without an identity.
	IsDamaged, IsUnreadableWallet bool
}

// Records is the content of a database or a backup. It ends after an error.
type Records = iter.Seq2[Record, error]

// fieldReader consumes data. After the first failure isMalformed is set, and data is empty.
type fieldReader struct {
	data        []byte
	isMalformed bool
}

func (f *fieldReader) fail() { f.data, f.isMalformed = nil, true }

// finish returns errMalformed unless the fields so far were valid, and were all of the data.
func (f *fieldReader) finish() error {
	if f.isMalformed || len(f.data) > 0 {
		return errMalformed
	}
	return nil
}

// take returns the next size bytes, or nil.
func (f *fieldReader) take(size uint64) (field []byte) {
	if size > uint64(len(f.data)) {
		f.fail()
		return nil
	}
	field, f.data = f.data[:size:size], f.data[size:]
	return field
}

func (f *fieldReader) takeByte() byte {
	if field := f.take(1); len(field) == 1 {
		return field[0]
	}
	return 0
}

func (f *fieldReader) takeBytes() []byte { return f.take(f.takeVarint(math.MaxUint64)) }

// takeVarint returns the next varint, which must be at most limit, or 0.
func (f *fieldReader) takeVarint(limit uint64) uint64 {
	value, size := binary.Uvarint(f.data)
	if size <= 0 || value > limit {
		f.fail()
		return 0
	}
	f.data = f.data[size:]
	return value
}

func (f *fieldReader) takeIdentity() *Identity {
	identity := &Identity{Name: string(f.takeBytes())}
	copy(identity.Seed[:], f.take(uint64(len(identity.Seed))))
	flags := f.takeByte()
	identity.HasLabels, identity.IsClosed = flags&1 != 0, flags&2 != 0
	return identity
}

func (r *Reader) takeEntry(fields *fieldReader) *client.Entry {
	entry, rest, err := r.ParseEntry(fields.data)
	fields.data = rest
	if err != nil {
		fields.fail()
	}
	return &entry
}

// unseal returns the fields in sealed, which is a nonce and a ciphertext. They are malformed unless it is authentic.
func unseal(aead cipher.AEAD, sealed, additionalData []byte) *fieldReader {
	size := aead.NonceSize()
	if len(sealed) < size {
		return &fieldReader{isMalformed: true}
	}
	plaintext, err := aead.Open(nil, sealed[:size], sealed[size:], additionalData)
	return &fieldReader{plaintext, err != nil}
}

// correctRecords returns records with the corrections that need more than one record.
func (r *Reader) correctRecords(records Records) Records {
	return func(yield func(Record, error) bool) {
		var intents intentTokens
		for record, err := range records {
			switch {
			case record.Identity != nil:
				intents = intentTokens{}
			case record.Entry != nil:
				intents.addEntry(record.Entry)
			case record.Operation != nil:
				r.addRequestDigest(record.Operation, intents)
			}
			if !yield(record, err) {
				return
			}
		}
	}
}
