package walletstore

import (
	"io"
	"runtime"
	"testing"
)

func TestEncryptedBackupFreesTheMemoryOfItsKey(t *testing.T) {
	const scryptSize = 128 << 20
	var before, after runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&before)
	if err := new(Backup).Write(io.Discard, "passphrase"); err != nil {
		t.Fatal(err)
	}
	if runtime.ReadMemStats(&after); after.TotalAlloc < before.TotalAlloc+scryptSize || after.HeapAlloc > before.HeapAlloc+scryptSize/2 {
		t.Errorf("the backup allocated %d bytes, and the heap went from %d to %d; expected over %d, and all freed",
			after.TotalAlloc-before.TotalAlloc, before.HeapAlloc, after.HeapAlloc, scryptSize)
	}
}
