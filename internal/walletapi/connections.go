package walletapi

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
	"sync/atomic"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"example.com/lodestone/internal/transport"
)

const (
	maxIdleConnections = 8192
	// memoryPerIdleConnection gives idle connections, which take about 32 KiB each, an eighth of the memory limit.
	memoryPerIdleConnection = 256 << 10
)

// connectionTable bounds the idle connections: those without a running request that has a valid token. It closes
// the longest idle one instead of refusing a new one, so that holding connections open locks nobody out.
type connectionTable struct {
	mutex sync.Mutex
	idle  *simplelru.LRU[net.Conn, struct{}]
	limit int
	// unused has the connections that have sent no request yet. It is nil after closeUnusedConnections.
	unused map[net.Conn]struct{}
	// descriptorLimit is that of the process at the last updateDescriptorLimit.
	descriptorLimit atomic.Int64
}

type connectionKey struct{}

func newConnectionTable(memoryLimit int64) *connectionTable {
	limit := int(max(min(maxIdleConnections, memoryLimit/memoryPerIdleConnection), 1))
	idle, _ := simplelru.NewLRU[net.Conn, struct{}](limit+1, nil) // The size is positive.
	t := &connectionTable{idle: idle, limit: limit, unused: map[net.Conn]struct{}{}}
	t.updateDescriptorLimit()
	return t
}

func (t *connectionTable) updateDescriptorLimit() {
	t.descriptorLimit.Store(int64(transport.GetDescriptorLimit()))
}

func (t *connectionTable) getDescriptorLimit() int { return int(t.descriptorLimit.Load()) }

// trackConnection implements http.Server.ConnContext.
func (t *connectionTable) trackConnection(ctx context.Context, connection net.Conn) context.Context {
	t.updateDescriptorLimit()
	t.addIdleConnection(connection)
	return context.WithValue(ctx, connectionKey{}, connection)
}

// observeState implements http.Server.ConnState.
func (t *connectionTable) observeState(connection net.Conn, state http.ConnState) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch {
	case state == http.StateNew && t.unused == nil:
		closeSocket(connection)
	case state == http.StateNew:
		t.unused[connection] = struct{}{}
	default:
		delete(t.unused, connection)
	}
	if state == http.StateClosed {
		t.idle.Remove(connection)
	}
}

// closeUnusedConnections precedes http.Server.Shutdown, which would wait 5 s for them, and serve none of their requests.
func (t *connectionTable) closeUnusedConnections() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for connection := range t.unused {
		closeSocket(connection)
	}
	t.unused = nil
}

func closeSocket(connection net.Conn) {
	if encrypted, isTLS := connection.(*tls.Conn); isTLS {
		connection = encrypted.NetConn() // Closing the TLS layer could wait for the peer.
	}
	_ = connection.Close()
}

// protectConnection keeps the connection of the request with ctx open until release.
func (t *connectionTable) protectConnection(ctx context.Context) (release func()) {
	connection := ctx.Value(connectionKey{}).(net.Conn)
	t.removeIdleConnection(connection)
	return func() { t.addIdleConnection(connection) }
}

func (t *connectionTable) addIdleConnection(connection net.Conn) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.idle.Add(connection, struct{}{})
	for limit := max(min(t.limit, t.getDescriptorLimit()/4), 1); t.idle.Len() > limit; {
		oldest, _, _ := t.idle.RemoveOldest()
		closeSocket(oldest)
	}
}

func (t *connectionTable) removeIdleConnection(connection net.Conn) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.idle.Remove(connection)
}
