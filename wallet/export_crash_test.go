package wallet

import (
	"context"
	"path/filepath"
	"reflect"
	"time"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/client/operation"
	"example.com/lodestone/internal/rowstore"
	"example.com/lodestone/internal/vfs"
	"example.com/lodestone/internal/walletstore"
)

// CreateHostIn creates a host in fileSystem, and returns the function that opens it.
// The existing directory gets only the fleet file, which a host reads from the operating system.
func CreateHostIn(ctx context.Context, fileSystem vfs.FS, directory string, servers *fleet.Fleet,
) (open func() (*Host, error), err error) {
	config := walletstore.Config{FS: fileSystem, Directory: directory, IsHost: true}
	if err := vfs.WriteFile(vfs.OS, filepath.Join(directory, walletstore.FleetFileName), servers.Encode()); err != nil {
		return nil, err
	}
	return func() (*Host, error) { return openHost(ctx, config) }, createDirectory(ctx, config, servers)
}

// StoreTransfer is the first commit of Transfer, as if the process were killed after it.
func (h *Host) StoreTransfer(ctx context.Context, request TransferRequest) (OperationID, error) {
	_, sent, err := h.storeTransfer(ctx, &request)
	return OperationID(sent.ID), err
}

// StartAddressedSend queues the send of a transfer of one coin to peer, and does not wait for its sync.
func (w *Wallet) StartAddressedSend(peer string) {
	request := operation.Request{Kind: operation.KindSend, Count: 1, Peer: &operation.Peer{Account: peer, Amount: 1}}
	started := w.operations.Start(request, func() {})
	started.Step(0)
	started.Step(0)
}

// hookedRows calls its hook before each read, and fails the read with the hook's error.
type hookedRows struct {
	rowstore.Store
	hook func() error
}

func (r hookedRows) View(read func(rowstore.Rows) error) error {
	if err := r.hook(); err != nil {
		return err
	}
	return r.Store.View(read)
}

// SetReadHook makes h, which must be idle, call hook before each read of its database. The database caches its
// pages, so a failing file system would miss most reads.
func (h *Host) SetReadHook(hook func() error) {
	field := reflect.ValueOf(h.database).Elem().FieldByName("file").Elem().FieldByName("backend")
	backend, _ := reflect.TypeAssert[*rowstore.Store](reflect.NewAt(field.Type(), field.Addr().UnsafePointer()))
	*backend = hookedRows{*backend, hook}
}

// IsClosureQueued reports whether a closure has marked w, perhaps without a sync.
func (w *Wallet) IsClosureQueued() bool { return w.store.IsAccountClosed() }

// DeliverSend is the step of a transfer that gives the payee the send id. It does not deliver the change.
func (w *Wallet) DeliverSend(ctx context.Context, id OperationID) error {
	_, _, err := w.deliverSend(ctx, uint64(id))
	return err
}

// AwaitIntents drives the pending transfers of w to their outcomes, and settles no receive.
func (w *Wallet) AwaitIntents() error {
	ended := make(chan error, 1)
	w.client.Await(w.client.ListIntentVersions(), time.Minute, func(_ []client.TransferResult, err error) { ended <- err })
	return w.syncAfter(<-ended)
}
