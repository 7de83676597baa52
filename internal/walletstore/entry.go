package walletstore

import (
	"encoding/binary"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/client/ledger"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
)

// Flags of an encoded entry, one for each optional field. They are encoded as a varint.
const (
	flagUnconfirmedServers = 1 << iota
	flagReference
	flagTokens
	flagMintSignature
	flagServer
	flagMemo
	flagStamp
	flagRepair
	flagRestored
	flagCopied
	flagMemoDerived
	flagValue
	flagReserved
	flagLimit
)

// computeFlags returns the flags of the fields of entry that are not zero.
func computeFlags(entry *client.Entry) (flags uint64) {
	set := func(flag uint64, isPresent bool) {
		if isPresent {
			flags |= flag
		}
	}
	set(flagUnconfirmedServers, entry.UnconfirmedServers != 0)
	set(flagReference, entry.Reference != 0)
	set(flagTokens, len(entry.Tokens) > 0)
	set(flagMintSignature, entry.MintSignature != nil)
	set(flagServer, entry.Server != 0 || entry.Incarnations != 0)
	set(flagMemo, entry.Memo != coin.Memo{})
	set(flagStamp, entry.Stamp != 0)
	set(flagRepair, entry.RepairStamp != 0 || entry.RepairedServers != 0)
	set(flagRestored, entry.Mark == ledger.MarkRestored)
	set(flagCopied, entry.Mark == ledger.MarkCopied)
	set(flagMemoDerived, entry.IsMemoDerived)
	set(flagValue, entry.Value != 0)
	set(flagReserved, entry.IsReserved)
	return flags
}

// AppendEntry appends the encoding of entry to buffer. The encoding is
// self-delimiting, and contains the entry's spend tokens in clear.
func AppendEntry(buffer []byte, entry *client.Entry) []byte {
	flags := computeFlags(entry)
	buffer = appendVersion(binary.AppendUvarint(append(buffer, byte(entry.Kind)), flags), entry.Version)
	if flags&flagUnconfirmedServers != 0 {
		buffer = binary.AppendUvarint(buffer, uint64(entry.UnconfirmedServers))
	}
	if flags&flagReference != 0 {
		buffer = binary.AppendUvarint(buffer, entry.Reference)
	}
	if flags&flagTokens != 0 {
		buffer = append(buffer, byte(len(entry.Tokens)))
		for index := range entry.Tokens {
			buffer = append(buffer, entry.Tokens[index][:]...)
		}
	}
	if flags&flagMintSignature != 0 {
		buffer = append(buffer, entry.MintSignature[:]...)
	}
	if flags&flagServer != 0 {
		buffer = binary.AppendUvarint(append(buffer, byte(entry.Server)), uint64(entry.Incarnations))
	}
	if flags&flagMemo != 0 {
		buffer = append(buffer, entry.Memo[:]...)
	}
	if flags&flagStamp != 0 {
		buffer = binary.AppendUvarint(buffer, uint64(entry.Stamp))
	}
	if flags&flagRepair != 0 {
		buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(entry.RepairStamp)), uint64(entry.RepairedServers))
	}
	if flags&flagValue != 0 {
		buffer = binary.AppendUvarint(buffer, uint64(entry.Value))
	}
	return buffer
}

// ParseEntry decodes the entry at the start of data and returns the bytes after
// it. The entry does not alias data. The only error is [ErrCorrupt].
func ParseEntry(data []byte) (entry client.Entry, rest []byte, err error) {
	input := decoder{data: data}
	entry = input.readEntry()
	return entry, input.data, input.err
}

func (d *decoder) readEntry() client.Entry {
	entry := client.Entry{Kind: client.EntryKind(d.readByte())}
	flags := d.readUint64()
	d.require(entry.Kind >= client.EntryIntent && entry.Kind < client.EntryKindLimit && flags < flagLimit)
	entry.Version = d.readVersion()
	if flags&flagUnconfirmedServers != 0 {
		entry.UnconfirmedServers = quorum.Set(d.readUint32())
	}
	if flags&flagReference != 0 {
		entry.Reference = d.readUint64()
	}
	if flags&flagTokens != 0 {
		entry.Tokens = make([]coin.SpendToken, d.readByte())
		d.require(len(entry.Tokens) > 0 && len(entry.Tokens) <= coin.MaxServers)
		for index := range entry.Tokens {
			d.readFull(entry.Tokens[index][:])
		}
	}
	if flags&flagMintSignature != 0 {
		entry.MintSignature = new([64]byte)
		d.readFull(entry.MintSignature[:])
	}
	if flags&flagServer != 0 {
		entry.Server = coin.ServerIndex(d.readByte())
		entry.Incarnations = d.readUint32()
		d.require(entry.Server < coin.MaxServers)
	}
	if flags&flagMemo != 0 {
		d.readFull(entry.Memo[:])
	}
	if flags&flagStamp != 0 {
		entry.Stamp = d.readUint32()
	}
	if flags&flagRepair != 0 {
		entry.RepairStamp, entry.RepairedServers = d.readUint32(), quorum.Set(d.readUint32())
	}
	if flags&flagValue != 0 {
		entry.Value = d.readValue()
	}
	entry.IsMemoDerived, entry.IsReserved = flags&flagMemoDerived != 0, flags&flagReserved != 0
	if flags&flagRestored != 0 {
		entry.Mark = ledger.MarkRestored
	} else if flags&flagCopied != 0 {
		entry.Mark = ledger.MarkCopied
	}
	return entry
}
