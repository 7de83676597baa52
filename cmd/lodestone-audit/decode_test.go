package main

import (
	"encoding/hex"
	"encoding/json"
	"fmt"
	"reflect"
	"strings"
	"testing"
)

// UnmarshalText lets encoding/json decode an event, as the reference for decodeEvent.
func (t *ownerTag) UnmarshalText(text []byte) error {
	if len(text) != hex.EncodedLen(len(t)) {
		return fmt.Errorf("tag has %d characters, expected %d", len(text), hex.EncodedLen(len(t)))
	}
	_, err := hex.Decode(t[:], text)
	return err
}

// validLines have every field of docs/benchmark.md.
var validLines = []string{
	`{"t":1,"type":"header","details":{"version":1,"workload":{"name":"\u00e9}","faults":[{"at_s":1.5,"kind":"kill","servers":[3],"duration_s":2}]}}}`,
	`{"details":{"name":"load","start_t":7},"t":9223372036854775807,"type":"phase"}`,
	`{"t":9,"type":"reply","wallet":4,"copy":4294967295,"server":24,"op":"vote","coins":[[5,1],[60,2]],"ballots":[{"round":1,"tag":"` + payeeTag +
		`"},{}],"sent_t":8,"status":"ok","epoch":"ab","incarnations":3,"reports":[{"generation":1,"tag":"` + initialTag + `","round":2,"vote":"` + rivalTag +
		`","has_number":true,"fenced":false},{"fenced":true}]}`,
	`{"op":"ticket","target":2,"tickets":[{"issuer":17,"id":"0d"},{"id":"","issuer":0}],"results":["pass","older"],"has_slot":true}` + "\n",
	` { "t" : 0 , "coins" : [ [ 5 , 1 ] ] , "results" : [ ] , "details" : { } }` + "\r\n",
	`{}`,
}

func TestDecodeEventAcceptsWholeLinesOnly(t *testing.T) {
	for _, line := range validLines {
		if _, err := decodeEvent(line); err != nil {
			t.Errorf("line %s: %v", line, err)
		}
		for length := range len(strings.TrimRight(line, "\r\n")) {
			if _, err := decodeEvent(line[:length]); err == nil {
				t.Errorf("truncated line %s was accepted", line[:length])
			}
		}
	}
}

func TestDecodeEventRefusesInvalidValues(t *testing.T) {
	for _, line := range []string{
		`{"t":-1}`, `{"t":01}`, `{"t":1.5}`, `{"t":9223372036854775808}`, `{"t":18446744073709551617}`, `{"wallet":4294967296}`,
		`{"t":1,}`, `{"t":1}{}`, `{"op":"fi\u0078"}`, `{"coins":[[5]]}`, `{"coins":[[5,1,1]]}`, `{"coins":[],"coins":[]}`, `{"coins":null}`,
		`{"ballots":[{"tag":"22"}]}`, `{"ballots":[{"tag":"` + strings.Repeat("g", 48) + `"}]}`, `{"ballots":[{"vote":1}]}`,
		`{"tickets":[{"server":1}]}`, `{"reports":[{"Fenced":true}]}`, `{"reports":[{"fenced":1}]}`, `{"details":{"version":"1"}}`,
	} {
		if _, err := decodeEvent(line); err == nil {
			t.Errorf("line %s was accepted", line)
		}
	}
}

// FuzzDecodeEvent checks that encoding/json gives the same event for every line that decodeEvent accepts.
func FuzzDecodeEvent(f *testing.F) {
	for _, line := range validLines {
		f.Add(line)
	}
	f.Fuzz(func(t *testing.T, line string) {
		actual, err := decodeEvent(line)
		if err != nil {
			return
		}
		expected := new(event)
		if err := json.Unmarshal([]byte(line), expected); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("event is %+v, expected %+v with error %v", actual, expected, err)
		}
	})
}
