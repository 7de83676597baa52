package daemon

import (
	"bytes"
	"context"
	"encoding/binary"
	"hash/crc32"
	"path/filepath"
	"time"

	"example.com/lodestone/internal/vfs"
)

// An idle server commits nothing, so its log shows neither a stalled disk nor the logical time.
// It writes that time to diskProbeName in the data directory every diskProbeInterval.
const (
	diskProbeName = "disk-probe"
	// A restart of all servers loses up to twice diskProbeInterval, which the 10 s margin of an event's horizon_time covers.
	diskProbeInterval = 4 * time.Second
	diskProbeVersion  = 1
	diskProbeSize     = 1 + 8 + 8 + crc32.Size
)

func encodeDiskProbe(logPosition uint64, logicalTime time.Duration) []byte {
	content := binary.LittleEndian.AppendUint64([]byte{diskProbeVersion}, uint64(logicalTime))
	content = binary.LittleEndian.AppendUint64(content, logPosition)
	return binary.LittleEndian.AppendUint32(content, crc32.ChecksumIEEE(content))
}

// decodeDiskProbe returns the logical time of content, or 0 if that is damaged or was written at another logPosition.
func decodeDiskProbe(content []byte, logPosition uint64) time.Duration {
	if len(content) != diskProbeSize {
		return 0
	}
	logicalTime := time.Duration(binary.LittleEndian.Uint64(content[1:]))
	if !bytes.Equal(content, encodeDiskProbe(logPosition, logicalTime)) {
		return 0
	}
	return logicalTime
}

// readProbedTime returns the logical time of the last probe, if the log still ends at logPosition, and otherwise 0.
func (p *process) readProbedTime(logPosition uint64) time.Duration {
	content, _ := vfs.ReadFile(p.FS, filepath.Join(p.DataDirectory, diskProbeName)) // Without it, the log's stamp applies.
	return decodeDiskProbe(content, logPosition)
}

// runDiskProbes times a durable write to the data directory until ctx ends, unless the server has written its log meanwhile.
func (p *process) runDiskProbes(ctx context.Context, running *runningNode) {
	// The commits report a disk that fails, so only the duration of a probe matters.
	file, err := p.FS.Create(filepath.Join(p.DataDirectory, diskProbeName))
	if err != nil {
		return
	}
	defer file.Close()
	_ = p.FS.SyncDirectory(p.DataDirectory)
	ticks := time.Tick(diskProbeInterval)
	for position, isActive := running.store.Position(), true; isActive; isActive = waitForValue(ctx, ticks) {
		logicalTime := running.node.GetLogicalTime()
		if current := running.store.Position(); current != position {
			position = current
			continue
		}
		p.health.probeStartedAt.Store(int64(readBootClock()))
		_, _ = file.WriteAt(encodeDiskProbe(position, logicalTime), 0)
		_ = file.Sync()
		p.health.probeStartedAt.Store(0)
	}
}
