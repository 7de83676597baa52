package wallets

import (
	"errors"
	"os"
	"slices"
	"strconv"
	"sync"
	"time"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/client/operation"
	"example.com/lodestone/internal/transport"
	"example.com/lodestone/internal/vfs"
	"example.com/lodestone/internal/walletnet"
	"example.com/lodestone/internal/walletstore"
)

// maxUnsyncedWallets bounds the new wallets that one goroutine adds to a commit.
const maxUnsyncedWallets = 256

// gatewaySockets is the connection of a wallet.Host.
type gatewaySockets struct{ connection *walletnet.Connection }

func (g gatewaySockets) send(r request) { g.connection.Send(r.server, r.packet, r.useStream) }

func (g gatewaySockets) getStats() transport.Stats { return g.connection.GetTransport().GetStats() }

func (gatewaySockets) takeMaxLag() time.Duration { return 0 }

func (g gatewaySockets) close() { _ = g.connection.Close() }

// gatewayStorage is the database of a wallet.Host, with a store for each wallet of the shard.
type gatewayStorage struct {
	shard     *shard
	directory string
	database  *walletstore.Database
	// stores maps client IDs to *walletstore.Store.
	stores sync.Map
}

func createGatewayStorage(s *shard, directory string) (*gatewayStorage, error) {
	config := walletstore.Config{FS: vfs.OS, Directory: directory, IsHost: true}
	if err := errors.Join(os.RemoveAll(directory), walletstore.Create(s.ctx, config, &walletstore.Backup{Key: walletstore.Key{IsHost: true}})); err != nil {
		return nil, err
	}
	database, err := walletstore.Open(s.ctx, config)
	if err != nil {
		return nil, err
	}
	go func() {
		select {
		case <-database.Failed():
			s.fail(database.Err())
		case <-s.ctx.Done():
		}
	}()
	return &gatewayStorage{shard: s, directory: directory, database: database}, nil
}

func (g *gatewayStorage) addWallet(w *wallet) {
	store := g.database.NewStore(walletstore.Identity{Name: strconv.Itoa(int(w.clientID)), Seed: g.shard.getSeed(int(w.index))})
	store.Create(slices.Collect(w.getEntries(nil)))
	g.stores.Store(w.clientID, store)
	if w.clientID%maxUnsyncedWallets == 0 {
		_ = store.Sync() // A failure ends the run through database.Failed.
	}
}

func (g *gatewayStorage) getStore(clientID uint32) *walletstore.Store {
	store, _ := g.stores.Load(clientID)
	return store.(*walletstore.Store)
}

func (g *gatewayStorage) append(w *wallet, entries []client.Entry, done func(error)) {
	g.getStore(w.clientID).Commit([]operation.Change{{Entries: entries}}, done)
}

// dropUnsynced drops nothing: a hosted wallet cannot lose its queue without the whole host.
func (g *gatewayStorage) dropUnsynced(uint32) {}

func (g *gatewayStorage) readEntries(wallets []*wallet) (map[uint32][]client.Entry, error) {
	entries := make(map[uint32][]client.Entry, len(wallets))
	for _, w := range wallets {
		store := g.getStore(w.clientID)
		if err := store.Sync(); err != nil {
			return nil, err
		}
		stored, err := store.ReadEntries()
		if err != nil {
			return nil, err
		}
		entries[w.clientID] = slices.Collect(stored)
	}
	return entries, nil
}

func (g *gatewayStorage) remove() {
	_ = g.database.Close()
	_ = os.RemoveAll(g.directory)
}

func (g gatewaySockets) runTimer(callback func()) { g.connection.AfterFunc(0, callback) }
