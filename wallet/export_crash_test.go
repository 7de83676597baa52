package wallet

import (
	"context"
	"path/filepath"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/client/operation"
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
