// Package repair is a server's two roles in majority-ticket repair. As an [Issuer]
// it vouches for coins that pass on it. As a [Target] it verifies the tickets of a
// fix, checks them with their issuers, and installs the AN. Neither does I/O.
package repair

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/protocol/ticket"
	"example.com/lodestone/internal/server/membership"
	"example.com/lodestone/internal/store"
	"example.com/lodestone/internal/wire"
)

// Issuer issues and validates tickets. It stores nothing, takes no lock of its own, and is safe for concurrent use.
type Issuer struct {
	Self  coin.ServerIndex
	Store *store.Store
	// Keys holds this process's key for each target.
	Keys  *[coin.MaxServers]atomic.Pointer[ticket.Key]
	Clock *membership.Clock

	// clockOffset turns the boot clock into the time of expiries. It is set once.
	clockOffset    time.Duration
	setClockOffset sync.Once
	checkedCount   atomic.Uint64
}

// getUptime returns the time of expiries, which advances with the boot clock alone. It starts at
// the fleet's logical time only so that the expiries of a fix are close, and take fewer bytes.
func (i *Issuer) getUptime(now time.Duration) time.Duration {
	i.setClockOffset.Do(func() {
		i.clockOffset = min(max(i.Clock.GetTime(now), 0), math.MaxInt32*ticket.TimeUnit) + time.Minute - now
	})
	return now + i.clockOffset
}

// IssueTicket sets the Results of reply and, if a coin of request passes, its Ticket and Share.
// It reports whether it issued one. claims is scratch space.
func (i *Issuer) IssueTicket(request *wire.Request, reply *wire.Reply, epoch quorum.Epoch, claims *ticket.Claims, now time.Duration) bool {
	key := i.Keys[request.Target].Load()
	*claims = (*claims)[:0]
	for index, version := range request.Coins {
		proof, state := &request.Proofs[index], i.Store.Get(version.Coin)
		var root *coin.Root
		if proof.Path != nil {
			root = new(proof.Path.ComputeRoot(version, i.Self, proof.Number.DeriveToken()))
		}
		//safeguard:replace key-share-needs-ticket result => if index == 0 { reply.Share = key.DeriveShare(epoch, version) }; result
		result := state.AuthorizeTicket(version.Generation, proof.Number, root)
		if reply.Results = append(reply.Results, result); result != replica.ResultPass {
			continue
		}
		if len(*claims) == 0 {
			reply.Share = key.DeriveShare(epoch, version)
		}
		*claims = claims.Add(version.Coin, state.Record)
	}
	if len(*claims) == 0 {
		return false
	}
	expiry := ticket.ComputeExpiry(i.getUptime(now))
	reply.Ticket = wire.Ticket{Issuer: i.Self, Expiry: expiry, MAC: key.SignTicket(epoch, expiry, claims.Sum())}
	return true
}

// prefetchSize is how many coins' cache misses overlap.
const prefetchSize = 32

// ValidateTickets says for which coins of check this server would not issue a ticket now. The target has
// verified the tags, and a record keeps its tag within one process and epoch, so generations suffice.
// The reply needs no sync: the ticket left only after its record was synced, and a later change only refuses.
func (i *Issuer) ValidateTickets(check *wire.TicketCheck, view *membership.View, now time.Duration) *wire.TicketCheckReply {
	reply := &wire.TicketCheckReply{
		Exchange: wire.Exchange{ID: check.ID, Epoch: view.Epoch}, Process: view.Processes[i.Self], Uptime: ticket.RoundUptime(i.getUptime(now)),
	}
	for index, version := range check.Coins {
		if index%prefetchSize == 0 {
			i.Store.PrefetchSummaries(check.Coins[index:min(index+prefetchSize, len(check.Coins))])
		}
		if !i.canIssueTicket(version) {
			reply.Refused = append(reply.Refused, uint16(index))
		}
	}
	i.checkedCount.Add(uint64(len(check.Coins)))
	return reply
}

func (i *Issuer) canIssueTicket(version coin.Version) bool {
	if generation, _, isIdle := i.Store.GetSummary(version.Coin); isIdle {
		//safeguard:replace issuer-approves-only-own-generation generation == version.Generation => generation > 0
		return generation == version.Generation
	}
	state := i.Store.Get(version.Coin)
	return state.Record.Generation == version.Generation && state.CanIssueTicket()
}

// GetCheckedCount returns for how many coins ValidateTickets has answered.
func (i *Issuer) GetCheckedCount() uint64 { return i.checkedCount.Load() }

// IssueBoxes sets the Expiry, Boxes, Refused and Roots of reply, and returns the number of its tickets. Anyone may
// ask, since only the holder of the covered coins' ANs can open a box. The reply must wait for a sync.
func (i *Issuer) IssueBoxes(request *wire.IssueRequest, reply *wire.IssueReply, now time.Duration) (ticketCount int) {
	reply.Expiry, reply.Boxes = ticket.ComputeExpiry(i.getUptime(now)), make([]ticket.Box, len(request.Lengths))
	context := ticket.BoxContext{Issuer: i.Self, Target: request.Target, Epoch: reply.Epoch, Process: uint32(reply.Process), Expiry: reply.Expiry}
	key, index := i.Keys[request.Target].Load(), 0
	if request.RootIssuer == i.Self {
		reply.Roots = make([]coin.Root, len(request.Coins))
	}
	var claims ticket.Claims
	var numbers ticket.Numbers
	for listIndex, length := range request.Lengths {
		claims, numbers = claims[:0], numbers[:0]
		var share ticket.Share
		for end := index + int(length); index < end; index++ {
			if index%prefetchSize == 0 {
				i.prefetchCoins(request.Coins[index:min(index+prefetchSize, len(request.Coins))])
			}
			version := request.Coins[index]
			state := i.Store.Get(version.Coin)
			//safeguard:replace relay-box-needs-passing-coin state.AuthorizeTicket(version.Generation, state.Number, nil) != replica.ResultPass => state.Record.Generation != version.Generation
			if state.AuthorizeTicket(version.Generation, state.Number, nil) != replica.ResultPass {
				reply.Refused = append(reply.Refused, uint16(index))
				continue
			}
			if len(claims) == 0 {
				share = key.DeriveShare(reply.Epoch, version)
			}
			if reply.Roots != nil {
				reply.Roots[index] = state.Record.Tag.GetRoot()
			}
			claims, numbers = claims.Add(version.Coin, state.Record), numbers.Add(state.Number)
		}
		if len(claims) > 0 {
			context.Claims = claims.Sum()
			reply.Boxes[listIndex] = context.SealBox(numbers, key.SignTicket(reply.Epoch, reply.Expiry, context.Claims), share)
			ticketCount++
		}
	}
	return ticketCount
}

func (i *Issuer) prefetchCoins(versions []coin.Version) {
	var ids [prefetchSize]coin.ID
	for index, version := range versions {
		ids[index] = version.Coin
	}
	i.Store.Prefetch(ids[:len(versions)])
}
