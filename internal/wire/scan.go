package wire

import (
	"crypto/sha256"
	"encoding/binary"

	"example.com/lodestone/internal/protocol/coin"
)

const (
	// MaxScanCoins is the size of the largest ID range that one OpScan request may name.
	MaxScanCoins = 1 << 22
	// MaxScanEntries is the most records, and the most votes, in one ScanReply.
	MaxScanEntries = 8192
)

// ScanRequest selects records and votes among the Count coin IDs from Start on.
type ScanRequest struct {
	Start coin.ID
	// Count is from 1 to MaxScanCoins.
	Count uint32
	// Key selects the memos that have its label for their coin.
	Key coin.FindKey
	// IncludesUnlabeled also selects the zero memo.
	IncludesUnlabeled bool
	// ListsLabels selects every memo, and makes each Fingerprint its label.
	ListsLabels bool
	// KnownRecords, which may be nil, is the digest of the records that another server listed.
	// A server that would list the same versions lists no record.
	KnownRecords *ScanDigest
}

// ScanReply lists what a ScanRequest selects, on fenced coins too.
type ScanReply struct {
	// Count is the number of IDs that the reply covers. It is below the request's if the
	// reply is full, and 0 if the server's rate limit defers the request.
	Count uint32
	// Limit is above the ID of every coin that the server stores.
	Limit uint64
	// EmptyCount is a number of IDs, right after the covered ones, for which the server stores nothing.
	EmptyCount uint32
	// HasFence means that a covered coin is fenced, so the server may lack a saved transfer of it.
	HasFence bool
	// Records and Votes are each strictly ascending by coin ID. A vote has the version that it proposes.
	Records, Votes []ScanEntry
}

// ScanEntry lets a wallet test whether a record or a vote has its seed's root.
type ScanEntry struct {
	coin.Version
	// Fingerprint is the first bytes of the server's Merkle leaf if HasNumber, and of the root otherwise.
	Fingerprint [4]byte
	HasNumber   bool
}

// ScanDigest identifies a list of versions. Servers agree on the record of a version.
type ScanDigest [16]byte

// ComputeDigest returns the digest of the versions of entries, which answer r, and of their labels if r lists them.
func (r *ScanRequest) ComputeDigest(entries []ScanEntry) ScanDigest {
	input := make([]byte, 0, 12*len(entries))
	for index := range entries {
		input = binary.LittleEndian.AppendUint64(input, uint64(entries[index].Coin)<<32|uint64(entries[index].Generation))
		if r.ListsLabels {
			input = append(input, entries[index].Fingerprint[:]...)
		}
	}
	sum := sha256.Sum256(input)
	return ScanDigest(sum[:])
}

func (r *ScanRequest) code(c *codec) {
	codeVarint(c, &r.Start)
	codeVarint(c, &r.Count)
	c.require(r.Count >= 1 && r.Count <= MaxScanCoins && uint64(r.Start)+uint64(r.Count) <= 1<<32)
	c.codeBytes(r.Key[:])
	c.codeFlags(&r.IncludesUnlabeled, &r.ListsLabels)
	if codePresence(c, &r.KnownRecords) {
		c.codeBytes(r.KnownRecords[:])
	}
}

func (r *ScanReply) code(c *codec) {
	codeVarint(c, &r.Count)
	codeVarint(c, &r.Limit)
	c.require(r.Limit <= 1<<32)
	c.codeFlags(&r.HasFence)
	c.codeScanEntries(&r.Records)
	c.codeScanEntries(&r.Votes)
	codeVarint(c, &r.EmptyCount)
}

func (c *codec) codeScanEntries(entries *[]ScanEntry) {
	codeLength(c, entries, MaxScanEntries)
	var next uint64
	for index := range *entries {
		entry := &(*entries)[index]
		c.codeVersion(&entry.Version, &next)
		c.codeBytes(entry.Fingerprint[:])
		c.codeFlags(&entry.HasNumber)
	}
}
