package walletstore

import (
	"encoding/binary"
	"errors"
	"math"

	"example.com/lodestone/internal/protocol/coin"
)

// ErrCorrupt reports stored bytes that this package did not write.
var ErrCorrupt = errors.New("wallet data is corrupt")

// decoder reads values from data. After the first failure, err is ErrCorrupt
// and every read returns a zero value.
type decoder struct {
	data []byte
	err  error
}

func (d *decoder) require(isValid bool) {
	if !isValid {
		d.data, d.err = nil, ErrCorrupt
	}
}

func (d *decoder) readFull(destination []byte) {
	size := copy(destination, d.data)
	d.data = d.data[size:]
	d.require(size == len(destination))
}

func (d *decoder) readByte() byte {
	var value [1]byte
	d.readFull(value[:])
	return value[0]
}

func (d *decoder) readUint64() uint64 {
	value, size := binary.Uvarint(d.data)
	d.data = d.data[max(size, 0):]
	d.require(size > 0)
	return value
}

func (d *decoder) readUint32() uint32 {
	value := d.readUint64()
	d.require(value <= math.MaxUint32)
	return uint32(value)
}

// readCount reads the length of a list whose elements take at least one byte each.
func (d *decoder) readCount() int {
	count := d.readUint64()
	d.require(count <= uint64(len(d.data)))
	return int(min(count, uint64(len(d.data))))
}

// readBytes reads a length-prefixed slice, which aliases the input.
func (d *decoder) readBytes() []byte {
	size := d.readCount()
	value := d.data[:size]
	d.data = d.data[size:]
	return value
}

func (d *decoder) readVersion() coin.Version {
	return coin.Version{Coin: coin.ID(d.readUint32()), Generation: coin.Generation(d.readUint32())}
}

func appendBytes(buffer, value []byte) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(value))), value...)
}

func appendVersion(buffer []byte, version coin.Version) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(version.Coin)), uint64(version.Generation))
}
