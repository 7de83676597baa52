//go:build !linux

package daemon

import (
	"crypto/rand"
	"os"
	"time"
)

// Other systems run servers for development only: their clock may stop during
// suspend, and every start is a recovery, since no boot ID repeats.

var processStart = time.Now()

func readBootClock() time.Duration { return time.Since(processStart) }

func readBootID() (string, error) { return rand.Text(), nil }

func getVolatileDirectory() string { return os.TempDir() }

// checkPrivateDirectory accepts any directory: macOS and Windows give each user a private os.TempDir.
func checkPrivateDirectory(string) error { return nil }

func readResourceUsage() (cpuSeconds float64, peakRSSBytes int64) { return 0, 0 }

func readProcessNamespace() string { return "" }

func readDirectoryID(string) (string, error) { return "", nil }

// ReadCreationID returns "", because only Linux servers recognize a copy of a directory.
func ReadCreationID(string) string { return "" }

func adviseHugePages(int) {}
