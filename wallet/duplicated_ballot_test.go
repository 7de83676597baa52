package wallet_test

import (
	"context"
	"io"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/walletstore"
	"example.com/lodestone/wallet"
)

// listenOnBothProtocols returns TCP and UDP sockets with one loopback address.
func listenOnBothProtocols(t *testing.T) (net.Listener, net.PacketConn) {
	for {
		listener := must(net.Listen("tcp", "127.0.0.1:0"))
		socket, err := net.ListenPacket("udp", listener.Addr().String())
		t.Cleanup(func() { _ = listener.Close() })
		if err == nil {
			t.Cleanup(func() { _ = socket.Close() })
			return listener, socket
		}
	}
}

// startStatelessFirewall returns the address of a proxy for serverAddress that drops every UDP reply.
// It counts the datagrams that it forwards, and delays each TCP connection like a handshake.
func startStatelessFirewall(t *testing.T, serverAddress string, datagramCount *atomic.Int32) string {
	listener, socket := listenOnBothProtocols(t)
	upstream := must(net.Dial("udp", serverAddress))
	t.Cleanup(func() { _ = upstream.Close() })
	go func() {
		buffer := make([]byte, 1<<16)
		for size, _, err := socket.ReadFrom(buffer); err == nil; size, _, err = socket.ReadFrom(buffer) {
			datagramCount.Add(1)
			_, _ = upstream.Write(buffer[:size])
		}
	}()
	go func() {
		for accepted, err := listener.Accept(); err == nil; accepted, err = listener.Accept() {
			go forwardStream(accepted, serverAddress)
		}
	}()
	return listener.Addr().String()
}

func forwardStream(accepted net.Conn, serverAddress string) {
	const handshakeDuration = 80 * time.Millisecond
	defer accepted.Close()
	time.Sleep(handshakeDuration)
	dialed, err := net.Dial("tcp", serverAddress)
	if err != nil {
		return
	}
	defer dialed.Close()
	go func() { _, _ = io.Copy(accepted, dialed) }()
	_, _ = io.Copy(dialed, accepted)
}

// reopenBehindFirewall reopens w so that its transport sends the next ballots on both UDP and TCP.
// It returns the number of datagrams that have reached the servers.
func (w *testWallet) reopenBehindFirewall(t *testing.T) *atomic.Int32 {
	var datagramCount atomic.Int32
	path := filepath.Join(w.directory, walletstore.FleetFileName)
	description := must(fleet.Load(path))
	for index, server := range description.Servers {
		description.Servers[index].Address = startStatelessFirewall(t, server.Address, &datagramCount)
	}
	requireError(t, os.WriteFile(path, description.Encode(), 0o600), nil)
	w.reopen(t)

	// The transport tries TCP for a server that has been silent for 150 ms.
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	_, _ = w.Check(ctx, wallet.CheckRequest{})
	time.Sleep(110 * time.Millisecond)
	return &datagramCount
}

// The datagrams create the record, so the replies over TCP say that the servers already had it.
func TestBallotsThatTheTransportDuplicatesWithholdNoChange(t *testing.T) {
	payer, payee := createDollarWallet(t, 20), createDollarWallet(t, 5)
	request := wallet.ReceiveRequest{Payment: sendAmount(t, payer, 20), Amount: 15, IdempotencyKey: "order"}
	datagramCount := payee.reopenBehindFirewall(t)
	result := must(payee.Receive(t.Context(), request))
	if result.IsWithheld || result.IsRepeat || result.Change == nil || datagramCount.Load() == 0 {
		t.Fatalf("result is %+v after %d datagrams, expected a new receive with change", result, datagramCount.Load())
	}
	change := must(payer.Receive(t.Context(), wallet.ReceiveRequest{Payment: result.Change.Payment}))
	requireEqual(t, "received change", change.Saved, 5)
}

// The payment has three coins, so that the two copies draw equal salts with a probability below 2^-35.
func TestCopyWhoseTransportDuplicatesBallotsPaysNoSecondChange(t *testing.T) {
	payer, original := createDollarWallet(t, 20, 20, 20), createDollarWallet(t, 5)
	request := wallet.ReceiveRequest{Payment: sendAmount(t, payer, 60), Amount: 55, IdempotencyKey: "order"}
	snapshot := original.copyDirectory(t)
	requireEqual(t, "change of the original", must(original.Receive(t.Context(), request)).Change.Amount, 5)
	requireEqual(t, "whether the snapshot has a gap", snapshot.Gap().IsOpen, false)

	datagramCount := snapshot.reopenBehindFirewall(t)
	result := must(snapshot.Receive(t.Context(), request))
	if !result.IsWithheld || !result.IsRepeat || result.Change != nil || datagramCount.Load() == 0 {
		t.Fatalf("result is %+v after %d datagrams, expected a repeat without change", result, datagramCount.Load())
	}
	requireEqual(t, "saved amount", result.Saved, 60)
	requireEqual(t, "whether the snapshot has a gap", snapshot.Gap().IsOpen, true)
}
