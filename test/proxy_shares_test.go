//go:build unix

package test

import (
	"slices"

	"example.com/lodestone/internal/channel"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/protocol/ticket"
	"example.com/lodestone/internal/wire"
)

// shareScope is what a key share is valid for.
type shareScope struct {
	target  coin.ServerIndex
	version coin.Version
}

// shareTable holds the key shares with which a proxy opens fixes, and the memos with which it opens ticket boxes.
type shareTable struct {
	byScope map[shareScope]*channel.Shares
	memos   map[coin.Version]coin.Memo
}

func newShareTable() shareTable {
	return shareTable{map[shareScope]*channel.Shares{}, map[coin.Version]coin.Memo{}}
}

func (t shareTable) addShare(scope shareScope, issuer coin.ServerIndex, share ticket.Share) {
	if t.byScope[scope] == nil {
		t.byScope[scope] = &channel.Shares{Target: scope.target, Version: scope.version}
	}
	t.byScope[scope].Values[issuer] = share
}

// addReply learns from a reply to the wallet with seed.
func (t shareTable) addReply(seed coin.Seed, m *message) {
	for index, ballot := range m.request.Ballots {
		t.memos[m.request.Coins[index].Next()] = ballot.Memo
	}
	if index := slices.Index(m.reply.Results, replica.ResultPass); m.reply.Op == wire.OpTicket && index >= 0 {
		t.addShare(shareScope{m.request.Target, m.request.Coins[index]}, coin.ServerIndex(m.server), m.reply.Share)
	}
	if m.reply.Collect != nil {
		for _, boxed := range m.reply.Collect.Tickets {
			t.addBox(seed, m.request.Target, m.request.Coins, m.reply.Collect.Epoch, boxed)
		}
	}
	if m.reply.Notice == nil {
		return
	}
	for _, repair := range m.reply.Notice.Repairs {
		if repair.Tickets != nil {
			for _, boxed := range repair.Tickets.Tickets {
				t.addBox(seed, repair.Target, repair.Coins, repair.Tickets.Epoch, boxed)
			}
		}
	}
}

func (t shareTable) addBox(
	seed coin.Seed, target coin.ServerIndex, coins []coin.Version, epoch quorum.Epoch, boxed wire.BoxedTicket,
) {
	var covered []coin.Version
	var claims ticket.Claims
	var numbers ticket.Numbers
	for index := range wire.ListCovered(len(coins), boxed.Omitted) {
		version := coins[index]
		tag := coin.BuildTag(coin.ComputeRoot(version, seed.DeriveTokens(version, coin.MaxServers)), t.memos[version])
		covered, numbers = append(covered, version), numbers.Add(seed.DeriveNumber(version, boxed.Issuer))
		claims = claims.Add(version.Coin, quorum.Record{Generation: version.Generation, Tag: tag})
	}
	context := ticket.BoxContext{Issuer: boxed.Issuer, Target: target, Epoch: epoch, Process: boxed.Process, Expiry: boxed.Expiry, Claims: claims.Sum()}
	if _, share, isValid := context.OpenBox(numbers, boxed.Box); isValid {
		t.addShare(shareScope{target, covered[0]}, boxed.Issuer, share)
	}
}
