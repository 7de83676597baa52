package store

import (
	"math/bits"
	"sync/atomic"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
)

// minVotingSlotCount is the size of the smallest votingTable.
const minVotingSlotCount = 8

// voting is the state of one coin apart from its record, AN and fence. It fills one cache line.
type voting struct {
	id                              coin.ID
	round, voteRound, lockRound     quorum.Round
	isUsed, isRejoined, isRefuted   bool
	hasVote, hasVoteNumber, hasLock bool
	permit                          quorum.Permit
	tag                             coin.Tag
	number                          coin.AuthenticityNumber
	_                               [1]byte
}

// hasVoting reports whether state needs a voting.
func hasVoting(state *replica.State) bool {
	return state.HasVote || state.Round != 0 || state.Permit != quorum.PermitAny || state.Rejoined || state.IsRefuted
}

func (v *voting) copyFrom(state *replica.State) {
	v.round, v.voteRound, v.lockRound, v.permit = state.Round, state.VoteRound, state.LockRound, state.Permit
	v.hasVote, v.hasLock, v.isRejoined, v.tag = state.HasVote, state.HasLock, state.Rejoined, state.Vote
	v.number, v.hasVoteNumber = state.GetVoteNumber()
	v.isRefuted = state.IsRefuted
}

// copyTo fills the voting fields of state, which are zero.
func (v *voting) copyTo(state *replica.State) {
	state.Round, state.VoteRound, state.LockRound, state.Permit = v.round, v.voteRound, v.lockRound, v.permit
	state.HasVote, state.HasLock, state.Rejoined, state.Vote = v.hasVote, v.hasLock, v.isRejoined, v.tag
	state.IsRefuted = v.isRefuted
	if v.hasVoteNumber {
		state.SetVoteNumber(v.number)
	}
}

// votingTable is a hash table with linear probing, at most half full. A lookup in a Go map takes several dependent
// cache misses, and cannot be prefetched. The zero value is empty. Only loadHomeLine may run concurrently with a change.
type votingTable struct {
	// slots points to a slice whose length is a power of two.
	slots atomic.Pointer[[]voting]
	count int
}

func (t *votingTable) getSlots() []voting {
	if slots := t.slots.Load(); slots != nil {
		return *slots
	}
	return nil
}

// computeHomeIndex returns the first of slotCount slots that is probed for id.
func computeHomeIndex(id coin.ID, slotCount int) int {
	const fibonacciMultiplier = 0x9E3779B9
	index, _ := bits.Mul32(uint32(id)*fibonacciMultiplier, uint32(slotCount))
	return int(index)
}

// findSlotIndex returns the index of id in slots, or else of the unused slot that it would take.
func findSlotIndex(slots []voting, id coin.ID) int {
	index := computeHomeIndex(id, len(slots))
	for slots[index].isUsed && slots[index].id != id {
		index = (index + 1) & (len(slots) - 1)
	}
	return index
}

// get returns the entry of id, which t must have. It is valid until the next change.
func (t *votingTable) get(id coin.ID) *voting {
	slots := t.getSlots()
	return &slots[findSlotIndex(slots, id)]
}

// findOrAdd returns the entry of id, which is valid until the next change.
func (t *votingTable) findOrAdd(id coin.ID) *voting {
	if slotCount := len(t.getSlots()); 2*t.count >= slotCount {
		t.resize(max(2*slotCount, minVotingSlotCount))
	}
	slot := t.get(id)
	if !slot.isUsed {
		slot.id, slot.isUsed = id, true
		t.count++
	}
	return slot
}

// remove deletes the entry of id, which t must have, and moves back the entries that were probed past it.
func (t *votingTable) remove(id coin.ID) {
	slots := t.getSlots()
	mask, gap := len(slots)-1, findSlotIndex(slots, id)
	for index := (gap + 1) & mask; slots[index].isUsed; index = (index + 1) & mask {
		if (index-computeHomeIndex(slots[index].id, len(slots)))&mask >= (index-gap)&mask {
			slots[gap], gap = slots[index], index
		}
	}
	slots[gap] = voting{}
	// A table of up to retainedSlotCount slots is kept, since each batch of confirmations may empty it.
	const retainedSlotCount = 512
	if t.count--; len(slots) > retainedSlotCount && 16*t.count < len(slots) {
		t.resize(len(slots) / 2)
	}
}

func (t *votingTable) resize(slotCount int) {
	slots := make([]voting, slotCount)
	for _, value := range t.getSlots() {
		if value.isUsed {
			slots[findSlotIndex(slots, value.id)] = value
		}
	}
	t.slots.Store(&slots)
}

func (t *votingTable) clear() {
	t.slots.Store(nil)
	t.count = 0
}

func (t *votingTable) countVotes() (voteCount int) {
	for _, value := range t.getSlots() {
		if value.hasVote {
			voteCount++
		}
	}
	return voteCount
}
