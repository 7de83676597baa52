//go:build unix

package pgstore

import (
	"bytes"
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/lodestone/internal/testenv"
)

// startListener calls serve for each connection, and returns the address.
func startListener(t *testing.T, serve func(net.Conn)) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			go func() {
				defer connection.Close()
				serve(connection)
			}()
		}
	}()
	return listener.Addr().String()
}

func buildURL(addresses ...string) string {
	return "postgres://lodestone@" + strings.Join(addresses, ",") + "/lodestone?sslmode=disable"
}

func getAddress(server *testenv.Postgres) string { return fmt.Sprintf("127.0.0.1:%d", server.Port) }

// faultProxy forwards to a server.
type faultProxy struct {
	// replyDelay precedes each reply.
	replyDelay time.Duration
	// hangText, unless it is nil, makes the next connection that sends it drop that and all later requests.
	hangText atomic.Pointer[string]
}

func (p *faultProxy) start(t *testing.T, server *testenv.Postgres) (url string) {
	return buildURL(startListener(t, func(client net.Conn) {
		upstream, err := net.Dial("tcp", getAddress(server))
		if err != nil {
			return
		}
		defer upstream.Close()
		go forwardBytes(upstream, client, func([]byte) bool {
			time.Sleep(p.replyDelay)
			return true
		})
		isHung := false
		forwardBytes(client, upstream, func(data []byte) bool {
			text := p.hangText.Load()
			isHung = isHung || text != nil && bytes.Contains(data, []byte(*text)) && p.hangText.CompareAndSwap(text, nil)
			return !isHung
		})
	}))
}

func forwardBytes(source, destination net.Conn, shouldForward func([]byte) bool) {
	defer destination.Close()
	buffer := make([]byte, 1<<16)
	for count, err := source.Read(buffer); err == nil; count, err = source.Read(buffer) {
		if shouldForward(buffer[:count]) {
			_, _ = destination.Write(buffer[:count]) // The other direction notices a failure.
		}
	}
}
