package walletstore

import (
	"encoding/binary"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
)

// Flags of an encoded entry, one for each optional field.
const (
	flagUnconfirmedServers = 1 << iota
	flagReference
	flagTokens
	flagMintSignature
	flagServer
	flagLimit
)

// AppendEntry appends the encoding of entry to buffer. The encoding is
// self-delimiting, and contains the entry's spend tokens in clear.
func AppendEntry(buffer []byte, entry *client.Entry) []byte {
	flagsIndex := len(buffer) + 1
	buffer = appendVersion(append(buffer, byte(entry.Kind), 0), entry.Version)
	if entry.UnconfirmedServers != 0 {
		buffer[flagsIndex] |= flagUnconfirmedServers
		buffer = binary.AppendUvarint(buffer, uint64(entry.UnconfirmedServers))
	}
	if entry.Reference != 0 {
		buffer[flagsIndex] |= flagReference
		buffer = binary.AppendUvarint(buffer, entry.Reference)
	}
	if len(entry.Tokens) > 0 {
		buffer[flagsIndex] |= flagTokens
		buffer = append(buffer, byte(len(entry.Tokens)))
		for index := range entry.Tokens {
			buffer = append(buffer, entry.Tokens[index][:]...)
		}
	}
	if entry.MintSignature != nil {
		buffer[flagsIndex] |= flagMintSignature
		buffer = append(buffer, entry.MintSignature[:]...)
	}
	if entry.Server != 0 || entry.Incarnations != 0 {
		buffer[flagsIndex] |= flagServer
		buffer = binary.AppendUvarint(append(buffer, byte(entry.Server)), uint64(entry.Incarnations))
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
	flags := d.readByte()
	d.require(entry.Kind >= client.EntryIntent && entry.Kind <= client.EntryChecked && flags < flagLimit)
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
	return entry
}
