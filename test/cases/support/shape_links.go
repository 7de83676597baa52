//go:build ignore

// This program forwards IPv4 packets between the TUN devices "main" and "remote". The file os.Args[1] has lines of
// "HOST DELAY_MS LOSS_PERCENT RATE_KBIT". HOST is the last address byte of a peer on the main side, or 0 for the shared link. A rate of 0 is unlimited.
package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"
)

type packet struct {
	data  []byte
	dueAt time.Time
}

var settings atomic.Pointer[[256][3]int]

func openDevice(name string) int {
	descriptor, err := syscall.Open("/dev/net/tun", syscall.O_RDWR, 0)
	if err != nil {
		panic(err)
	}
	request := [40]byte{16: syscall.IFF_TUN, 17: syscall.IFF_NO_PI >> 8}
	copy(request[:], name)
	if _, _, errno := syscall.Syscall(syscall.SYS_IOCTL, uintptr(descriptor), syscall.TUNSETIFF, uintptr(unsafe.Pointer(&request))); errno != 0 {
		panic(errno)
	}
	return descriptor
}

func forwardPackets(source, destination, hostOffset int) {
	var queues [256]chan packet
	var idleAt [256]time.Time
	for buffer := make([]byte, 1<<16); ; {
		size, _ := syscall.Read(source, buffer)
		if size < 20 || buffer[0]>>4 != 4 {
			continue
		}
		host, values, dueAt, isDropped := int(buffer[hostOffset]), settings.Load(), time.Now(), false
		var delay time.Duration
		for _, link := range []int{0, host} {
			delay += time.Duration(values[link][0]) * time.Millisecond
			if isDropped = isDropped || rand.IntN(100) < values[link][1] || idleAt[link].Sub(dueAt) > 100*time.Millisecond; isDropped || values[link][2] == 0 {
				continue
			}
			if idleAt[link].After(dueAt) {
				dueAt = idleAt[link]
			}
			dueAt = dueAt.Add(time.Duration(size) * 8 * time.Millisecond / time.Duration(values[link][2]))
			idleAt[link] = dueAt
		}
		if isDropped {
			continue
		}
		if queues[host] == nil {
			queues[host] = make(chan packet, 1<<16)
			go func(queue chan packet) {
				for next := range queue {
					time.Sleep(time.Until(next.dueAt))
					_, _ = syscall.Write(destination, next.data)
				}
			}(queues[host])
		}
		queues[host] <- packet{append([]byte(nil), buffer[:size]...), dueAt.Add(delay)}
	}
}

func main() {
	settings.Store(new([256][3]int))
	mainDevice, remoteDevice := openDevice("main"), openDevice("remote")
	go forwardPackets(mainDevice, remoteDevice, 15)
	go forwardPackets(remoteDevice, mainDevice, 19)
	for range time.Tick(20 * time.Millisecond) {
		text, _ := os.ReadFile(os.Args[1])
		values := new([256][3]int)
		for _, line := range strings.Split(string(text), "\n") {
			var host, delay, loss, rate int
			if count, _ := fmt.Sscan(line, &host, &delay, &loss, &rate); count == 4 {
				values[host] = [3]int{delay, loss, rate}
			}
		}
		if len(text) > 0 {
			settings.Store(values)
		}
	}
}
