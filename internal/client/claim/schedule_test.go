package claim

import (
	"slices"
	"testing"
	"time"
)

// takeNextTask advances now to the next task of s, and returns that.
func takeNextTask(s *Schedule, now *time.Duration) Task {
	for {
		task, delay := s.Take(*now)
		if delay == 0 {
			return task
		}
		*now += delay
	}
}

func TestDelaysGrowToTheLimit(t *testing.T) {
	var s Schedule
	var now time.Duration
	var delays []time.Duration
	for task := (Task{}); len(delays) < 6; task.CheckCount++ {
		start := now
		s.Add(task, now)
		task = takeNextTask(&s, &now)
		s.Finish(task.Account)
		delays = append(delays, (now-start)/time.Second)
	}
	if expected := []time.Duration{5, 20, 80, 320, 360, 360}; !slices.Equal(delays, expected) {
		t.Errorf("the delays are %d s, expected %d", delays, expected)
	}
}

func TestSendRestartsALaterOrRunningCheckButNotAFirstOne(t *testing.T) {
	var s Schedule
	var now time.Duration
	s.Add(Task{Account: 1, CheckCount: 3}, now)
	s.Restart(2, now)
	now += time.Second
	s.Restart(1, now)
	s.Restart(2, now)
	if task := takeNextTask(&s, &now); task.Account != 2 || now != MinDelay {
		t.Fatalf("task %+v at %v, expected account 2 at %v", task, now, MinDelay)
	}
	// The running check has not seen this send.
	s.Restart(2, now)
	s.Finish(2)
	s.Add(Task{Account: 2, CheckCount: 1}, now)
	for account, dueTime := range []time.Duration{1: MinDelay + time.Second, 2: 2 * MinDelay}[1:] {
		task := takeNextTask(&s, &now)
		s.Finish(task.Account)
		if task.Account != uint32(account+1) || task.CheckCount != 0 || now != dueTime {
			t.Fatalf("task %+v at %v, expected a first check of account %d at %v", task, now, account+1, dueTime)
		}
	}
	if task, delay := s.Take(time.Hour); delay == 0 {
		t.Errorf("task %+v is left, expected none", task)
	}
}

func TestPostponementEnds(t *testing.T) {
	var s Schedule
	var now time.Duration
	for task := (Task{}); task.MayPostpone(); s.Finish(task.Account) {
		s.Add(task, now)
		task = takeNextTask(&s, &now)
	}
	if now != MaxPostponement {
		t.Errorf("the check may be postponed until %v, expected %v", now, MaxPostponement)
	}
}

func TestHostChecksAtMost50WalletsOr6400RestoredCoinsASecond(t *testing.T) {
	for coinCount, expected := range map[int]time.Duration{1: time.Second / 50, 6400: time.Second} {
		if pause := ComputePause(KindRestored, coinCount); pause != expected {
			t.Errorf("the pause after %d coins is %v, expected %v", coinCount, pause, expected)
		}
	}
}

func TestRetriesKeepTheBackoffOfChecks(t *testing.T) {
	var s Schedule
	var now time.Duration
	var checkTimes []time.Duration
	for task := (Task{}); len(checkTimes) < 5; {
		start := now
		s.Retry(task, now)
		if task = takeNextTask(&s, &now); now-start != MinDelay {
			t.Fatalf("a retry waited %v, expected %v", now-start, MinDelay)
		}
		if s.Finish(task.Account); task.IsCheckDue() {
			checkTimes, task = append(checkTimes, now/time.Second), Task{CheckCount: task.CheckCount + 1}
		}
	}
	if expected := []time.Duration{5, 25, 105, 225, 345}; !slices.Equal(checkTimes, expected) {
		t.Errorf("the checks are due at %d s, expected %d", checkTimes, expected)
	}
}
