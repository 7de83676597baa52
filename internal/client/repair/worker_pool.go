package repair

import (
	"example.com/lodestone/internal/client/engine"
	"example.com/lodestone/internal/workqueue"
)

// workerPool derives the secrets of large parts outside the lock, where they delay no payment.
type workerPool struct {
	// limit is the number of workers, and partCount that of the parts which they derive or which wait for them.
	limit, partCount int
	// queue is nil before the first such part.
	queue *workqueue.Queue
}

// derive calls work, and then done under the lock, unless p has ended.
func (w *workerPool) derive(p *part, work, done func()) {
	// A host's seeds may have to be read from its disk.
	if len(p.coins) < engine.MinParallelCount && p.run.target.scheduler.getHost() == nil {
		work()
		done()
		return
	}
	e := p.run.rpc.Engine
	if w.queue == nil {
		w.queue = workqueue.New(func(run func()) { e.Config.Driver.AfterFunc(0, run) }, w.limit)
	}
	w.partCount++
	w.queue.Push(func() {
		if !p.isClosed.Load() {
			work()
		}
		// The worker takes its next part without waiting for the lock.
		e.RunUnlocked(func() {}, func() {
			w.partCount--
			if !p.isClosed.Load() {
				done()
			}
		})
	})
}
