package main

import (
	"fmt"
	"math"
	"strings"
)

// setError keeps the first error and skips the rest of the line.
func (d *decoder) setError(expected string) {
	if d.err == nil {
		d.err = fmt.Errorf("unexpected text at byte %d, expected %s", d.offset, expected)
	}
	d.offset = len(d.line)
}

func (d *decoder) skipSpace() {
	for d.offset < len(d.line) && d.line[d.offset] <= ' ' && strings.IndexByte(" \t\r\n", d.line[d.offset]) >= 0 {
		d.offset++
	}
}

// acceptByte consumes the next token if it is token.
func (d *decoder) acceptByte(token byte) bool {
	d.skipSpace()
	if d.offset == len(d.line) || d.line[d.offset] != token {
		return false
	}
	d.offset++
	return true
}

func (d *decoder) expectByte(token byte) {
	if !d.acceptByte(token) {
		d.setError(fmt.Sprintf("%q", token))
	}
}

// openList starts an object or array and reports whether it has an element.
func (d *decoder) openList(opening, closing byte) bool {
	d.expectByte(opening)
	return !d.acceptByte(closing) && d.err == nil
}

// continueList follows an element and reports whether there is another.
func (d *decoder) continueList(closing byte) bool {
	if d.acceptByte(',') {
		return true
	}
	d.expectByte(closing)
	return false
}

// readArray sets *elements, which no earlier field may have set. capacity is an estimate of its length.
func readArray[T any](d *decoder, elements *[]T, capacity int, readElement func() T) {
	if *elements != nil {
		d.setError("no repeated field")
	}
	*elements = make([]T, 0, capacity)
	for hasElement := d.openList('[', ']'); hasElement; hasElement = d.continueList(']') {
		*elements = append(*elements, readElement())
	}
}

func (d *decoder) readKey() string {
	key := d.readString()
	if d.expectByte(':'); d.err != nil {
		return ""
	}
	return key
}

func (d *decoder) readString() string {
	d.expectByte('"')
	rest := d.line[d.offset:]
	for index := 0; index < len(rest) && rest[index] >= ' ' && rest[index] <= '~' && rest[index] != '\\'; index++ {
		if rest[index] == '"' {
			d.offset += index + 1
			return rest[:index]
		}
	}
	d.setError("a string of printable ASCII without escapes")
	return ""
}

func (d *decoder) readBoolean() bool {
	d.skipSpace()
	for _, literal := range [...]string{"true", "false"} {
		if strings.HasPrefix(d.line[d.offset:], literal) {
			d.offset += len(literal)
			return literal == "true"
		}
	}
	d.setError("true or false")
	return false
}

func (d *decoder) readUint32() uint32 { return uint32(d.readInteger(math.MaxUint32)) }

func (d *decoder) readInteger(limit uint64) (value uint64) {
	const maxDigitCount = 19 // More digits could overflow value.
	d.skipSpace()
	rest, digitCount := d.line[d.offset:], 0
	for ; digitCount < len(rest) && rest[digitCount]-'0' <= 9; digitCount++ {
		value = value*10 + uint64(rest[digitCount]-'0')
	}
	if digitCount == 0 || digitCount > maxDigitCount || digitCount > 1 && rest[0] == '0' || value > limit {
		d.setError(fmt.Sprintf("an integer from 0 to %d", limit))
		return 0
	}
	d.offset += digitCount
	return value
}
