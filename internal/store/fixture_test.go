package store

import (
	"bytes"
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"testing"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/vfs"
)

const testIncarnation = 77

// testIDs span small and full blocks, three segments and an unused segment.
var testIDs = []coin.ID{0, 1, 63, 64, 300, BlockSize, 3*BlockSize + 2, segmentSize, segmentSize + 9, 3*segmentSize + 1}

func newOptions(fileSystem vfs.FS) Options {
	return Options{FS: fileSystem, DataDirectory: "/data", RuntimeDirectory: "/run", BootID: "boot-1", Fleet: coin.FleetID{1}, Server: 3}
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func mustOpen(t testing.TB, options Options) *Store {
	t.Helper()
	opened, err := Open(options)
	requireNoError(t, err)
	return opened
}

func mustFlush(t testing.TB, s *Store) {
	t.Helper()
	_, err := s.Flush()
	requireNoError(t, err)
}

func newRandom(seed int) *rand.Rand { return rand.New(rand.NewPCG(uint64(seed), 0)) }

func generateTag(random *rand.Rand) coin.Tag {
	memo := generateBytes(random)
	return coin.BuildTag(generateBytes(random), coin.Memo(memo[:]))
}

func generateBytes(random *rand.Rand) (value [16]byte) {
	binary.LittleEndian.PutUint64(value[:], random.Uint64())
	binary.LittleEndian.PutUint64(value[8:], random.Uint64())
	return value
}

// mutateState returns state with a random subset of its fields changed.
func mutateState(state replica.State, random *rand.Rand) replica.State {
	switch random.IntN(8) {
	case 0:
		return replica.State{}
	case 1, 2, 3, 4:
		state.Record.Generation++
		state.Record.Tag = generateTag(random)
	}
	switch random.IntN(4) {
	case 0:
		state.HasNumber, state.Number = false, coin.AuthenticityNumber{}
	case 1:
		state.HasNumber, state.Number = true, generateBytes(random)
	}
	next := replica.State{Report: quorum.Report{Record: state.Record, HasNumber: state.HasNumber}, Number: state.Number}
	if random.IntN(3) == 0 {
		next.Round, next.Permit = state.Round+1, quorum.Permit(random.IntN(int(quorum.PermitCount)))
	}
	next.HasVote = random.IntN(3) == 0
	if next.HasVote || next.Permit == quorum.PermitOne {
		next.Vote = generateTag(random)
	}
	if next.HasVote {
		fillVote(&next, random)
	}
	next.Fenced = random.IntN(4) == 0
	next.Rejoined, next.IsRefuted = next.Fenced && random.IntN(2) == 0, random.IntN(8) == 0
	return next
}

// fillVote gives the vote of state a random round, AN and lock.
func fillVote(state *replica.State, random *rand.Rand) {
	state.VoteRound = quorum.Round(random.IntN(int(state.Round) + 1))
	if random.IntN(4) > 0 {
		state.SetVoteNumber(generateBytes(random))
	}
	if random.IntN(4) == 0 {
		state.HasLock, state.LockRound = true, quorum.Round(random.IntN(int(state.VoteRound)+1))
	}
}

type stateMap map[coin.ID]replica.State

// model is the expected content of a store at one position.
type model struct {
	states         stateMap
	meta           []byte
	stamp          uint32
	position       uint64
	needsMigration bool
}

// applyRandomBatch makes random changes to s, and returns m with the same changes. It
// keeps flushes out meanwhile, so that every durable position is the end of a batch.
func (m model) applyRandomBatch(s *Store, random *rand.Rand) model {
	s.flushMutex.Lock()
	defer s.flushMutex.Unlock()
	states := stateMap{}
	maps.Copy(states, m.states)
	for range 1 + random.IntN(20) {
		id := testIDs[random.IntN(len(testIDs))]
		states[id] = mutateState(states[id], random)
		s.Put(id, states[id])
	}
	if random.IntN(2) == 0 {
		meta := generateBytes(random)
		m.meta = meta[:1+random.IntN(len(meta))]
		s.PutMeta(m.meta)
	}
	if random.IntN(4) > 0 {
		m.stamp++
		s.PutStamp(m.stamp)
	}
	if random.IntN(4) == 0 {
		m.needsMigration = !m.needsMigration
		s.PutNeedsMigration(m.needsMigration)
	}
	m.states, m.position = states, s.Position()
	return m
}

// dropDamage returns m with stamp 0, and without the coins of the segments for which isDropped is true.
func (m model) dropDamage(isDropped func(index int) bool) model {
	m.states, m.stamp = maps.Clone(m.states), 0
	maps.DeleteFunc(m.states, func(id coin.ID, _ replica.State) bool { return isDropped(int(id / segmentSize)) })
	return m
}

func (m model) requireEqual(t testing.TB, s *Store) {
	t.Helper()
	if s.Position() != m.position || !bytes.Equal(s.GetMeta(), m.meta) || s.GetStamp() != m.stamp {
		t.Fatalf("position %d, meta %x and stamp %d, expected %d, %x and %d", s.Position(), s.GetMeta(), s.GetStamp(), m.position, m.meta, m.stamp)
	}
	if s.NeedsMigration() != m.needsMigration {
		t.Fatalf("migration mark %t at position %d, expected %t", s.NeedsMigration(), m.position, m.needsMigration)
	}
	var counts Counts
	increment := func(count *int, condition bool) {
		if condition {
			*count++
		}
	}
	for _, id := range testIDs {
		expected := m.states[id]
		if actual := s.Get(id); actual != expected {
			t.Fatalf("coin %d at position %d is %+v, expected %+v", id, m.position, actual, expected)
		}
		generation, hasNumber, isIdle := s.GetSummary(id)
		if generation != expected.Record.Generation || hasNumber != expected.HasNumber || isIdle != expected.IsIdle() {
			t.Fatalf("summary of coin %d is (%d, %t, %t), expected that of %+v", id, generation, hasNumber, isIdle, expected)
		}
		increment(&counts.Coins, generation > 0)
		increment(&counts.WithoutNumber, generation > 0 && !hasNumber)
		increment(&counts.Fenced, expected.Fenced)
		counts.GenerationSum += int64(generation)
		increment(&counts.Votes, expected.HasVote)
	}
	if s.GetCounts() != counts {
		t.Fatalf("counts %+v, expected %+v", s.GetCounts(), counts)
	}
}

// history holds the expected content of a store at the end of each batch, oldest first.
type history []model

func (h history) getLast() model { return h[len(h)-1] }

func (h history) find(t testing.TB, position uint64) model {
	t.Helper()
	for _, candidate := range h {
		if candidate.position == position {
			return candidate
		}
	}
	t.Fatalf("position %d is not the end of a batch", position)
	return model{}
}

// commitBatches flushes batchCount random batches.
func (h *history) commitBatches(t testing.TB, s *Store, random *rand.Rand, batchCount int) {
	t.Helper()
	for range batchCount {
		*h = append(*h, h.getLast().applyRandomBatch(s, random))
		mustFlush(t, s)
	}
}
