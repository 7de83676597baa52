package lies

import (
	"crypto/ed25519"
	"math"
	"slices"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/wire"
)

func alterPeerMessage(message wire.PeerMessage) {
	switch message := message.(type) {
	case *wire.QueryReply:
		applyLie("query_report", func() { forgeReports(message.Reports) })
	case *wire.Endorse:
		applyLie("endorsement", func() { randomizeBytes(message.MACs[random.IntN(serverCount)][:]) })
	case *wire.Propose:
		applyLie("proposal", func() { forgeProposals(message.Proposals) })
	case *wire.Certify:
		applyLie("certificate", func() { forgeProposals(message.Proposals) })
	case *wire.Close:
		applyLie("round", func() {
			message.HasLeft = true
			for index := range message.Rounds {
				message.Rounds[index].Round += pickValue[quorum.Round](0, 1, 5000)
			}
		})
	case *wire.IssueReply:
		applyLie("ticket", func() { forgeTickets(message) })
	case *wire.TicketCheckReply:
		applyLie("ticket_check", func() {
			message.Refused, message.Uptime = pickValue(nil, []uint16{0}), pickValue(0, message.Uptime+1<<20)
		})
	case *wire.CompareReply:
		applyLie("catch_up", func() { forgeBlocks(message.Blocks) })
	case *wire.DiffReply:
		applyLie("anti_entropy", func() {
			for _, block := range message.Blocks {
				for index := range block.Generations {
					block.Generations[index] += pickValue[coin.Generation](0, 0, 0, 1, 1000)
				}
			}
		})
	case *wire.Heartbeat:
		applyLie("heartbeat", func() { forgeHeartbeat(message) })
		applyLie("incarnation", func() { message.Set = forgeIncarnations(message.Set) })
	case *wire.SetReply:
		applyLie("incarnation", func() { message.Set = forgeIncarnations(message.Set) })
	case *wire.Ping:
		applyLie("load", func() {
			message.Queueing, message.Repair.Allowance = 10_000_000, pickValue[uint32](0, 1<<20)
		})
	}
}

func applyLie(name string, forge func()) {
	if drawLie(name) {
		forge()
	}
}

func forgeProposals(proposals []quorum.Proposal) {
	for index := range proposals {
		proposals[index].Record = forgeRecord(proposals[index].Record)
	}
}

func forgeTickets(reply *wire.IssueReply) {
	switch random.IntN(3) {
	case 0:
		reply.Refused = nil
		for index := range reply.Boxes {
			randomizeBytes(reply.Boxes[index][:])
		}
	case 1:
		for index := range reply.Roots {
			randomizeBytes(reply.Roots[index][:])
		}
	default:
		reply.Expiry = pickValue(0, reply.Expiry+1<<20)
	}
}

func forgeBlocks(blocks []wire.BlockReport) {
	for index := range blocks {
		block := &blocks[index]
		if random.IntN(2) == 0 {
			randomizeBytes(block.Digest[:])
		}
		if random.IntN(4) == 0 {
			block.Idle, block.Active = nil, nil
		}
		for index := range block.Idle {
			if random.IntN(10) == 0 {
				block.Idle[index].Record = forgeRecord(block.Idle[index].Record)
			}
		}
		for index := range block.Active {
			forgeReport(&block.Active[index].Report)
		}
	}
}

// forgeIncarnations invents an incarnation, or changes the horizons or the trust of those in set, or omits some.
func forgeIncarnations(set []replica.Incarnation) []replica.Incarnation {
	if len(set) == 0 && random.IntN(20) == 0 {
		invented := replica.Incarnation{
			Server: coin.ServerIndex(random.IntN(serverCount)), ID: random.Uint64(), Trust: replica.TrustEstablished,
		}
		if random.IntN(2) == 0 {
			invented.Number, invented.KeyNumber, invented.Signature = 1000, 1, make([]byte, ed25519.SignatureSize)
		}
		return []replica.Incarnation{invented}
	}
	choice := random.IntN(3)
	for index := range set {
		if choice == 0 {
			set[index].Horizon = math.MaxInt32
		} else {
			set[index].Trust = pickValue(replica.TrustNone, replica.TrustEstablished)
		}
	}
	return slices.DeleteFunc(set, func(replica.Incarnation) bool { return choice == 1 && random.IntN(2) == 0 })
}

func forgeHeartbeat(heartbeat *wire.Heartbeat) {
	switch random.IntN(5) {
	case 0: // It claims that the receiver has lost writes.
		heartbeat.Seen.Position += 1 << 20
	case 1: // It claims that the fleet has no coins.
		heartbeat.BlockCount = 0
		heartbeat.EmptyRanges = []uint16{0, 0xffff}
	case 2:
		heartbeat.Clock = pickValue(0, heartbeat.Clock+24*time.Hour)
	case 3:
		heartbeat.Live = 0
	default:
		heartbeat.Incarnations += 1000
	}
}
