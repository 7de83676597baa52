package daemon_test

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"example.com/lodestone/internal/daemon"
	"example.com/lodestone/internal/monitor"
	"example.com/lodestone/internal/server"
)

// Without peers, the server logs no stamp, and no other clock can advance its own.
func TestRestartOfAnIdleServerKeepsLogicalTime(t *testing.T) {
	const idleTime = 5 * time.Second
	options := createFleet(t)[0]
	var timeAtStart atomic.Int64
	options.WrapHandler = func(handler daemon.Handler) daemon.Handler {
		timeAtStart.Store(int64(handler.(*server.Node).GetLogicalTime()))
		return handler
	}
	stop := startServer(t, options)
	for deadline := time.Now().Add(testTimeout); ; time.Sleep(100 * time.Millisecond) {
		content, _ := os.ReadFile(filepath.Join(options.DataDirectory, "disk-probe"))
		if len(content) > 8 && time.Duration(binary.LittleEndian.Uint64(content[1:])) >= idleTime {
			break
		}
		if time.Now().After(deadline) {
			t.Fatalf("the disk probe is %x, expected a logical time of at least %v", content, idleTime)
		}
	}
	requireNoError(t, stop())
	startServer(t, options)
	waitForState(t, options, monitor.StateIncarnation)
	if actual := time.Duration(timeAtStart.Load()); actual < idleTime {
		t.Errorf("the restarted clock reads %v, expected at least %v", actual, idleTime)
	}
}
