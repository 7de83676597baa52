package transport

import (
	"bytes"
	"errors"
	"io"
	"net"
	"os"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"example.com/lodestone/internal/wire"
)

// startReplyListener returns a Listener that echoes, and the endpoint of each packet that it receives.
func startReplyListener(t *testing.T) (*Listener, <-chan wire.Endpoint) {
	endpoints := make(chan wire.Endpoint, 4096)
	return startListener(t, "127.0.0.1:0", ListenerOptions{}, func(listener *Listener, packets []wire.Packet) {
		for _, packet := range packets {
			endpoints <- packet.Endpoint
		}
		listener.SendPackets(packets)
	}), endpoints
}

func sendLargestReplies(listener *Listener, endpoint wire.Endpoint, replyCount int) {
	reply := []wire.Packet{{Endpoint: endpoint, Data: make([]byte, wire.MaxPacketSize)}}
	for range replyCount {
		listener.SendPackets(reply)
	}
}

func TestFullTableEvictsTheLongestIdleStream(t *testing.T) {
	listener := startEchoListener(t, ListenerOptions{MaxStreams: 3})
	active := dialTestStream(t, listener.GetAddress())
	for range 10 {
		requireEcho(t, dialTestStream(t, listener.GetAddress()))
		requireEcho(t, active)
	}
	if count, evicted := listener.GetStreamCount(), listener.GetStats().EvictedStreams; count != 3 || evicted != 8 {
		t.Errorf("%d streams and %d evictions, expected 3 and 8", count, evicted)
	}
}

func TestIdleStreamsAreCheap(t *testing.T) {
	const streamCount, maxBytesPerStream = 400, 16 << 10
	measureMemory := func() int {
		var stats runtime.MemStats
		for range 3 { // This empties the pools and shrinks the stacks.
			runtime.GC()
		}
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc + stats.StackInuse)
	}
	listener := startEchoListener(t, ListenerOptions{})
	request := appendMessage(nil, buildPacket(1, 100<<10))
	reply := make([]byte, len(request)+len(appendMessage(nil, buildReceipt(1))))
	before := measureMemory()
	for range streamCount {
		connection := dialTestStream(t, listener.GetAddress())
		_, _ = connection.Write(request)
		if _, err := io.ReadFull(connection, reply); err != nil {
			t.Fatal(err)
		}
	}
	waitUntil(t, "no stream holds a buffer", func() bool { return listener.streams.heldBytes.Load() == 0 })
	actual := (measureMemory() - before) / streamCount
	t.Logf("%d bytes for both ends of an idle stream", actual)
	if actual > maxBytesPerStream {
		t.Errorf("%d bytes for each idle stream, expected at most %d", actual, maxBytesPerStream)
	}
}

func TestListenerClosesStreamWithOversizedPacket(t *testing.T) {
	connection := dialTestStream(t, startEchoListener(t, ListenerOptions{}).GetAddress())
	_, _ = connection.Write(appendMessage(nil, make([]byte, wire.MaxPacketSize+1))[:prefixSize])
	if _, err := connection.Read(make([]byte, 1)); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("read error %v, expected a closed connection", err)
	}
}

func TestListenerBoundsRepliesToUnreadStream(t *testing.T) {
	listener, endpoints := startReplyListener(t)
	connection := dialTestStream(t, listener.GetAddress())
	requireEcho(t, connection)
	sendLargestReplies(listener, receiveValue(t, endpoints), 100)
	if dropped, held := listener.GetStats().Dropped, listener.streams.heldBytes.Load(); dropped == 0 || held > 4<<20 {
		t.Errorf("%d packets dropped and %d bytes held, expected drops and at most 4 MiB", dropped, held)
	}
	_ = connection.Close()
	waitUntil(t, "the queue is released", func() bool { return listener.streams.heldBytes.Load() == 0 })
}

func TestListenerStopsReadingUnreadStream(t *testing.T) {
	const requestCount = 1000
	var handledCount atomic.Int64
	listener := startListener(t, "127.0.0.1:0", ListenerOptions{}, func(listener *Listener, packets []wire.Packet) {
		handledCount.Add(int64(len(packets)))
		listener.SendPackets(packets)
	})
	connection := dialTestStream(t, listener.GetAddress())
	requests := bytes.Repeat(appendMessage(nil, buildPacket(1, 32<<10)), requestCount)
	_ = connection.SetWriteDeadline(time.Now().Add(time.Second))
	writtenSize, err := connection.Write(requests)
	if !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("%d requests handled with write error %v, expected a blocked write", handledCount.Load(), err)
	}
	_ = connection.SetWriteDeadline(time.Time{})
	go func() { _, _ = io.Copy(io.Discard, connection) }()
	_, _ = connection.Write(requests[writtenSize:])
	waitUntil(t, "every request is handled", func() bool { return handledCount.Load() == requestCount })
	if dropped := listener.GetStats().Dropped; dropped != 0 {
		t.Errorf("%d replies dropped, expected none", dropped)
	}
}

func TestUnreadStreamsDoNotCostOthersTheirReplies(t *testing.T) {
	listener, endpoints := startReplyListener(t)
	client, replies := startClient(t, listener.GetAddress(), ClientOptions{})
	for range 60 {
		requireEcho(t, dialTestStream(t, listener.GetAddress()))
		sendLargestReplies(listener, receiveValue(t, endpoints), 24)
		if held := listener.streams.heldBytes.Load(); held > 129<<20 {
			t.Fatalf("%d bytes held, expected at most 128 MiB and one packet", held)
		}
		client.Send(0, buildPacket(1, 200<<10), true)
		receiveValue(t, replies)
		receiveValue(t, endpoints)
	}
	if listener.GetStats().EvictedStreams == 0 {
		t.Error("no stream was evicted, so the memory limit was not reached")
	}
}

func TestSendersWaitWhileMemoryIsReclaimed(t *testing.T) {
	var table streamTable
	table.heldBytes.Store(totalStreamMemoryLimit + 1)
	table.mutex.Lock() // This blocks the first caller before it evicts.
	defer table.mutex.Unlock()
	returned := make(chan struct{}, 2)
	for range cap(returned) {
		go func() {
			table.reclaimMemory()
			returned <- struct{}{}
		}()
	}
	select {
	case <-returned:
		t.Error("reclaimMemory returned above the limit while another call was in progress")
	case <-time.After(100 * time.Millisecond):
	}
}

func TestBusyStreamsShareABoundedNumberOfHandlers(t *testing.T) {
	const requestCount = 20
	maxCallCount := int64(max(runtime.GOMAXPROCS(0), 2))
	var callCount, handledCount atomic.Int64
	listener := startListener(t, "127.0.0.1:0", ListenerOptions{}, func(_ *Listener, packets []wire.Packet) {
		if actual := callCount.Add(1); actual > maxCallCount || len(packets) > 4 {
			t.Errorf("%d calls at once, one with %d packets, expected at most %d and 4", actual, len(packets), maxCallCount)
		}
		time.Sleep(10 * time.Millisecond)
		callCount.Add(-1)
		handledCount.Add(int64(len(packets)))
	})
	for range 3 * maxCallCount {
		_, _ = dialTestStream(t, listener.GetAddress()).Write(bytes.Repeat(appendMessage(nil, make([]byte, 2<<10)), requestCount))
	}
	waitUntil(t, "every request is handled", func() bool { return handledCount.Load() == 3*maxCallCount*requestCount })
}

func TestIncompleteRequestsAreEvicted(t *testing.T) {
	listener := startEchoListener(t, ListenerOptions{})
	idle := dialTestStream(t, listener.GetAddress())
	incomplete := appendMessage(nil, make([]byte, wire.MaxPacketSize))[:80<<10]
	for range 600 {
		_, _ = dialTestStream(t, listener.GetAddress()).Write(incomplete)
	}
	waitUntil(t, "streams are evicted down to 128 MiB", func() bool {
		return listener.GetStats().EvictedStreams > 0 && listener.streams.heldBytes.Load() <= 128<<20
	})
	requireEcho(t, idle)
}

func TestSlowPacketGetsReceipts(t *testing.T) {
	connection := dialTestStream(t, startListener(t, "127.0.0.1:0", ListenerOptions{}, func(*Listener, []wire.Packet) {}).GetAddress())
	counts := make(chan uint64, 4096)
	go func() {
		_ = new(counters).readMessages(connection, idleReadSize, wire.MaxPacketSize, func(messages [][]byte, _ int) {
			for _, message := range messages {
				if count, ok := parseReceipt(message); ok {
					counts <- count
				}
			}
		})
	}()
	request := appendMessage(nil, buildPacket(1, 100<<10))
	waitUntil(t, "a receipt shows progress", func() bool {
		_, _ = connection.Write(request[:1])
		request = request[1:]
		return len(counts) > 0
	})
	if count := <-counts; count != 0 {
		t.Fatalf("a receipt for %d packets before the first is complete", count)
	}
	_, _ = connection.Write(request)
	waitUntil(t, "a receipt counts the packet", func() bool { return receiveValue(t, counts) == 1 })
}

func TestPingIsAnsweredWithoutTheHandler(t *testing.T) {
	connection, err := net.Dial("udp", startEchoListener(t, ListenerOptions{}).GetAddress())
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	_ = connection.SetDeadline(time.Now().Add(testTimeout))
	_, _ = connection.Write(buildPing(100))
	reply := make([]byte, 200)
	if size, err := connection.Read(reply); err != nil || !bytes.Equal(reply[:size], pongPacket) {
		t.Errorf("reply %x with error %v, expected a pong", reply[:size], err)
	}
}
