package store

import (
	"errors"
	"fmt"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/wal"
)

// Build writes a store without metadata in which each coin id below coinCount has
// the state fill(id). options.DataDirectory must be missing or empty. fill is
// called once per coin, from options.Parallelism goroutines.
func Build(options Options, coinCount int, fill func(id coin.ID) replica.State) error {
	return BuildMany([]Options{options}, coinCount, func(id coin.ID, states []replica.State) { states[0] = fill(id) })
}

// BuildMany is [Build] for several stores in one pass: fill sets states[i], which
// is zero on entry, for the store of options[i]. It uses options[0].Parallelism
// goroutines, and 2.4 MB of memory per store on each.
func BuildMany(options []Options, coinCount int, fill func(id coin.ID, states []replica.State)) (err error) {
	if len(options) == 0 || coinCount < 0 || int64(coinCount) > maxSegmentCount*segmentSize {
		return fmt.Errorf("build %d stores of %d coins: expected at least 1 store and 0 to 2^32 coins", len(options), coinCount)
	}
	segmentCount := (coinCount + segmentSize - 1) / segmentSize
	manifests := make([]manifest, len(options))
	for index := range options {
		target := &options[index]
		lock, lockErr := lockDirectory(target.FS, target.DataDirectory)
		if lockErr != nil {
			return fmt.Errorf("build store: %w", lockErr)
		}
		defer func() { err = errors.Join(err, lock.Close()) }()
		if err := checkEmpty(target.FS, target.DataDirectory); err != nil {
			return fmt.Errorf("build store: %w", err)
		}
		manifests[index] = manifest{
			fleet: target.Fleet, server: target.Server, start: computeInitialMark(target),
			firstLogSequence: 1, segments: make([]segmentReference, segmentCount),
		}
	}
	builders := make([]segmentBuilder, max(options[0].Parallelism, 1))
	err = runParallel(len(builders), segmentCount, func(worker, index int) error {
		builders[worker].fillSegments(len(options), index, min(segmentSize, coinCount-index*segmentSize), fill)
		return builders[worker].writeSegments(options, manifests, index)
	})
	if err != nil {
		return err
	}
	return runParallel(len(builders), len(options), func(_, index int) error {
		target := &options[index]
		log, err := wal.Create(target.FS, target.getLogPath(manifests[index].firstLogSequence))
		if err != nil {
			return err
		}
		return errors.Join(log.Close(), manifests[index].write(target.FS, target.DataDirectory))
	})
}

// segmentBuilder builds the segment of one index for every store, and reuses its memory for the next index.
type segmentBuilder struct {
	segments []segment
	buffer   []byte
}

func (b *segmentBuilder) fillSegments(storeCount, index, coinCount int, fill func(coin.ID, []replica.State)) {
	if b.segments == nil || coinCount < segmentSize {
		b.segments = make([]segment, storeCount)
	}
	for storeIndex := range b.segments {
		// The votings are keyed by the coin IDs of the previous index.
		if b.segments[storeIndex].votings.count > 0 {
			b.segments[storeIndex].clear()
		}
	}
	states := make([]replica.State, storeCount)
	for offset := range coinCount {
		id := coin.ID(index*segmentSize + offset)
		clear(states)
		fill(id, states)
		for storeIndex := range states {
			b.segments[storeIndex].set(id, &states[storeIndex], nil)
		}
	}
}

func (b *segmentBuilder) writeSegments(options []Options, manifests []manifest, index int) (err error) {
	for storeIndex := range b.segments {
		source := &b.segments[storeIndex]
		b.buffer = beginSegmentFile(b.buffer, index, len(source.blocks))
		for blockIndex := range source.blocks {
			b.buffer = source.appendBlock(b.buffer, index, blockIndex)
		}
		if b.buffer, err = writeSegmentFile(&options[storeIndex], index, b.buffer, manifests[storeIndex].start); err != nil {
			return err
		}
		manifests[storeIndex].segments[index] = segmentReference{index: index, checksum: getEnvelopeChecksum(b.buffer)}
	}
	return nil
}
