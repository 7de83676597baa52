package flow

import (
	"slices"
	"testing"
	"time"
)

type testMessage struct{ isObsolete bool }

func (m *testMessage) IsObsolete() bool { return m.isObsolete }

func TestTimeoutDoublesAfterEveryThirdTransmission(t *testing.T) {
	var queue RetryQueue[*testMessage]
	var dueTimes []time.Duration
	queue.Push(&testMessage{}, 1, 0)
	for now := range time.Duration(1000) {
		if message, sendCount := queue.PopDue(MaxSendCount, 10, now); sendCount > 0 {
			if dueTimes = append(dueTimes, now); sendCount < MaxSendCount {
				queue.Push(message, sendCount+1, now)
			}
		}
	}
	if expected := []time.Duration{10, 20, 30, 50, 70, 90, 130, 170}; !slices.Equal(dueTimes, expected) {
		t.Errorf("the message was due at %v, expected %v", dueTimes, expected)
	}
}

func TestPopDuePrefersFewTransmissionsAndSkipsObsoleteMessages(t *testing.T) {
	var queue RetryQueue[*testMessage]
	messages := []testMessage{{}, {isObsolete: true}, {}, {}}
	for index, sendCount := range []int{2, 1, 1, 1} {
		queue.Push(&messages[index], sendCount, time.Duration(index))
	}
	for index, test := range []struct {
		maxSendCount int
		expected     *testMessage
	}{{2, &messages[2]}, {2, &messages[3]}, {1, nil}, {2, &messages[0]}, {MaxSendCount, nil}} {
		if message, _ := queue.PopDue(test.maxSendCount, 1, time.Second); message != test.expected {
			t.Errorf("call %d returned message %p, expected %p", index, message, test.expected)
		}
	}
}

func TestAnsweredMessagesDoNotAccumulateWithoutPopDue(t *testing.T) {
	var queue RetryQueue[*testMessage]
	awaited := &testMessage{}
	queue.Push(awaited, 1, 0)
	for range 10_000 {
		message := &testMessage{}
		queue.Push(message, 1, 0)
		message.isObsolete = true
	}
	length := queue.levels[0].Len()
	if message, _ := queue.PopDue(1, 0, 0); length > 100 || message != awaited {
		t.Errorf("the queue had %d entries and returned %p, expected at most 100 and %p", length, message, awaited)
	}
}
