package claim

import (
	"time"

	"example.com/lodestone/internal/fifo"
)

// Task is one check of one wallet.
type Task struct {
	Account uint32
	// CheckCount is the number of checks since the coins became claimable, up to MaxCheckCount.
	CheckCount uint8
	// WaitSeconds is the sum of the delays since the last check, up to a little over MaxPostponement.
	WaitSeconds uint16
	// dueTime is 0 once Take has returned the task.
	dueTime time.Duration
}

// MayPostpone reports whether an overload may still delay t.
func (t Task) MayPostpone() bool { return time.Duration(t.WaitSeconds)*time.Second < MaxPostponement }

// IsCheckDue reports whether t has waited for the delay of its CheckCount, or for MaxPostponement.
// Only a task of [Schedule.Retry] may be taken sooner.
func (t Task) IsCheckDue() bool {
	return time.Duration(t.WaitSeconds)*time.Second >= min(computeDelay(t.CheckCount), MaxPostponement)
}

func computeDelay(checkCount uint8) time.Duration { return min(MinDelay<<(2*checkCount), MaxDelay) }

// ComputePause returns the time from a host's check of coinCount coins of kind to its next one.
// It spaces the checks of restored coins, which all wallets of a restored host have at once.
func ComputePause(kind Kind, coinCount int) time.Duration {
	const checkDuration, coinsPerCheck = 20 * time.Millisecond, 128
	if kind == KindSent {
		return 0
	}
	return checkDuration * time.Duration((coinCount+coinsPerCheck-1)/coinsPerCheck)
}

// Schedule holds at most one Task for each wallet of a host. The zero Schedule is empty. It has no lock.
type Schedule struct {
	// queues is indexed by the argument of computeDelay. All tasks of a queue have one delay, so they ascend by dueTime.
	// A task that differs from the one in tasks has been replaced.
	queues [MaxCheckCount + 1]fifo.Queue[Task]
	tasks  map[uint32]Task
}

// Add schedules task after the delay for its CheckCount, unless its wallet has a task.
func (s *Schedule) Add(task Task, now time.Duration) {
	s.enqueueTask(task, min(task.CheckCount, MaxCheckCount), now)
}

// Retry is Add with MinDelay, for a wallet that has other work than the check. It keeps the CheckCount.
func (s *Schedule) Retry(task Task, now time.Duration) { s.enqueueTask(task, 0, now) }

func (s *Schedule) enqueueTask(task Task, queueIndex uint8, now time.Duration) {
	if _, exists := s.tasks[task.Account]; exists {
		return
	}
	if s.tasks == nil {
		s.tasks = map[uint32]Task{}
	}
	task.CheckCount = min(task.CheckCount, MaxCheckCount)
	delay := computeDelay(queueIndex)
	task.dueTime = now + delay
	task.WaitSeconds = min(task.WaitSeconds, uint16(MaxPostponement/time.Second)) + uint16(delay/time.Second)
	s.tasks[task.Account] = task
	s.queues[queueIndex].Push(task)
}

// Restart schedules a first check of account, unless one is waiting.
func (s *Schedule) Restart(account uint32, now time.Duration) {
	task := s.tasks[account]
	if task.dueTime == 0 || task.CheckCount > 0 {
		delete(s.tasks, account)
		s.Add(Task{Account: account}, now)
	}
}

// Take returns the earliest task if it is due, and otherwise the time to wait before the next call.
// No task that is added meanwhile is due sooner. The wallet counts as having the task until Finish.
func (s *Schedule) Take(now time.Duration) (task Task, delay time.Duration) {
	var earliest *fifo.Queue[Task]
	for index := range s.queues {
		queue := &s.queues[index]
		for queue.Len() > 0 && *queue.At(0) != s.tasks[queue.At(0).Account] {
			queue.Pop()
		}
		if queue.Len() > 0 && (earliest == nil || queue.At(0).dueTime < earliest.At(0).dueTime) {
			earliest = queue
		}
	}
	if earliest == nil {
		return Task{}, MinDelay
	}
	delay = earliest.At(0).dueTime - now
	if delay > 0 {
		return Task{}, min(delay, MinDelay)
	}
	task = earliest.Pop()
	task.dueTime = 0
	s.tasks[task.Account] = task
	return task, 0
}

// Finish ends the task of account that Take has returned, unless Restart has replaced it.
func (s *Schedule) Finish(account uint32) {
	if s.tasks[account].dueTime == 0 {
		delete(s.tasks, account)
	}
}
