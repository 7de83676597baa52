package checker

import (
	"slices"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/wire"
)

// transfer is one wallet's evidence for the version that it tries to create.
type transfer struct {
	version coin.Version
	tag     coin.Tag
	tallies []tally
	// acknowledged holds the servers that stored the new AN, as of losses.
	acknowledged ServerSet
	losses       uint32
}

// tally counts the attestations of one epoch: votes of one round, or records.
type tally struct {
	epoch    quorum.Epoch
	round    uint32
	isRecord bool
	servers  ServerSet
}

// GetBallotTag returns the tag for which the OpVote request asks server to vote at position.
func GetBallotTag(server coin.ServerIndex, request *wire.Request, position int) coin.Tag {
	ballot := &request.Ballots[position]
	return coin.BuildTag(ballot.Path.ComputeRoot(request.Coins[position].Next(), server, ballot.Number.DeriveToken()), ballot.Memo)
}

func (w *Wallet) observeBallots(server coin.ServerIndex, request *wire.Request) {
	for position, spent := range request.Coins {
		if w.transfers[spent] != nil {
			continue
		}
		isSaved := false
		w.checker.updateCoin(w.checker.config.Coins.GetCoinIndex(spent.Coin), func(state *coinState) {
			state.isTouched = true
			isSaved = state.owner == w.index && state.generation > spent.Generation
		})
		if isSaved {
			continue
		}
		if w.transfers == nil {
			w.transfers = map[coin.Version]*transfer{}
		}
		w.transfers[spent] = &transfer{version: spent.Next(), tag: GetBallotTag(server, request, position), losses: w.checker.lossCount.Load()}
	}
}

func (w *Wallet) addEvidence(e exchange, id coin.ID, r report) {
	if r.isFenced {
		return
	}
	if t := w.transfers[coin.Version{Coin: id, Generation: r.generation}]; t != nil && r.hasVote && r.vote == t.tag {
		t.addAttestation(tally{epoch: e.epoch, round: r.round}, e.server)
		w.addAcknowledgement(t, e)
	} else if t := w.transfers[coin.Version{Coin: id, Generation: r.generation - 1}]; t != nil && r.tag == t.tag {
		t.addAttestation(tally{epoch: e.epoch, isRecord: true}, e.server)
		if r.hasNumber {
			w.addAcknowledgement(t, e)
		}
	}
}

func (w *Wallet) addAcknowledgement(t *transfer, e exchange) {
	w.checker.dropLostAcknowledgements(t)
	if e.isCurrent {
		t.acknowledged |= newServerSet(e.server)
	}
}

func (t *transfer) addAttestation(key tally, server coin.ServerIndex) {
	position := slices.IndexFunc(t.tallies, func(other tally) bool { other.servers = 0; return other == key })
	if position < 0 {
		position, t.tallies = len(t.tallies), append(t.tallies, key)
	}
	t.tallies[position].servers |= newServerSet(server)
}

// isSaved reports whether one epoch has 13 records, or 19 servers that hold the
// record or a vote of one round.
func (t *transfer) isSaved() bool {
	for _, votes := range t.tallies {
		servers := votes.servers
		for _, records := range t.tallies {
			if records.isRecord && records.epoch == votes.epoch {
				servers |= records.servers
			}
		}
		if servers.count() >= fastMajority || votes.isRecord && servers.count() >= majority {
			return true
		}
	}
	return false
}

// ObserveRejection records that the wallet gave up its transfer of spent.
func (w *Wallet) ObserveRejection(spent coin.Version) {
	delete(w.transfers, spent)
	if len(w.transfers) == 0 {
		w.transfers = nil
	}
}

// ObserveSave records that the wallet declared version saved. A wallet that
// crashed may declare the same version again.
func (w *Wallet) ObserveSave(version coin.Version) {
	c := w.checker
	spent := coin.Version{Coin: version.Coin, Generation: version.Generation - 1}
	t := w.transfers[spent]
	w.ObserveRejection(spent)
	if t == nil {
		t = &transfer{}
	}
	index := c.config.Coins.GetCoinIndex(version.Coin)
	c.updateCoin(index, func(state *coinState) {
		if version.Generation == state.generation && state.owner == w.index {
			return
		}
		if version.Generation != state.generation+1 {
			c.AddViolation(RuleDoubleSave, "wallet %d saved generation %d of coin %d while wallet %d had saved generation %d",
				w.index, version.Generation, version.Coin, state.owner, state.generation)
			return
		}
		if !t.isSaved() {
			c.AddViolation(RuleSaveWithoutQuorum, "wallet %d saved generation %d of coin %d on the attestations %+v, expected %d records or %d votes",
				w.index, version.Generation, version.Coin, t.tallies, majority, fastMajority)
		}
		previousOwner := state.owner
		state.generation, state.owner, state.tagPrefix = version.Generation, w.index, getTagPrefix(t.tag)
		state.showedCurrent, state.showedPrevious = 0, state.showedCurrent
		c.dropLostAcknowledgements(t)
		c.markTransferred(index, state, previousOwner, t.acknowledged)
	})
}
