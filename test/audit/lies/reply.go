package lies

import (
	"math"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/wire"
)

const serverCount = 25

func alterReply(reply *wire.Reply) {
	if reply.Status != wire.StatusOK {
		return
	}
	switch {
	case reply.Op == wire.OpVote && drawLie("vote_report"):
		forgeReports(reply.Reports)
		reply.WasSpent, reply.LacksVotes = random.IntN(2) == 0, random.IntN(2) == 0
	case reply.Op == wire.OpCheck && drawLie("check_report"):
		forgeReports(reply.Reports)
	case reply.Op == wire.OpFix && drawLie("fix_result"):
		forgeResults(reply.Results)
	case reply.Op == wire.OpTicket && drawLie("ticket"):
		randomizeBytes(reply.Ticket.MAC[:])
	case reply.Op == wire.OpPoll && drawLie("notice"):
		forgeNotice(reply.Notice)
	case reply.Op == wire.OpCollect && drawLie("relayed_tickets"):
		forgeCollection(reply.Collect)
	case reply.Op == wire.OpScan && drawLie("scan"):
		reply.Scan.Records, reply.Scan.Votes, reply.Scan.HasFence = nil, nil, false
		reply.Scan.Limit, reply.Scan.EmptyCount = pickValue(0, reply.Scan.Limit), pickValue[uint32](0, 1<<28)
	case reply.Op == wire.OpFreeIDs && drawLie("free_ids"):
		reply.IDRuns = pickValue([]uint32{0, 1 << 16}, []uint32{1 << 20, 1 << 10})
	case drawLie("reply_header"):
		forgeHeader(reply)
	}
}

func forgeHeader(reply *wire.Reply) {
	switch random.IntN(4) {
	case 0:
		reply.Epoch = quorum.Epoch(random.Uint64())
	case 1:
		reply.Incarnations += pickValue[uint32](1, 1000)
	case 2:
		reply.Stamp = pickValue(0, reply.Stamp+1<<20)
	default:
		reply.FleetSequence++
	}
}

func forgeResults(results []replica.Result) {
	for index := range results {
		results[index] = pickValue(replica.ResultPass, replica.ResultSuperseded, replica.ResultBadProof,
			replica.ResultTransferPending, replica.ResultTicketRefused)
	}
}

func forgeCollection(collection *wire.CollectReply) {
	switch random.IntN(3) {
	case 0:
		for index := range collection.Tickets {
			randomizeBytes(collection.Tickets[index].Box[:])
		}
	case 1:
		for index := range collection.Roots {
			randomizeBytes(collection.Roots[index][:])
		}
	default:
		*collection = wire.CollectReply{State: wire.CollectWaiting, Wait: time.Hour}
	}
}

func forgeNotice(notice *wire.Notice) {
	switch random.IntN(5) {
	case 0: // It hides the recoveries and their repairs.
		notice.Recoveries, notice.Repairs, notice.QueueDelay = nil, nil, time.Hour
	case 1: // It claims that the recoveries have lost nothing.
		notice.Repairs = nil
		for index := range notice.Recoveries {
			notice.Recoveries[index].Horizon = math.MaxInt32
		}
	case 2: // It invents recoveries, whose numbers real ones may take later.
		notice.Recoveries = nil
		for server := range coin.ServerIndex(serverCount) {
			notice.Recoveries = append(notice.Recoveries, wire.Recovery{
				Server: server, To: pickValue[uint32](20, 1000), Horizon: pickValue[replica.Stamp](0, math.MaxInt32),
			})
		}
	case 3:
		notice.Serving = 0
	default:
		for _, repair := range notice.Repairs {
			if repair.Tickets != nil {
				forgeCollection(repair.Tickets)
			}
		}
		for _, result := range notice.Results {
			randomizeBytes(result.Frame)
		}
	}
}
