package wire

import (
	"errors"
	"reflect"
	"slices"
	"testing"

	"example.com/lodestone/internal/protocol/replica"
)

func TestRelayLinkCarriesOnlyItsOwnKinds(t *testing.T) {
	for kind := range 256 {
		_, fromError := ParseMessageFromRelay([]byte{byte(kind)})
		_, toError := ParseMessageToRelay([]byte{byte(kind)})
		_, peerError := ParsePeerMessage([]byte{byte(kind)})
		actual := [...]bool{!errors.Is(fromError, ErrUnknownKind), !errors.Is(toError, ErrUnknownKind)}
		expected := [...]bool{
			slices.Contains([]int{kindPing, kindIssueRequest, kindRelayStatus}, kind),
			slices.Contains([]int{kindPing, kindIssueReply, kindRelayView}, kind),
		}
		if actual != expected || kind >= kindRelayStatus && !errors.Is(peerError, ErrUnknownKind) {
			t.Errorf("kind %d is accepted from and by a relay: %v, expected %v; between peers: %v",
				kind, actual, expected, peerError)
		}
	}
}

func TestRelayMessagesSurviveARoundTripAndNoTruncation(t *testing.T) {
	parseRequest := func(data []byte) (any, error) {
		request, err := new(RequestParser).Parse(data)
		return request.Poll, err
	}
	parseReply := func(data []byte) (any, error) {
		reply, err := ParseReply(data)
		return reply.Notice, err
	}
	status := &RelayStatus{
		ID: 1, IsReady: true, SessionKey: [32]byte{2}, ViewProcess: 3, ViewVersion: 4, Linked: 5, Subscribers: 6,
	}
	view := &RelayView{
		Version: 1, Epoch: 2, Live: 7, Serving: 3, Processes: [25]uint64{24: 4}, Incarnations: [25]uint32{24: 5},
		Set: []replica.Incarnation{{Server: 24, ID: 6, Number: 5, Horizon: 7}}, Clock: 8e6, FleetSequence: 9,
	}
	poll := &Poll{AcceptsReferral: true, PartnerRelay: 0x01020304}
	notice := &Notice{IsPartnerRelayLost: true, Referral: &Referral{1, [16]byte{2}, 3, [20]byte{4}, [32]byte{31: 5}}}
	encodedPoll := (&Request{Op: OpPoll, Poll: poll}).Append(nil)
	for _, test := range []struct {
		expected any
		encoded  []byte
		parse    func([]byte) (any, error)
	}{
		{status, EncodePeerMessage(status), func(data []byte) (any, error) { return ParseMessageFromRelay(data) }},
		{view, EncodePeerMessage(view), func(data []byte) (any, error) { return ParseMessageToRelay(data) }},
		{poll, encodedPoll[:slices.Index(encodedPoll, 4)+4], parseRequest},
		{notice, (&Reply{Op: OpPoll, Notice: notice}).Append(nil), parseReply},
	} {
		if actual, err := test.parse(test.encoded); err != nil || !reflect.DeepEqual(actual, test.expected) {
			t.Errorf("parsed %+v with error %v, expected %+v", actual, err, test.expected)
		}
		for length := range test.encoded {
			if _, err := test.parse(test.encoded[:length]); !errors.Is(err, ErrMalformed) {
				t.Errorf("%T of %d bytes gave %v, expected %v", test.expected, length, err, ErrMalformed)
			}
		}
	}
}
