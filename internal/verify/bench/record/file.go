package record

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"

	"example.com/lodestone/internal/verify/checker"
)

// file holds a shard's record as compressed JSON lines. A nil file writes nothing.
type file struct {
	output *os.File

	mutex      sync.Mutex
	compressor *gzip.Writer
}

func createFile(directory string, shardIndex int) (*file, error) {
	if err := os.MkdirAll(directory, 0o750); err != nil {
		return nil, err
	}
	output, err := os.Create(filepath.Join(directory, fmt.Sprintf("wallets-%d.jsonl.gz", shardIndex)))
	if err != nil {
		return nil, err
	}
	compressor, err := gzip.NewWriterLevel(output, gzip.BestSpeed)
	return &file{output: output, compressor: compressor}, err
}

func (f *file) write(e *checker.Event) error {
	if f == nil {
		return nil
	}
	line, err := json.Marshal(e)
	if err != nil {
		return err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	_, err = f.compressor.Write(append(line, '\n'))
	return err
}

// flush ends a gzip member.
func (f *file) flush(isFinal bool) error {
	if f == nil {
		return nil
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	var next io.Writer = f.output
	if isFinal {
		next = io.Discard
	}
	defer f.compressor.Reset(next)
	return errors.Join(f.compressor.Close(), f.output.Sync())
}
