package webhook

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/lodestone/wallet"
)

var onePage = wallet.EventPage{Events: []wallet.LogEvent{{Type: wallet.LogWalletCreated}}}

// pipeListener accepts the connections that are sent to it.
type pipeListener chan net.Conn

func (l pipeListener) Accept() (net.Conn, error) {
	if connection, isOpen := <-l; isOpen {
		return connection, nil
	}
	return nil, net.ErrClosed
}
func (l pipeListener) Close() error { close(l); return nil }
func (pipeListener) Addr() net.Addr { return &net.TCPAddr{} }

// startPipeReceiver returns a Sender whose HTTP/2 connections reach handle, except the first deadCount, which discard all.
func startPipeReceiver(t *testing.T, deadCount int32, handle http.HandlerFunc) *Sender {
	sender, err := NewSender("http://localhost/hook", filepath.Join(t.TempDir(), "secret"))
	if err != nil {
		t.Fatal(err)
	}
	transport, listener, protocols := sender.client.Transport.(*http.Transport), make(pipeListener), new(http.Protocols)
	protocols.SetUnencryptedHTTP2(true)
	server := &http.Server{Handler: handle, Protocols: protocols}
	go func() { _ = server.Serve(listener) }()
	var dialCount atomic.Int32
	transport.Protocols, transport.DialContext = protocols, func(context.Context, string, string) (net.Conn, error) {
		local, remote := net.Pipe()
		t.Cleanup(func() { _ = remote.Close() })
		if dialCount.Add(1) <= deadCount {
			go func() { _, _ = io.Copy(io.Discard, remote) }()
		} else {
			listener <- remote
		}
		return local, nil
	}
	t.Cleanup(func() { _ = server.Close() })
	return sender
}

func TestRetryLeavesADeadConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sender := startPipeReceiver(t, 1, func(_ http.ResponseWriter, request *http.Request) { _, _ = io.Copy(io.Discard, request.Body) })
		if firstErr, err := sender.Send(t.Context(), onePage), sender.Send(t.Context(), onePage); firstErr == nil || err != nil {
			t.Errorf("the attempts returned %v and %v, expected an error and nil", firstErr, err)
		}
	})
}

func TestPageIsTooLargeAfter413OrThreeTimeouts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var status atomic.Int32
		sender := startPipeReceiver(t, 0, func(response http.ResponseWriter, request *http.Request) {
			if _, _ = io.Copy(io.Discard, request.Body); status.Load() == 0 {
				<-request.Context().Done()
			} else {
				if status.Load() == http.StatusBadGateway {
					time.Sleep(15 * time.Second)
				}
				response.WriteHeader(int(status.Load()))
			}
		})
		// The status 0 is no answer, and 502 comes after 15 s.
		for index, attempt := range []struct {
			status     int32
			isTooLarge bool
		}{{413, true}, {0, false}, {0, false}, {503, false}, {0, false}, {504, false}, {0, true}, {502, false}, {502, false}, {502, true}} {
			status.Store(attempt.status)
			if err := sender.Send(t.Context(), onePage); err == nil || errors.Is(err, wallet.ErrTooLarge) != attempt.isTooLarge {
				t.Errorf("attempt %d returned %v, expected an error with isTooLarge = %t", index, err, attempt.isTooLarge)
			}
		}
	})
}
