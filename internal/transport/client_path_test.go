package transport

import (
	"testing"
	"testing/synctest"
	"time"
)

// advanceToClockOrigin moves a synctest bubble's clock, which starts in 2000, past clockOrigin.
func advanceToClockOrigin() { time.Sleep(time.Until(clockOrigin) + time.Hour) }

func TestPathSelectorFallsBackPerServer(t *testing.T) {
	datagram, both, stream := route{useDatagram: true}, route{useDatagram: true, useStream: true}, route{useStream: true}
	synctest.Test(t, func(t *testing.T) {
		advanceToClockOrigin()
		evidence := new(datagramEvidence)
		first, second, third := &pathSelector{evidence: evidence}, &pathSelector{evidence: evidence}, &pathSelector{evidence: evidence}
		requireRoute := func(situation string, selector *pathSelector, delay time.Duration, expected route) {
			t.Helper()
			time.Sleep(delay)
			if actual := selector.selectRoute(); actual != expected {
				t.Fatalf("%s: route %+v, expected %+v", situation, actual, expected)
			}
		}
		requireRoute("first packet", first, 0, datagram)
		requireRoute("retransmission before any reply", first, 200*time.Millisecond, both)
		first.recordStreamReply()
		requireRoute("only TCP answered", first, 0, route{useStream: true, usePing: true})
		requireRoute("just after a ping", first, 0, stream)
		requireRoute("another server while UDP seems blocked", second, 0, both)

		second.recordDatagramReply()
		second.recordStreamReply()
		requireRoute("a server that answered on both", second, 0, datagram)
		requireRoute("the first server keeps its path", first, 0, stream)
		for range 10 {
			requireRoute("keepalive", second, 24*time.Second, datagram)
		}
		for range 3 {
			requireRoute("loss after UDP has worked", third, time.Second, datagram)
		}
		requireRoute("fourth unanswered datagram", third, time.Second, both)
		for range 15 {
			requireRoute("burst to a silent server", third, 0, both)
		}
		requireRoute("17th packet in a second", third, 0, datagram)

		first.recordDatagramReply()
		requireRoute("after a pong", first, 0, datagram)

		shared := &pathSelector{evidence: evidence, isShared: true}
		for range sharedFallbackDatagramCount {
			requireRoute("keepalives of many wallets", shared, time.Second, datagram)
		}
		requireRoute("a silent server of many wallets", shared, 0, both)
	})
}
