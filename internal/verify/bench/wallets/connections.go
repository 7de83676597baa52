package wallets

import (
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/transport"
	"example.com/lodestone/internal/wire"
)

// reservedDescriptorCount is how many file descriptors a shard keeps for other uses than connectionTable.
const reservedDescriptorCount = 1000

type connectionKey struct {
	clientID uint32
	server   coin.ServerIndex
}

// connectionTable gives each wallet a TCP connection of its own to each server, as
// separate phones have. It is safe for concurrent use.
type connectionTable struct {
	addresses                  []string
	receive                    func(reply)
	createdCount, messageCount atomic.Int64

	mutex   sync.Mutex
	clients *simplelru.LRU[connectionKey, *transport.Client]
}

// getConnectionLimit returns how many connections the process can hold.
func getConnectionLimit() (int, error) {
	var limit syscall.Rlimit
	err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit)
	return int(max(min(limit.Cur, 1<<20), 2*reservedDescriptorCount)) - reservedDescriptorCount, err
}

// newConnectionTable returns a table that closes the least recently used connection beyond capacity.
func newConnectionTable(addresses []string, capacity int, receive func(reply)) (t *connectionTable, err error) {
	t = &connectionTable{addresses: addresses, receive: receive}
	t.clients, err = simplelru.NewLRU(capacity, func(_ connectionKey, evicted *transport.Client) { go evicted.Close() })
	return t, err
}

func (t *connectionTable) send(key connectionKey, packet []byte) (err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	connection, isFound := t.clients.Get(key)
	if !isFound {
		options := transport.ClientOptions{IsStreamOnly: true}
		connection, err = transport.NewClient(t.addresses[key.server:][:1], options, func(envelope wire.Envelope) {
			t.messageCount.Add(1)
			t.receive(reply{transport.Source{Server: key.server, IsStream: true}, envelope})
		})
		if err != nil {
			return err
		}
		t.createdCount.Add(1)
		t.clients.Add(key, connection)
	}
	connection.Send(0, packet, true)
	return nil
}

func (t *connectionTable) closeWallet(clientID uint32) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for server := range coin.ServerIndex(coin.MaxServers) {
		t.clients.Remove(connectionKey{clientID, server})
	}
}

func (t *connectionTable) close() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.clients.Purge()
}
