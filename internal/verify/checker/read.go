package checker

import (
	"bufio"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"strings"
)

// batchBytes is the amount of text that one goroutine parses at a time.
const batchBytes = 256 << 10

// batch holds consecutive events, and the error that follows them, if any.
type batch struct {
	events []*Event
	err    error
}

// CheckRecord applies the rules to the record at path. If the record is unreadable or
// lacks a complete final audit, it returns an error and the findings up to that point.
func CheckRecord(path string) (Findings, error) {
	c, now := New(nil), Microseconds(0)
	err := readRecord(path, func(e *Event) error {
		now = e.Time
		return c.Apply(e)
	})
	if err == nil {
		if c.endPhase(now); c.hasUnauditedLoad {
			err = fmt.Errorf("the record ends in phase %q, expected a final audit after the load", c.phase)
		}
	}
	findings := c.TakeFindings()
	if err == nil && findings.IsAuditPartial() {
		err = errors.New("the final audit lacks a lost server")
	}
	return findings, err
}

// readRecord calls apply with each event of the file at path, in order, until
// the first error. It parses on all cores and holds a few batches in memory.
func readRecord(path string, apply func(*Event) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	decompressor, err := gzip.NewReader(bufio.NewReaderSize(file, batchBytes))
	if err != nil {
		return err
	}
	batches, stop := make(chan chan batch, runtime.GOMAXPROCS(0)), make(chan struct{})
	defer close(stop)
	go splitBatches(bufio.NewReaderSize(decompressor, batchBytes), batches, stop)
	for future := range batches {
		parsed := <-future
		for _, e := range parsed.events {
			if err := apply(e); err != nil {
				return fmt.Errorf("%s event at t=%d: %w", e.Type, e.Time, err)
			}
		}
		if parsed.err != nil {
			return parsed.err
		}
	}
	return nil
}

// splitBatches starts a parser for each batch of lines and sends its future result to batches.
func splitBatches(reader *bufio.Reader, batches chan<- chan batch, stop <-chan struct{}) {
	defer close(batches)
	for firstLineNumber := 1; ; {
		lines, readErr := readLines(reader)
		future := make(chan batch, 1)
		select {
		case batches <- future:
		case <-stop:
			return
		}
		go func(lineNumber int) { future <- parseBatch(lines, lineNumber, readErr) }(firstLineNumber)
		if readErr != nil {
			return
		}
		firstLineNumber += strings.Count(lines, "\n")
	}
}

// readLines returns about batchBytes of whole lines. The last line of a file needs no line feed.
func readLines(reader *bufio.Reader) (string, error) {
	var text strings.Builder
	text.Grow(batchBytes + batchBytes/2)
	_, err := io.CopyN(&text, reader, batchBytes)
	if err == nil {
		var rest string
		rest, err = reader.ReadString('\n')
		text.WriteString(rest)
	}
	if err != nil && !errors.Is(err, io.EOF) {
		return text.String()[:strings.LastIndexByte(text.String(), '\n')+1], err
	}
	return text.String(), err
}

// isIgnoredRequest reports whether line is a request other than a fix. Those are
// half of a record, and each reply repeats its request.
func isIgnoredRequest(line string) bool {
	return strings.Contains(line, `"type":"request"`) && !strings.Contains(line, `fix"`)
}

func parseBatch(lines string, firstLineNumber int, readErr error) (parsed batch) {
	lineNumber := firstLineNumber - 1
	for line := range strings.Lines(lines) {
		lineNumber++
		if isIgnoredRequest(line) {
			continue
		}
		e, decoder := new(Event), json.NewDecoder(strings.NewReader(line))
		decoder.DisallowUnknownFields()
		err := decoder.Decode(e)
		if err == nil && strings.TrimSpace(line[decoder.InputOffset():]) != "" {
			err = errors.New("unexpected text after the JSON object")
		}
		if err != nil {
			parsed.err = fmt.Errorf("line %d: %w", lineNumber, err)
			return parsed
		}
		parsed.events = append(parsed.events, e)
	}
	if readErr != nil && !errors.Is(readErr, io.EOF) {
		parsed.err = fmt.Errorf("line %d: %w", lineNumber+1, readErr)
	}
	return parsed
}
