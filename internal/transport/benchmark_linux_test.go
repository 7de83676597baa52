package transport

import (
	"crypto/sha256"
	"fmt"
	"net/netip"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/wire"
)

func readCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkDatagramEcho keeps 1,024 requests of 100 bytes in flight to one
// Listener, whose handler hashes workSize bytes for each. Its CPU time covers both ends.
func BenchmarkDatagramEcho(b *testing.B) {
	for _, test := range []struct {
		readerCount, workSize int
		mergePackets          bool
	}{{1, 0, false}, {4, 0, false}, {1, 16 << 10, false}, {2, 16 << 10, false}, {4, 16 << 10, false}, {4, 0, true}} {
		b.Run(fmt.Sprintf("readers=%d/work=%d/merge=%t", test.readerCount, test.workSize, test.mergePackets), func(b *testing.B) {
			work := make([]byte, test.workSize)
			listener := startListener(b, "127.0.0.1:0", ListenerOptions{ReaderCount: test.readerCount}, func(listener *Listener, packets []wire.Packet) {
				for range packets {
					sha256.Sum256(work)
				}
				listener.SendPackets(packets)
			})
			window := make(chan struct{}, 1024)
			client, err := NewClient([]string{listener.GetAddress()}, ClientOptions{SocketCount: 2, MergePackets: test.mergePackets}, func(wire.Envelope) { <-window })
			if err != nil {
				b.Fatal(err)
			}
			defer client.Close()
			packets, start := [][]byte{buildPacket(0, 100), buildPacket(1, 100)}, readCPUTime()
			b.ReportAllocs()
			for index := 0; b.Loop(); index++ {
				window <- struct{}{}
				client.Send(0, packets[index%2], false)
			}
			stats := listener.GetStats()
			b.ReportMetric(float64(readCPUTime()-start)/float64(b.N), "cpu-ns/op")
			b.ReportMetric(float64(stats.DatagramsReceived)/float64(stats.DatagramBatches), "datagrams/batch")
		})
	}
}

// BenchmarkDatagramSend sends batches of 150-byte replies from a Listener to
// a socket that nobody reads, so that the CPU time is the sender's alone.
func BenchmarkDatagramSend(b *testing.B) {
	for _, packetCount := range []int{1, 16} {
		b.Run(fmt.Sprint("batch=", packetCount), func(b *testing.B) {
			sink, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_DGRAM, 0)
			if err != nil || syscall.Bind(sink, &syscall.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}}) != nil {
				b.Fatalf("open the sink: %v", err)
			}
			defer syscall.Close(sink)
			bound, _ := syscall.Getsockname(sink)
			address, _ := bound.(*syscall.SockaddrInet4)
			endpoint := wire.Endpoint{Address: netip.AddrPortFrom(netip.AddrFrom4(address.Addr), uint16(address.Port))}
			packets := slices.Repeat([]wire.Packet{{Endpoint: endpoint, Data: make([]byte, 150)}}, packetCount)
			listener, start := startEchoListener(b, ListenerOptions{}), readCPUTime()
			for b.Loop() {
				listener.SendPackets(packets)
			}
			b.ReportMetric(float64(readCPUTime()-start)/float64(b.N*packetCount), "cpu-ns/datagram")
		})
	}
}

// BenchmarkPeerThroughput keeps 8 messages in flight on one link. Its CPU time covers both ends.
func BenchmarkPeerThroughput(b *testing.B) {
	for _, size := range []int{4 << 10, 32 << 10, 300 << 10} {
		b.Run(fmt.Sprint("size=", size), func(b *testing.B) {
			window, peers := make(chan struct{}, 8), listenTestPeers(b, 2, PeerConfig{})
			for _, peer := range peers {
				peer.Start(func(_ coin.ServerIndex, messages [][]byte) {
					for range messages {
						<-window
					}
				})
			}
			waitForLinks(b, peers)
			time.Sleep(minSettleTime)
			message, start := make([]byte, size), readCPUTime()
			b.ReportAllocs()
			for b.Loop() {
				window <- struct{}{}
				peers[0].Send(1, wire.ClassControl, message, true)
			}
			b.ReportMetric(float64(readCPUTime()-start)/float64(b.N*size>>10), "cpu-ns/KiB")
		})
	}
}

// BenchmarkPeerLinger sends 100-byte messages from one server to 24 others at
// 48,000 a second in all. One operation is one message to each peer.
func BenchmarkPeerLinger(b *testing.B) {
	for _, linger := range []time.Duration{0, time.Millisecond, DefaultLinger, 16 * time.Millisecond} {
		b.Run(fmt.Sprintf("linger=%v", linger), func(b *testing.B) {
			var receivedCount atomic.Int64
			peers := listenTestPeers(b, coin.MaxServers, PeerConfig{Linger: linger})
			for _, peer := range peers {
				peer.Start(func(_ coin.ServerIndex, messages [][]byte) { receivedCount.Add(int64(len(messages))) })
			}
			waitForLinks(b, peers)
			time.Sleep(minSettleTime)
			message, start, startCPUTime := make([]byte, 100), time.Now(), readCPUTime()
			for offset := time.Duration(0); b.Loop(); offset += 500 * time.Microsecond {
				time.Sleep(time.Until(start.Add(offset)))
				for peer := range coin.ServerIndex(coin.MaxServers - 1) {
					peers[0].Send(peer+1, wire.ClassControl, message, linger == 0)
				}
			}
			messageCount := int64(b.N) * (coin.MaxServers - 1)
			waitUntil(b, "every message arrives", func() bool { return receivedCount.Load() == messageCount })
			b.ReportMetric(float64(readCPUTime()-startCPUTime)/float64(messageCount), "cpu-ns/message")
			b.ReportMetric(float64(messageCount)/float64(peers[0].GetStats().StreamWrites), "messages/write")
		})
	}
}

// BenchmarkPeerRestart measures the time from a server's start until it has all 24 links.
func BenchmarkPeerRestart(b *testing.B) {
	peers := startTestPeers(b, coin.MaxServers, PeerConfig{})
	restarted := peers[12]
	for b.Loop() {
		b.StopTimer()
		_ = restarted.Close()
		time.Sleep(100 * time.Millisecond)
		config := restarted.config
		config.Addresses = slices.Clone(config.Addresses)
		b.StartTimer()
		restarted = listenTestPeer(b, config)
		restarted.start()
		waitUntil(b, "every link is connected", func() bool { return restarted.GetConnectedPeers().Len() == coin.MaxServers-1 })
	}
}
