package gateway

import (
	"encoding/binary"
	"hash/crc32"
	"net/netip"

	"example.com/lodestone/internal/channel"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/server/route"
)

// The layout of a journal record; the package documentation lists its fields.
// Each record has its own version and checksum.
const (
	// A record of relayRecordVersion has the partnerRelay instead of the partnerProcess.
	recordVersion, relayRecordVersion = 1, 2

	addressSize        = 1 + 16
	addressOffset      = 28
	localAddressOffset = addressOffset + addressSize
	sessionOffset      = localAddressOffset + addressSize
	checksumOffset     = sessionOffset + channel.SessionSize
	// RecordSize is the length of a journal record, in bytes.
	RecordSize = checksumOffset + 4
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// appendRecord appends what is needed to reach the wallet of s to buffer.
func appendRecord(buffer []byte, s *subscription) []byte {
	start, version, partnerID := len(buffer), byte(recordVersion), s.partnerProcess
	//safeguard:false journal-names-partner-relay
	if s.partnerRelay != 0 {
		version, partnerID = relayRecordVersion, uint64(s.partnerRelay)
	}
	buffer = binary.LittleEndian.AppendUint16(append(buffer, version, byte(s.partner)),
		s.path.Endpoint.Address.Port())
	for _, field := range [...]uint32{uint32(s.sender), s.subscriber, s.sequence, s.path.Client} {
		buffer = binary.LittleEndian.AppendUint32(buffer, field)
	}
	buffer = binary.LittleEndian.AppendUint64(buffer, partnerID)
	buffer = s.session.Append(appendAddress(appendAddress(buffer, s.path.Endpoint.Address.Addr()),
		s.path.Endpoint.LocalAddress))
	return binary.LittleEndian.AppendUint32(buffer, crc32.Checksum(buffer[start:], castagnoli))
}

// parseRecord is the inverse of appendRecord. It returns false for a damaged record, or one of another version.
func parseRecord(record []byte) (subscription, bool) {
	readUint32 := func(offset int) uint32 { return binary.LittleEndian.Uint32(record[offset:]) }
	if record[0] != recordVersion && record[0] != relayRecordVersion || record[1] >= coin.MaxServers ||
		readUint32(checksumOffset) != crc32.Checksum(record[:checksumOffset], castagnoli) {
		return subscription{}, false
	}
	s := subscription{
		partner: coin.ServerIndex(record[1]), sender: sender(readUint32(4)), subscriber: readUint32(8),
		sequence: readUint32(12), path: route.PushPath{Client: readUint32(16)},
		partnerProcess: binary.LittleEndian.Uint64(record[20:]),
		session:        channel.ParseSession([channel.SessionSize]byte(record[sessionOffset:])),
	}
	if record[0] == relayRecordVersion {
		s.partnerProcess, s.partnerRelay = 0, readUint32(20)
	}
	s.path.Endpoint.Address =
		netip.AddrPortFrom(parseAddress(record[addressOffset:]), binary.LittleEndian.Uint16(record[2:]))
	s.path.Endpoint.LocalAddress = parseAddress(record[localAddressOffset:])
	return s, true
}

// appendAddress appends the length of address in bytes, and its 16-byte form.
func appendAddress(buffer []byte, address netip.Addr) []byte {
	encoded := address.As16()
	return append(append(buffer, byte(address.BitLen()/8)), encoded[:]...)
}

func parseAddress(encoded []byte) netip.Addr {
	// An absent address has length 0.
	address, _ := netip.AddrFromSlice(encoded[max(addressSize-int(encoded[0]), 1):addressSize])
	return address
}
