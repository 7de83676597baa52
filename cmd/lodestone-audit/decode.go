package main

import (
	"encoding/hex"
	"encoding/json"
	"math"
	"strings"
)

// decoder reads the subset of JSON that events use: objects, arrays, unsigned
// integers, booleans and ASCII strings without escapes. A record has tens of
// gigabytes, on which encoding/json costs more than everything else together.
//
// After the first error, the methods consume nothing and their results are meaningless.
type decoder struct {
	line   string
	offset int
	err    error
}

// decodeEvent returns the event on line. Its strings other than Epoch and the
// ticket IDs share the memory of line. An unknown field is an error.
func decodeEvent(line string) (*event, error) {
	d, e := &decoder{line: line}, new(event)
	for hasField := d.openList('{', '}'); hasField; hasField = d.continueList('}') {
		d.readEventField(e)
	}
	if d.skipSpace(); d.offset < len(d.line) {
		d.setError("the end of the line")
	}
	return e, d.err
}

func (d *decoder) readEventField(e *event) {
	switch d.readKey() {
	case "t":
		e.Time = microseconds(d.readInteger(math.MaxInt64))
	case "sent_t":
		e.SentAt = microseconds(d.readInteger(math.MaxInt64))
	case "type":
		e.Type = d.readString()
	case "op":
		e.Op = d.readString()
	case "wallet":
		e.Wallet = int(d.readUint32())
	case "copy":
		e.Copy = int(d.readUint32())
	case "server":
		e.Server = int(d.readUint32())
	case "target":
		e.Target = int(d.readUint32())
	case "status":
		e.Status = d.readString()
	case "epoch":
		e.Epoch = strings.Clone(d.readString())
	case "incarnations":
		e.Incarnations = d.readUint32()
	case "has_slot":
		d.readBoolean()
	case "coins":
		readArray(d, &e.Coins, strings.Count(d.line, "],[")+1, d.readVersion)
	case "ballots":
		readArray(d, &e.Ballots, len(e.Coins), d.readBallot)
	case "tickets":
		readArray(d, &e.Tickets, 1, d.readTicket)
	case "reports":
		readArray(d, &e.Reports, len(e.Coins), d.readReport)
	case "results":
		readArray(d, &e.Results, len(e.Coins), d.readString)
	case "details":
		details := json.NewDecoder(strings.NewReader(d.line[d.offset:]))
		if err := details.Decode(&e.Details); err != nil {
			d.setError("valid details: " + err.Error())
		} else {
			d.offset += int(details.InputOffset())
		}
	default:
		d.setError("a field of an event before it")
	}
}

func (d *decoder) readVersion() (version coinVersion) {
	d.expectByte('[')
	version[0] = d.readUint32()
	d.expectByte(',')
	version[1] = d.readUint32()
	d.expectByte(']')
	return version
}

func (d *decoder) readBallot() (b ballot) {
	for hasField := d.openList('{', '}'); hasField; hasField = d.continueList('}') {
		switch d.readKey() {
		case "round":
			d.readUint32()
		case "tag":
			b.Tag = d.readTag()
		default:
			d.setError("a field of a ballot before it")
		}
	}
	return b
}

func (d *decoder) readTicket() (name ticketName) {
	for hasField := d.openList('{', '}'); hasField; hasField = d.continueList('}') {
		switch d.readKey() {
		case "issuer":
			name.Issuer = int(d.readUint32())
		case "id":
			name.ID = strings.Clone(d.readString())
		default:
			d.setError("a field of a ticket before it")
		}
	}
	return name
}

func (d *decoder) readReport() (report coinReport) {
	for hasField := d.openList('{', '}'); hasField; hasField = d.continueList('}') {
		switch d.readKey() {
		case "generation":
			report.Generation = d.readUint32()
		case "tag":
			report.Tag = d.readTag()
		case "vote":
			report.Vote = d.readTag()
		case "round":
			report.Round = d.readUint32()
		case "has_number":
			report.HasNumber = d.readBoolean()
		case "fenced":
			report.IsFenced = d.readBoolean()
		default:
			d.setError("a field of a report before it")
		}
	}
	return report
}

func (d *decoder) readTag() (tag ownerTag) {
	if text := d.readString(); len(text) != hex.EncodedLen(len(tag)) {
		d.setError("a tag of 48 characters before it")
	} else if _, err := hex.Decode(tag[:], []byte(text)); err != nil {
		d.setError("a hexadecimal tag before it")
	}
	return tag
}
