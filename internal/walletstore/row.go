package walletstore

import (
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash"
	"math"
	"slices"
	"sync"

	"golang.org/x/crypto/chacha20poly1305"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/rowstore"
)

// walletNumber identifies a wallet within one database. Wallets are numbered from 0 without gaps.
type walletNumber uint32

// The tables of a wallet. The values are part of the stored format.
const (
	tableHeader = iota + 1
	tableLedger
	tableOperation
	tableIndex
	tableSummary
	tableName
	tableInitialIncarnations
	tableRepairState
	tableCoinIndex
)

const (
	walletNumberSize = 4
	tablePrefixSize  = walletNumberSize + 1
	termHashSize     = 8
	indexKeySize     = tablePrefixSize + termHashSize + 8
)

func buildTablePrefix(number walletNumber, table byte) []byte {
	return append(binary.BigEndian.AppendUint32(make([]byte, 0, indexKeySize), uint32(number)), table)
}

func buildRowKey(number walletNumber, table byte, id uint64) []byte {
	return binary.BigEndian.AppendUint64(buildTablePrefix(number, table), id)
}

// parseRowID returns the number that ends the key of a ledger, operation or index row.
func parseRowID(key []byte) uint64 { return binary.BigEndian.Uint64(key[len(key)-8:]) }

// fileKeys are the secrets of one database.
type fileKeys struct {
	aead cipher.AEAD
	// indexHashes holds instances of hash.Hash, each an HMAC under the index key.
	indexHashes sync.Pool
}

func deriveKey(seed *coin.Seed, info string) []byte {
	key, err := hkdf.Key(sha256.New, seed[:], nil, info, chacha20poly1305.KeySize)
	if err != nil {
		panic(err) // The key size is valid.
	}
	return key
}

func deriveAEAD(seed *coin.Seed, info string) cipher.AEAD {
	aead, err := chacha20poly1305.NewX(deriveKey(seed, info))
	if err != nil {
		panic(err) // The key size is valid.
	}
	return aead
}

func deriveFileKeys(seed *coin.Seed) *fileKeys {
	keys := &fileKeys{aead: deriveAEAD(seed, "lodestone wallet rows v2")}
	indexKey := deriveKey(seed, "lodestone wallet index v2")
	keys.indexHashes.New = func() any { return hmac.New(sha256.New, indexKey) }
	return keys
}

// buildIndexPrefix returns the start of the keys of the index rows of term. An operation's ID completes it.
func (k *fileKeys) buildIndexPrefix(number walletNumber, term string) []byte {
	return k.hashTerm(number, term)[:tablePrefixSize+termHashSize]
}

// hashTerm is buildIndexPrefix with the whole hash.
func (k *fileKeys) hashTerm(number walletNumber, term string) []byte {
	mac, _ := k.indexHashes.Get().(hash.Hash)
	defer k.indexHashes.Put(mac)
	mac.Reset()
	prefix := slices.Grow(buildTablePrefix(number, tableIndex), max(len(term), sha256.Size))
	mac.Write(append(prefix, term...))
	return mac.Sum(prefix)
}

func (k *fileKeys) buildIndexKey(number walletNumber, term string, id uint64) []byte {
	return binary.BigEndian.AppendUint64(k.buildIndexPrefix(number, term), id)
}

func unseal(aead cipher.AEAD, sealed, additionalData []byte) (plaintext []byte, isAuthentic bool) {
	if len(sealed) < aead.NonceSize() {
		return nil, false
	}
	plaintext, err := aead.Open(nil, sealed[:aead.NonceSize()], sealed[aead.NonceSize():], additionalData)
	return plaintext, err == nil
}

// transaction reads and writes sealed rows.
type transaction struct {
	rows rowstore.Rows
	keys *fileKeys
}

func (t transaction) putRow(key, plaintext []byte) error {
	return t.rows.Put(key, t.keys.sealRow(key, plaintext))
}

func (k *fileKeys) sealRow(key, plaintext []byte) []byte {
	aead := k.aead
	nonce := make([]byte, aead.NonceSize(), aead.NonceSize()+len(plaintext)+aead.Overhead())
	_, _ = rand.Read(nonce) // crypto/rand.Read never returns an error.
	return aead.Seal(nonce, nonce, plaintext, key)
}

// decodeRow passes the plaintext of value, the row at key or nil, to decode, which must read all of it.
func (k *fileKeys) decodeRow(key, value []byte, decode func(*decoder)) error {
	plaintext, isAuthentic := unseal(k.aead, value, key)
	input := decoder{data: plaintext}
	if isAuthentic {
		decode(&input)
	}
	if !isAuthentic || input.err != nil || len(input.data) > 0 {
		return fmt.Errorf("%w: row %x of %s is missing, damaged or from another key file", ErrCorrupt, key, databaseFileName)
	}
	return nil
}

// readRow is decodeRow for a row that must exist.
func (t transaction) readRow(key []byte, decode func(*decoder)) error {
	return t.keys.decodeRow(key, t.rows.Get(key), decode)
}

// listIndexedIDs returns, ascending, the IDs of the operations with term or with another term of its hash.
func (t transaction) listIndexedIDs(number walletNumber, term string) (ids []uint64) {
	prefix := t.keys.buildIndexPrefix(number, term)
	for key := range t.rows.Ascend(prefix, binary.BigEndian.AppendUint64(prefix, math.MaxUint64)) {
		ids = append(ids, parseRowID(key))
	}
	return ids
}

// parseWalletNumber returns the wallet of the row at key, or 0 if key is too short.
func parseWalletNumber(key []byte) walletNumber {
	if len(key) < tablePrefixSize {
		return 0
	}
	return walletNumber(binary.BigEndian.Uint32(key))
}
