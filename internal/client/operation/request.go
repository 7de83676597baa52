package operation

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strconv"
	"time"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
)

// The sizes of a request's digest are part of the stored format.
const (
	// DigestSize is that of every request but a deferred send.
	DigestSize = 16
	// DeferredSendDigestSize is that of a deferred send without a key.
	DeferredSendDigestSize = 8
)

// Request is a valid send, receive, mint, cancel or rotate.
type Request struct {
	Kind Kind
	Time time.Time
	// Key is the caller's idempotency key, or empty.
	Key string
	// RestoreID is the one that was current when the caller created Key, or 0.
	RestoreID client.RestoreID
	// IsDeferred keeps an operation without a Key unreported until [Machine.StartMarkReported].
	IsDeferred bool
	// Destination is part of the automatic key of a deferred send.
	Destination string

	// Count is the amount of a mint, or of a send without IDs.
	Count int
	// MaxAmount is that of the client.Order of a send. MaxCoins is that of a send, or of the change of a receive.
	MaxAmount, MaxCoins int
	// MaxBalance, unless it is 0, is the most that the held and incoming coins may be worth after a receive or mint.
	MaxBalance int64
	// Denomination is the value of each coin of a mint, or 0 if its driver chooses.
	Denomination int
	// IsAllOrNothing makes a receive refund its coins unless it gets all. With a Price, which
	// is at most the value of Offers, it otherwise pays back the rest as change.
	IsAllOrNothing bool
	Price          int
	// Peer is set only by a host, in the steps of a transfer between its accounts.
	Peer *Peer
	// IDs names the coins of a send, cancel or rotate. Without IDs and
	// PaymentID, a cancel takes every sent coin, and a rotate every owned one.
	IDs []coin.ID
	// PaymentID is the send that a cancel takes back, or 0.
	PaymentID uint64
	// TakesRestored is the user's consent that a rotate voids forgotten payments.
	TakesRestored bool
	// Offers holds the coins of a receive, and Payment their encoding.
	Offers  []client.Offer
	Payment []byte
}

// buildRecord returns the operation that r stores unless it is a repeat. ids is r.IDs, ascending and distinct.
func (r *Request) buildRecord(ids []coin.ID) *Record {
	record := &Record{Kind: r.Kind, Time: r.Time, Key: r.Key, Peer: r.Peer, ResultState: r.getResultState()}
	parameters, size := r.Payment, DigestSize
	switch {
	case r.Kind == KindSend && record.IsUnreported():
		parameters, size = fmt.Appendf(nil, "%d %v %s", r.Count, r.IDs, r.Destination), DeferredSendDigestSize
	case r.Kind == KindSend:
		parameters = fmt.Append(nil, r.Count, ids)
	case r.Kind == KindMint:
		parameters = strconv.AppendInt(nil, int64(r.Count), 10)
	case r.Kind == KindCancel:
		parameters = fmt.Append(nil, r.PaymentID, ids, r.PaymentID == 0 && ids == nil)
	case r.Kind == KindRotate && r.TakesRestored:
		parameters = fmt.Appendf(nil, "%v restored", ids)
	case r.Kind == KindRotate:
		parameters = fmt.Append(nil, ids)
	}
	digest := sha256.Sum256(parameters)
	if r.MaxAmount != 0 || r.Denomination != 0 || r.IsAllOrNothing {
		digest = sha256.Sum256(fmt.Append(digest[:], r.MaxAmount, r.Denomination, r.IsAllOrNothing, r.Price))
	}
	if r.Peer != nil {
		digest = sha256.Sum256(append(digest[:], r.Peer.Account...))
	}
	record.RequestDigest = digest[:size]
	return record
}

// getResultState returns the state in which a new operation of r is stored. A send has its
// result as soon as it is stored, and a finished rotate is never repeated, since another does no harm.
func (r *Request) getResultState() ResultState {
	switch {
	case r.Key != "" || r.Kind == KindRotate || r.Kind == KindSend && !r.IsDeferred:
		return ResultNotDue
	case r.IsDeferred:
		return DeliveryDue
	default:
		return ResultDue
	}
}

func (r *Request) getRequester() client.Requester {
	return client.Requester{Key: r.Key, RestoreID: r.RestoreID, MayRepay: r.mayRepay()}
}

// isSelection reports whether the wallet's state decides which coins r transfers to itself.
func (r *Request) isSelection() bool {
	return r.Kind == KindRotate || r.Kind == KindCancel && r.PaymentID == 0
}

// sortIDs returns ids in ascending order without duplicates, or nil if there are none.
func sortIDs(ids []coin.ID) []coin.ID { return slices.Compact(slices.Sorted(slices.Values(ids))) }
