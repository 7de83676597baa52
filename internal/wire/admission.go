package wire

import "time"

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
	// PrefersRelay means that the server gets so many ballots that they should share datagrams to a relay.
	PrefersRelay bool
}

// OverloadStatus is what a Ping says about the sender's load of payments.
type OverloadStatus struct {
	// IsCongested means that requests wait in a long queue, and IsLimiting that the sender admits payments at a limited rate.
	IsCongested, IsLimiting bool
}

func (c *codec) codeAdmissionDelay(delay *time.Duration) {
	milliseconds := uint16(delay.Milliseconds())
	if codeVarint(c, &milliseconds); c.decoding {
		*delay = min(time.Duration(milliseconds)*time.Millisecond, MaxAdmissionDelay)
	}
}
