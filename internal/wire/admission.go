package wire

import (
	"math"
	"time"
)

const (
	// MaxDatagramBatch is the most datagrams of one read. A read of that many shows a queue in the socket.
	MaxDatagramBatch = 64
	// MaxAdmissionDelay bounds Reply.AdmissionDelay.
	MaxAdmissionDelay = 16 * time.Second
)

// Load tells a wallet how to send its next payments. A wrong one can only delay them.
type Load struct {
	// NeedsAdmission means that the fleet is overloaded, so that a payment should start with an OpAdmit.
	NeedsAdmission bool
	// IsLasting means that this has been so for long, and will probably still be at the wallet's next payment.
	IsLasting bool
	// PrefersRelay means that the server gets so many ballots that they should share datagrams to a relay.
	PrefersRelay bool
}

// Delays tells a wallet how long to wait for other servers' replies to its ballots.
// Wrong ones can only delay a payment or a repair.
type Delays struct {
	// SlowSyncDelay is the longest delay that a serving peer has announced, apart from those of MaxSyncDelay.
	SlowSyncDelay SyncDelay
	// FleetRoundTrip is the server's round trip to its second most distant peer.
	FleetRoundTrip CoarseRoundTrip
	// AbsentCount is the number of its peers that do not serve, or have MaxSyncDelay.
	AbsentCount uint8
}

// CoarseRoundTrip is a round trip in roundTripUnit, rounded down.
type CoarseRoundTrip uint8

const roundTripUnit = 4 * time.Millisecond

// ConvertRoundTrip returns the CoarseRoundTrip of roundTrip, which is at most about a second.
func ConvertRoundTrip(roundTrip time.Duration) CoarseRoundTrip {
	return CoarseRoundTrip(min(roundTrip/roundTripUnit, math.MaxUint8))
}

// GetDuration returns r as a duration.
func (r CoarseRoundTrip) GetDuration() time.Duration { return time.Duration(r) * roundTripUnit }

// SyncDelay is how long changes have lately waited for a server's disk, in syncDelayUnit, rounded down.
type SyncDelay uint8

const (
	syncDelayUnit = 250 * time.Millisecond
	// MaxSyncDelay stands for 4 s or more. Nobody waits for such a server.
	MaxSyncDelay SyncDelay = 16
)

// ConvertSyncDelay returns the SyncDelay of delay.
func ConvertSyncDelay(delay time.Duration) SyncDelay {
	return SyncDelay(min(delay/syncDelayUnit, time.Duration(MaxSyncDelay)))
}

// GetDuration returns an upper bound of d, or 0 for a fast disk.
func (d SyncDelay) GetDuration() time.Duration {
	if d == 0 {
		return 0
	}
	return time.Duration(min(d, MaxSyncDelay-1)+1) * syncDelayUnit
}

// OverloadStatus is what a Ping says about the sender's load of payments.
type OverloadStatus struct {
	// IsCongested means that requests wait in a long queue, and IsLimiting that the sender admits payments at a limited rate.
	IsCongested, IsLimiting bool
	SyncDelay               SyncDelay
}

func (c *codec) codeAdmissionDelay(delay *time.Duration) {
	milliseconds := uint16(delay.Milliseconds())
	if codeVarint(c, &milliseconds); c.decoding {
		*delay = min(time.Duration(milliseconds)*time.Millisecond, MaxAdmissionDelay)
	}
}
