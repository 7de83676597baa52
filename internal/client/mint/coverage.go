package mint

import (
	"iter"
	"math"
	"slices"
)

const (
	// idLimit is above every ID that a mint may take.
	idLimit = math.MaxUint32
	// usedWitnessCount is the number of servers whose word makes an ID used: one more than may lie.
	usedWitnessCount = 2
)

// span is the IDs from start up to end, which are all free or all used.
type span struct {
	start, end uint64
	isFree     bool
}

// coverage combines the servers' replies to one request. Each element holds the ends of one server's runs.
type coverage [][]uint64

// addReply adds runs, a wire.Reply.IDRuns from the ID start on.
func (c *coverage) addReply(start uint64, runs []uint32) {
	ends := make([]uint64, len(runs))
	for index, length := range runs {
		start = min(start+uint64(length), idLimit)
		ends[index] = start
	}
	*c = append(*c, ends)
}

// listSpans yields the consecutive spans from start on, up to the first ID that the replies leave open. An ID is used
// if usedWitnessCount servers say so, and otherwise free if quorumSize cover it. One server thus changes no span.
func (c coverage) listSpans(quorumSize int, start uint64) iter.Seq[span] {
	return func(yield func(span) bool) {
		for next := start; next < idLimit; {
			end, coverCount, usedCount := uint64(idLimit), 0, 0
			for _, ends := range c {
				if runIndex, _ := slices.BinarySearch(ends, next+1); runIndex < len(ends) {
					end, coverCount, usedCount = min(end, ends[runIndex]), coverCount+1, usedCount+1-runIndex%2
				}
			}
			isFree := usedCount < usedWitnessCount
			if isFree && coverCount < quorumSize || !yield(span{next, end, isFree}) {
				return
			}
			next = end
		}
	}
}
