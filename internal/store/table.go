package store

import (
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/replica"
)

const (
	// BlockSize is the number of coins in a block. Coin id is in block id / BlockSize.
	BlockSize = 4096

	segmentBlockCount = 16
	segmentSize       = segmentBlockCount * BlockSize
	maxSegmentCount   = 1 << 32 / segmentSize
	wordBits          = 64
	// smallBlockLimit is the length up to which a block's arrays grow by append.
	smallBlockLimit = 256
)

// table holds every coin.
type table struct {
	// segments points to an immutable slice, which the writer replaces. An element
	// is nil until it is written; the last one is not nil.
	segments atomic.Pointer[[]*segment]
	arena    arena
	// loaderArenas has an arena for each goroutine that loaded segments. In a shared one, they
	// would fault on the same huge page at once, and the kernel would zero a page for each.
	loaderArenas []arena
}

// segment is the unit of checkpoints: one file.
type segment struct {
	// arrays holds the memory of each block that has outgrown smallBlockLimit. It lets a lookup
	// skip the block's header, which would be one more dependent cache miss, and a prefetch skip the mutex.
	arrays [segmentBlockCount]blockArrays
	// load is nil once the segment is loaded. Until then it owns the fields below.
	load atomic.Pointer[segmentLoad]
	// mutex guards the coins and the next four fields. lock acquires it.
	mutex  sync.Mutex
	blocks []block
	// votings has the coins whose isVoting flag is set.
	votings votingTable
	// isDirty means that the segment changed after its file was encoded.
	isDirty bool
	recent  recentChanges
	// fileChecksum identifies the file. A segment without a file is dirty. Store.checkpointMutex guards it.
	fileChecksum uint32
}

// block holds arrays of equal length, indexed by id % BlockSize.
type block struct {
	generations []coin.Generation
	flags       []flagWords
	tags        []coin.Tag
	numbers     []coin.AuthenticityNumber
	revision    uint64
	summary     generationSummary
}

// blockArrays points to the memory of a full block. The tags and ANs of a loaded block may lie in its file's content.
type blockArrays struct {
	// states is set last. The other two are valid unless it is nil.
	states  atomic.Pointer[stateArrays]
	tags    atomic.Pointer[tagArray]
	numbers atomic.Pointer[numberArray]
}

type (
	stateArrays struct {
		generations [BlockSize]coin.Generation
		flags       [BlockSize / wordBits]flagWords
	}
	tagArray    [BlockSize]coin.Tag
	numberArray [BlockSize]coin.AuthenticityNumber
)

// flagWords holds the flags of 64 coins, adjacent so that a lookup reads one cache line.
type flagWords struct {
	hasNumber, isFenced uint64
	// isVoting means that the coin has an entry in its segment's votings.
	isVoting uint64
	// The padding keeps the words within one cache line.
	_ uint64
}

// cell points to the fields of one coin. All are nil if the table has no memory for the coin.
type cell struct {
	generation *coin.Generation
	flags      *flagWords
	tag        *coin.Tag
	number     *coin.AuthenticityNumber
}

func (t *table) getSegments() []*segment {
	if segments := t.segments.Load(); segments != nil {
		return *segments
	}
	return nil
}

// setSegments takes ownership of segments.
func (t *table) setSegments(segments []*segment) {
	for len(segments) > 0 && segments[len(segments)-1] == nil {
		segments = segments[:len(segments)-1]
	}
	t.segments.Store(&segments)
}

func (t *table) findSegment(id coin.ID) *segment {
	if segments, index := t.getSegments(), int(id/segmentSize); index < len(segments) {
		return segments[index]
	}
	return nil
}

// findOrAddSegment must not run concurrently with itself.
func (t *table) findOrAddSegment(id coin.ID) *segment {
	found := t.findSegment(id)
	if found == nil {
		segments := extendTo(slices.Clone(t.getSegments()), int(id/segmentSize)+1)
		found = &segment{isDirty: true}
		segments[id/segmentSize] = found
		t.setSegments(segments)
	}
	return found
}

// visitBlock calls visit with block index, if it exists, under the mutex of its segment.
func (t *table) visitBlock(index int, visit func(source *block)) {
	segments, segmentIndex := t.getSegments(), uint(index)/segmentBlockCount
	if segmentIndex >= uint(len(segments)) || segments[segmentIndex] == nil {
		return
	}
	owner := segments[segmentIndex]
	owner.lock()
	defer owner.mutex.Unlock()
	if index%segmentBlockCount < len(owner.blocks) {
		visit(&owner.blocks[index%segmentBlockCount])
	}
}

// lock loads s if necessary, and locks s.mutex.
func (s *segment) lock() {
	if load := s.load.Load(); load != nil {
		load.finish(&load.loader.store.table.arena)
	}
	s.mutex.Lock()
}

func (s *segment) isLoading() bool { return s.load.Load() != nil }

// clear removes every coin.
func (s *segment) clear() {
	for index := range s.arrays {
		s.arrays[index].states.Store(nil)
	}
	s.blocks = nil
	s.votings.clear()
}

// findLargeCell is findCell for a block that has outgrown smallBlockLimit, and needs no lock. s may be nil.
func (s *segment) findLargeCell(id coin.ID) cell {
	if s == nil {
		return cell{}
	}
	arrays, offset := &s.arrays[id%segmentSize/BlockSize], id%BlockSize
	states, tags, numbers := arrays.states.Load(), arrays.tags.Load(), arrays.numbers.Load()
	// The compiler's own nil check would read the start of each array, which is one more cache miss.
	if states == nil || tags == nil || numbers == nil {
		return cell{}
	}
	return cell{&states.generations[offset], &states.flags[offset/wordBits], &tags[offset], &numbers[offset]}
}

func (s *segment) findCell(id coin.ID) cell {
	found, blockIndex, offset := s.findLargeCell(id), int(id%segmentSize/BlockSize), int(id%BlockSize)
	if found.generation != nil || blockIndex >= len(s.blocks) || offset >= len(s.blocks[blockIndex].generations) {
		return found
	}
	small := &s.blocks[blockIndex]
	return cell{&small.generations[offset], &small.flags[offset/wordBits], &small.tags[offset], &small.numbers[offset]}
}

// getFlagMask returns the bit of id in its flagWords.
func getFlagMask(id coin.ID) uint64 { return 1 << (id % wordBits) }

// get sets state, which is zero, to the state of id.
func (s *segment) get(id coin.ID, state *replica.State) {
	isVoting := s.getRecord(id, state)
	if isVoting {
		s.votings.get(id).copyTo(state)
	}
}

// getRecord is get for the record, the AN and the fence. It reports whether id has a voting.
func (s *segment) getRecord(id coin.ID, state *replica.State) (isVoting bool) {
	source, mask := s.findCell(id), getFlagMask(id)
	if source.generation == nil {
		return false
	}
	state.Record.Generation, state.Record.Tag, state.Number = *source.generation, *source.tag, *source.number
	state.HasNumber, state.Fenced = source.flags.hasNumber&mask != 0, source.flags.isFenced&mask != 0
	return source.flags.isVoting&mask != 0
}

// findOrAddBlock returns the block of id, long enough to hold id.
func (s *segment) findOrAddBlock(id coin.ID, allocator *arena) *block {
	blockIndex, offset := int(id%segmentSize/BlockSize), int(id%BlockSize)
	s.blocks = extendTo(s.blocks, blockIndex+1)
	if offset >= len(s.blocks[blockIndex].generations) {
		s.growBlock(blockIndex, offset+1, allocator)
	}
	return &s.blocks[blockIndex]
}

func (s *segment) set(id coin.ID, state *replica.State, allocator *arena) {
	target := s.findCell(id)
	// A minted coin is within its block's length.
	if target.generation == nil || *target.generation == 0 {
		s.findOrAddBlock(id, allocator)
		target = s.findCell(id)
	}
	if *target.generation != state.Record.Generation || *target.tag != state.Record.Tag {
		owner := &s.blocks[id%segmentSize/BlockSize]
		owner.summary.replace(int(id%BlockSize), *target.generation, state.Record.Generation)
		*target.generation, *target.tag = state.Record.Generation, state.Record.Tag
		owner.revision++
	}
	*target.number = coin.AuthenticityNumber{}
	if state.HasNumber {
		*target.number = state.Number
	}
	flags, mask := target.flags, getFlagMask(id)
	isVoting := hasVoting(state)
	if isVoting {
		s.votings.findOrAdd(id).copyFrom(state)
	} else if flags.isVoting&mask != 0 {
		s.votings.remove(id)
	}
	setBit(&flags.hasNumber, mask, state.HasNumber)
	setBit(&flags.isFenced, mask, state.Fenced)
	setBit(&flags.isVoting, mask, isVoting)
	s.isDirty = true
}

func (s *segment) computeCounts() (counts Counts) {
	for blockIndex := range s.blocks {
		source := &s.blocks[blockIndex]
		hasUnminted := source.summary.mintedCount < len(source.generations)
		counts.GenerationSum += source.summary.sum
		for wordIndex, flags := range source.flags {
			isMinted := ^uint64(0)
			if hasUnminted || (wordIndex+1)*wordBits > len(source.generations) {
				isMinted = source.computeMintedMask(wordIndex)
			}
			counts.Coins += bits.OnesCount64(isMinted)
			counts.WithoutNumber += bits.OnesCount64(isMinted &^ flags.hasNumber)
			counts.Fenced += bits.OnesCount64(flags.isFenced)
		}
	}
	counts.Votes = s.votings.countVotes()
	return counts
}

// growBlock extends block index to length coins, which is more than it has.
func (s *segment) growBlock(index, length int, allocator *arena) {
	b, wordCount := &s.blocks[index], (length+wordBits-1)/wordBits
	arrays := &s.arrays[index]
	isLarge := arrays.states.Load() != nil
	if !isLarge && length <= smallBlockLimit {
		b.generations, b.tags, b.numbers = extendTo(b.generations, length), extendTo(b.tags, length), extendTo(b.numbers, length)
		b.flags = extendTo(b.flags, wordCount)
		return
	}
	if !isLarge {
		arrays.fillFrom(b, nil, nil, allocator)
	}
	states := arrays.states.Load()
	b.generations, b.flags = states.generations[:length], states.flags[:wordCount]
	b.tags, b.numbers = arrays.tags.Load()[:length], arrays.numbers.Load()[:length]
}

// fillFrom gives a the coins of small. It allocates tags and numbers if they are nil.
func (a *blockArrays) fillFrom(small *block, tags *tagArray, numbers *numberArray, allocator *arena) {
	if tags == nil {
		tags = allocateArray[tagArray](allocator)
	}
	if numbers == nil {
		numbers = allocateArray[numberArray](allocator)
	}
	states := allocateArray[stateArrays](allocator)
	copy(states.generations[:], small.generations)
	copy(states.flags[:], small.flags)
	copy(tags[:], small.tags)
	copy(numbers[:], small.numbers)
	a.tags.Store(tags)
	a.numbers.Store(numbers)
	a.states.Store(states)
}

func (c *Counts) addState(state *replica.State, weight int) {
	if state.Record.Generation > 0 {
		c.Coins += weight
		c.GenerationSum += int64(weight) * int64(state.Record.Generation)
		if !state.HasNumber {
			c.WithoutNumber += weight
		}
	}
	if state.Fenced {
		c.Fenced += weight
	}
	if state.HasVote {
		c.Votes += weight
	}
}

func (c *Counts) add(other Counts, weight int) {
	c.Coins += weight * other.Coins
	c.WithoutNumber += weight * other.WithoutNumber
	c.Fenced += weight * other.Fenced
	c.Votes += weight * other.Votes
	c.GenerationSum += int64(weight) * other.GenerationSum
}

// extendTo appends zero values to values until it has at least length elements.
func extendTo[T any](values []T, length int) []T {
	if length <= len(values) {
		return values
	}
	return append(values, make([]T, length-len(values))...)
}

func setBit(word *uint64, mask uint64, value bool) {
	*word &^= mask
	if value {
		*word |= mask
	}
}

// appendActive appends to ids, in ascending order, the coins of b, which is block index, that are not idle.
func (b *block) appendActive(index int, ids []coin.ID) []coin.ID {
	for wordIndex := range b.flags {
		flags := &b.flags[wordIndex]
		ids = appendSetBits(ids, coin.ID(index*BlockSize+wordIndex*wordBits), flags.isFenced|flags.isVoting)
	}
	return ids
}

// appendSetBits appends first+i for each bit i that is set in word.
func appendSetBits(ids []coin.ID, first coin.ID, word uint64) []coin.ID {
	for ; word != 0; word &= word - 1 {
		ids = append(ids, first+coin.ID(bits.TrailingZeros64(word)))
	}
	return ids
}
