package flow

import (
	"time"

	"example.com/lodestone/internal/fifo"
)

const (
	// MaxSendCount is how often a message of a RetryQueue is sent in all.
	MaxSendCount = 8
	// sendsPerDoubling is the number of transmissions after which the timeout doubles.
	sendsPerDoubling = 3
)

// Message is anything that awaits an answer.
type Message interface {
	// IsObsolete reports whether the message needs no further transmission.
	IsObsolete() bool
}

type sentMessage[T Message] struct {
	message T
	sentAt  time.Duration
}

// IsObsolete implements fifo.Element.
func (e sentMessage[T]) IsObsolete() bool { return e.message.IsObsolete() }

// RetryQueue schedules the repetition of many messages that share one timeout. The zero RetryQueue is empty.
type RetryQueue[T Message] struct {
	// Element i holds the messages that were sent i+1 times. They share a timeout, so the oldest is due first.
	levels [MaxSendCount]fifo.CompactingQueue[sentMessage[T]]
}

// Push adds message, whose transmission number sendCount, from 1 to MaxSendCount, was at now.
func (q *RetryQueue[T]) Push(message T, sendCount int, now time.Duration) {
	q.levels[sendCount-1].Push(sentMessage[T]{message, now})
}

// PopDue removes a message that has timed out after at most maxSendCount transmissions, and returns it with
// their number. It prefers the fewest transmissions, and returns a sendCount of 0 if no message is due.
func (q *RetryQueue[T]) PopDue(maxSendCount int, timeout, now time.Duration) (message T, sendCount int) {
	for index := range q.levels[:maxSendCount] {
		level := &q.levels[index]
		for level.Len() > 0 && level.At(0).message.IsObsolete() {
			level.Pop()
		}
		if level.Len() > 0 && now-level.At(0).sentAt >= timeout<<(index/sendsPerDoubling) {
			return level.Pop().message, index + 1
		}
	}
	return message, 0
}
