package repair

import (
	"example.com/lodestone/internal/client/engine"
	"example.com/lodestone/internal/fifo"
)

// workerPool derives the secrets of large parts outside the lock, where they delay no payment.
type workerPool struct {
	limit, activeCount int
	waiting            fifo.Queue[func()]
}

// derive calls work, and then done under the lock, unless p has ended.
func (w *workerPool) derive(p *part, work, done func()) {
	switch {
	case p.isClosed:
	// A host's seeds may have to be read from its disk.
	case len(p.coins) < engine.MinParallelCount && p.run.target.scheduler.getHost() == nil:
		work()
		done()
	case w.activeCount == w.limit:
		w.waiting.Push(func() { w.derive(p, work, done) })
	default:
		w.activeCount++
		p.run.rpc.Engine.RunUnlocked(work, func() {
			w.activeCount--
			for w.activeCount < w.limit && w.waiting.Len() > 0 {
				w.waiting.Pop()()
			}
			if !p.isClosed {
				done()
			}
		})
	}
}
