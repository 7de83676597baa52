package walletapi

import (
	"net"
	"net/http"
	"testing"
)

type recordedConnection struct {
	net.Conn
	isClosed bool
}

func (c *recordedConnection) Close() error {
	c.isClosed = true
	return nil
}

func TestShutdownClosesOnlyUnusedConnections(t *testing.T) {
	table := newConnectionTable(testMemoryLimit)
	var unused, active, late recordedConnection
	table.observeState(&unused, http.StateNew)
	table.observeState(&active, http.StateNew)
	table.observeState(&active, http.StateActive)
	table.closeUnusedConnections()
	table.observeState(&late, http.StateNew)
	if !unused.isClosed || active.isClosed || !late.isClosed {
		t.Fatalf("closed: unused %v, active %v, late %v; expected true, false, true",
			unused.isClosed, active.isClosed, late.isClosed)
	}
}
