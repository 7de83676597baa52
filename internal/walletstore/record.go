package walletstore

import (
	"bytes"
	"iter"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/treefile"
)

// The record types of a backup. The values are part of the stored format.
const (
	recordEntry       = 1
	recordOperation   = 4
	recordWallet      = 5
	recordLostKeys    = 6
	recordRepairState = 7
)

// record is one item of the content of a backup. One field is set. The entries
// and operations of a wallet follow its identity, and its operations ascend by ID.
type record struct {
	identity  *Identity
	entry     *client.Entry
	operation *Operation
	// lostKeys may be anywhere in the content, and may belong to a wallet that it lacks.
	lostKeys []treefile.Tag
	// repairState is that of a host, and is older than the wallets of the backup.
	repairState []byte
	// Only the migration of a host has these: isDamaged ends a wallet whose rows
	// are incomplete, and isUnreadableWallet stands for one without an identity.
	isDamaged, isUnreadableWallet bool
}

// records is the content of a backup. It ends after an error.
type records = iter.Seq2[record, error]

func appendRecord(buffer []byte, item record) []byte {
	switch {
	case item.identity != nil:
		return appendIdentity(append(buffer, recordWallet), item.identity)
	case item.lostKeys != nil:
		return appendBytes(append(buffer, recordLostKeys), joinTags(item.lostKeys))
	case item.repairState != nil:
		return appendBytes(append(buffer, recordRepairState), item.repairState)
	case item.entry != nil:
		return AppendEntry(append(buffer, recordEntry), item.entry)
	default:
		return appendOperation(append(buffer, recordOperation), item.operation)
	}
}

func (d *decoder) readRecord() (item record) {
	switch d.readByte() {
	case recordWallet:
		item.identity = new(d.readIdentity())
	case recordEntry:
		item.entry = new(d.readEntry())
	case recordOperation:
		item.operation = d.readOperation()
	case recordLostKeys:
		item.lostKeys = splitTags(d.readBytes())
		d.require(item.lostKeys != nil)
	case recordRepairState:
		item.repairState = bytes.Clone(d.readBytes())
		d.require(len(item.repairState) > 0)
	default:
		d.require(false)
	}
	return item
}

// The flags of a wallet record.
const (
	walletFlagLabels = 1 << iota
	walletFlagClosed
)

func appendIdentity(buffer []byte, identity *Identity) []byte {
	buffer = append(appendBytes(buffer, []byte(identity.Name)), identity.Seed[:]...)
	return append(buffer, encodeFlag(identity.HasLabels, walletFlagLabels)|encodeFlag(identity.isClosed, walletFlagClosed))
}

func (d *decoder) readIdentity() Identity {
	identity := Identity{Name: string(d.readBytes())}
	d.readFull(identity.Seed[:])
	flags := d.readByte()
	identity.HasLabels, identity.isClosed = flags&walletFlagLabels != 0, flags&walletFlagClosed != 0
	return identity
}

func encodeFlag(isSet bool, flag byte) byte {
	if isSet {
		return flag
	}
	return 0
}

// yieldWallet yields the records of one wallet, and reports whether the consumer expects more.
func yieldWallet(yield func(record, error) bool, identity Identity, entries []client.Entry, operations iter.Seq2[*Operation, error]) bool {
	if !yield(record{identity: &identity}, nil) {
		return false
	}
	for index := range entries {
		if !yield(record{entry: &entries[index]}, nil) {
			return false
		}
	}
	for operation, err := range operations {
		if !yield(record{operation: operation}, err) || err != nil {
			return false
		}
	}
	return true
}
