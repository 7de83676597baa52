package checker

import (
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/wire"
)

// Wallet takes the record of one wallet, across its restarts. It is not safe
// for concurrent use. A copy of a wallet needs a Wallet of its own.
type Wallet struct {
	checker   *Checker
	index     uint32
	transfers map[coin.Version]*transfer
	tickets   []issuedTicket
	fixes     []sentFix
}

// NewWallet returns the record of the wallet at index.
func (c *Checker) NewWallet(index int) Wallet { return Wallet{checker: c, index: uint32(index)} }

// ObserveRequest records one transmission of request, which it may retain.
func (w *Wallet) ObserveRequest(server coin.ServerIndex, request *wire.Request) {
	switch request.Op {
	case wire.OpVote:
		w.observeBallots(server, request)
	case wire.OpFix:
		w.observeFixRequest(server, request)
	default:
	}
}

// ObserveReply records reply to request, which was first transmitted at sentAt.
// It may retain both.
func (w *Wallet) ObserveReply(server coin.ServerIndex, request *wire.Request, reply *wire.Reply, sentAt time.Duration) {
	if reply.Status != wire.StatusOK {
		return
	}
	exchange := w.checker.newExchange(server, request.Op, reply, sentAt)
	for position, version := range request.Coins[:min(len(request.Coins), len(reply.Reports))] {
		report := newReport(reply, position)
		w.addEvidence(exchange, version.Coin, report)
		w.checker.observeReport(exchange, version.Coin, report)
	}
	if len(reply.Results) != len(request.Coins) {
		return
	}
	switch request.Op {
	case wire.OpTicket:
		w.observeTicket(exchange, request, reply)
	case wire.OpFix:
		w.observeFixReply(exchange, request, reply)
	default:
	}
	for position, result := range reply.Results {
		w.checker.observeResult(exchange, request.Coins[position], result)
	}
}
