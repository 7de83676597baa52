package walletstore

import (
	"math/rand/v2"
	"time"
)

// maxClockSkip is the most microseconds by which IDs skip ahead when the clock is behind the history.
const maxClockSkip = 1 << 20

// idGenerator makes operation IDs. An ID is the Unix time in microseconds, so a wallet that
// was restored or rolled back does not reuse the IDs that it has forgotten. It fits a JSON number.
type idGenerator struct {
	// offset is added to a clock that was behind the history. It is random, so that
	// two runs from one state still differ.
	offset, lastTime int64
}

// generateID returns an ID above lastID.
func (g *idGenerator) generateID(now time.Time, lastID uint64) uint64 {
	microseconds := now.UnixMicro()
	if lag := int64(lastID) - microseconds - g.offset; lag >= 0 && (g.lastTime == 0 || microseconds < g.lastTime) {
		g.offset += lag + 1 + rand.Int64N(maxClockSkip)
	}
	g.lastTime = microseconds
	return max(uint64(microseconds+g.offset), lastID+1)
}
