package simulator

import (
	"slices"

	"example.com/lodestone/internal/channel"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/wire"
)

// deliverForgedResult precedes the delivery of envelope. If that is the unencrypted result of a fix, it gives
// port a copy with the same MAC in which every coin passes at a later stamp. No wallet may accept that copy.
func (w *world) deliverForgedResult(envelope wire.Envelope, port uint16) {
	plaintext, isSigned := channel.GetUnverifiedPlaintext(envelope.Frame)
	if !isSigned {
		return
	}
	reply, err := wire.ParseReply(plaintext)
	if err != nil || reply.Status != wire.StatusOK {
		return
	}
	reply.Results = slices.Repeat([]replica.Result{replica.ResultPass}, len(reply.Results))
	reply.Stamp += 1 << 10
	envelope.Frame = reply.Append(slices.Clone(envelope.Frame[:channel.MinReplyOverhead]))
	w.coverage[pathResultForged]++
	w.checker.currentReply = replyOrigin{isForged: true}
	w.deliverEnvelope(envelope, port)
}
