package walletstore

import (
	"io"
	"runtime"
	"sync"

	"filippo.io/age"
)

// scryptMutex admits one derivation of a backup's key at a time.
var scryptMutex sync.Mutex

// startEncryption is age.Encrypt for an output that does not block on the header. The process holds the memory of
// one derivation at most: the collector would free it only after the next had allocated its own.
func startEncryption(output io.Writer, recipient *age.ScryptRecipient) (io.WriteCloser, error) {
	scryptMutex.Lock()
	defer scryptMutex.Unlock()
	runtime.GC() // Opening the wallet may have left a derivation's memory.
	defer runtime.GC()
	return age.Encrypt(output, recipient)
}
