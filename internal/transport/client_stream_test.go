package transport

import (
	"encoding/binary"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"
)

// startCorruptingProxy forwards TCP to address. It adds 128 KiB to the length of the second request, or else of the second reply.
func startCorruptingProxy(t *testing.T, address string, corruptsRequest bool) (proxyAddress string, connectionCount *atomic.Int32) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	forward := func(destination, source net.Conn, isCorrupting bool) {
		for index := 0; ; index++ {
			var size uint32
			if binary.Read(source, binary.LittleEndian, &size) != nil {
				break
			}
			statedSize := size
			if isCorrupting && index == 1 {
				statedSize += 128 << 10
			}
			_ = binary.Write(destination, binary.LittleEndian, statedSize)
			_, _ = io.CopyN(destination, source, int64(size))
		}
		_ = destination.Close()
	}
	connectionCount = new(atomic.Int32)
	go func() {
		for {
			wallet, err := listener.Accept()
			if err != nil {
				return
			}
			if server, err := net.Dial("tcp", address); err == nil {
				isFirst := connectionCount.Add(1) == 1
				go forward(server, wallet, isFirst && corruptsRequest)
				go forward(wallet, server, isFirst && !corruptsRequest)
			}
		}
	}()
	return listener.Addr().String(), connectionCount
}

// Each later packet adds bytes to the incomplete one, which looks like a slow transfer.
func TestConnectionWithACorruptLengthPrefixIsReplaced(t *testing.T) {
	t.Parallel()
	for name, corruptsRequest := range map[string]bool{"request": true, "reply": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			address, connectionCount := startCorruptingProxy(t, startEchoListener(t, ListenerOptions{}).GetAddress(), corruptsRequest)
			client, replies := startClient(t, address, ClientOptions{IsStreamOnly: true})
			client.Send(0, buildPacket(1, 10), true)
			receiveValue(t, replies)
			for deadline := time.Now().Add(time.Minute); len(replies) == 0 && time.Now().Before(deadline); time.Sleep(receiptInterval) {
				client.Send(0, buildPacket(2, 10), true)
			}
			if len(replies) == 0 || connectionCount.Load() != 2 {
				t.Errorf("%d replies over %d connections, expected some over the second", len(replies), connectionCount.Load())
			}
		})
	}
}
