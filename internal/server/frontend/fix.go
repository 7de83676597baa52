package frontend

import (
	"example.com/lodestone/internal/fifo"
	"example.com/lodestone/internal/wire"
)

// maxCoinsPerLock is the number of coins after which fixes release the writer lock, so that payments run in between.
const maxCoinsPerLock = 64

// applyFixes installs and answers the decided fixes of b.
func (f *Frontend) applyFixes(b *requestBatch) {
	for fixes := b.decided; len(fixes) > 0; {
		var coinCounts [maxCoinsPerLock]int
		fixCount := 0
		for b.ids = b.ids[:0]; fixCount < len(fixes) && len(b.ids) < maxCoinsPerLock; fixCount++ {
			previousCount := len(b.ids)
			b.ids = fixes[fixCount].AppendCoins(b.ids)
			coinCounts[fixCount] = len(b.ids) - previousCount
		}
		f.config.Store.Prefetch(b.ids)
		if results, view, now := f.config.Writer.InstallFixes(b.results[:0], fixes[:fixCount]); view != nil {
			reply := f.buildReply(wire.OpFix, view, now)
			b.results = results
			b.sealer.Expect(f.config.Random, fixCount)
			for index, fix := range fixes[:fixCount] {
				reply.Results, results = results[:coinCounts[index]], results[coinCounts[index]:]
				b.sealer.AddReply(&fix.Route, &fix.Session, &reply)
			}
		}
		fixes = fixes[fixCount:]
	}
	b.decided = fifo.Truncate(b.decided)
	f.sendOutput(b)
}
