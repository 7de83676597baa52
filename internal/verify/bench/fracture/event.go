package fracture

import (
	"encoding/binary"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/verify/checker"
)

type reply struct {
	*checker.Event
	// isCurrent is false if the reply may predate the server's last loss of data.
	isCurrent bool
}

// acknowledgements holds the servers that had stored a new AN when the Tracker's lossCount was lossCount.
type acknowledgements struct {
	servers   checker.ServerSet
	lossCount uint32
}

func getTagPrefix(tag checker.Tag) uint64 { return binary.LittleEndian.Uint64(tag[:]) }

// ObserveFixRequest takes one transmission of a fix.
func (t *Tracker) ObserveFixRequest(e *checker.Event) {
	for _, version := range e.Coins {
		index := t.config.Coins.GetCoinIndex(coin.ID(version[0]))
		t.updateCoin(index, func(state *coinState) {
			if version[1] != state.generation {
				return
			}
			if added := state.missing &^ state.fix.Servers & (1 << e.Server); added != 0 {
				t.servers[e.Server].inspections.addFixed(t.config.Now(), uint32(index))
				t.markStored(index, added)
				state.fix.Servers |= added
				state.fix.FailedAt = max(state.fix.FailedAt, toMilliseconds(e.Time.Duration()))
			}
			state.isFixSent = true
		})
	}
}

// ObserveReply takes a reply with the status ok that the checker has accepted as well-formed.
func (t *Tracker) ObserveReply(e *checker.Event) {
	r := reply{e, t.servers[e.Server].observeReply(e)}
	if len(e.Reports)+len(e.Results) == 0 {
		return
	}
	for position, version := range e.Coins {
		index := t.config.Coins.GetCoinIndex(coin.ID(version[0]))
		t.updateCoin(index, func(state *coinState) {
			if len(e.Reports) > 0 {
				t.observeReport(r, index, state, &e.Reports[position])
			} else if version[1] == state.generation {
				t.observeResult(r, index, state, e.Results[position])
			}
		})
	}
}

func (t *Tracker) observeReport(e reply, index int, state *coinState, report *checker.Report) {
	hasVote := report.Vote != checker.Tag{}
	holdsRecord := report.Generation == state.generation && (state.generation == 1 || getTagPrefix(report.Tag) == state.tagPrefix)
	switch {
	case report.IsFenced:
		return
	case hasVote && !report.VoteLacksNumber && report.Generation+1 == state.generation &&
		getTagPrefix(report.Vote) == state.tagPrefix,
		holdsRecord && report.HasNumber:
		t.markPassing(e, index, state)
	case holdsRecord && !hasVote:
		t.markFailing(e, index, state)
	}
	if hasVote && !report.VoteLacksNumber && report.Generation == state.generation {
		t.addAcknowledgement(e, index, report.Vote)
	} else if report.HasNumber && report.Generation == state.generation+1 {
		t.addAcknowledgement(e, index, report.Tag)
	}
}

// observeResult takes an issuer's or a target's answer. An issuer's "older" may hide
// the AN in an unconfirmed vote, and its "pass" may rest on a Merkle path alone.
func (t *Tracker) observeResult(e reply, index int, state *coinState, result string) {
	if result == "no_number" {
		t.markFailing(e, index, state)
	} else if result == "pass" && e.Op == "fix" {
		t.markPassing(e, index, state)
	}
}

func (t *Tracker) addAcknowledgement(e reply, index int, tag checker.Tag) {
	if unsaved := t.stripes[index%stripeCount].unsaved; e.isCurrent {
		acknowledged := t.dropLostServers(unsaved[getTagPrefix(tag)])
		acknowledged.servers |= 1 << e.Server
		unsaved[getTagPrefix(tag)] = acknowledged
	}
}

// dropLostServers returns a without the servers that have lost data since.
func (t *Tracker) dropLostServers(a acknowledgements) acknowledgements {
	lossCount := t.lossCount.Load()
	for server := 0; server < checker.ServerCount && lossCount != a.lossCount; server++ {
		if t.servers[server].lossNumber.Load() > a.lossCount {
			a.servers &^= 1 << server
		}
	}
	return acknowledgements{a.servers, lossCount}
}

// ObserveSave records that wallet saved version under tag. It ignores a repeated save.
func (t *Tracker) ObserveSave(wallet int, version checker.Version, tag checker.Tag, at time.Duration) {
	index := t.config.Coins.GetCoinIndex(coin.ID(version[0]))
	t.updateCoin(index, func(state *coinState) {
		if version[1] <= state.generation {
			return
		}
		t.keepEarlierFix(index, state, at)
		unsaved, previousOwner := t.stripes[index%stripeCount].unsaved, state.owner
		state.generation, state.owner, state.tagPrefix = version[1], uint32(wallet), getTagPrefix(tag)
		t.markTransferred(index, state, previousOwner, t.dropLostServers(unsaved[state.tagPrefix]).servers, at)
		delete(unsaved, state.tagPrefix)
	})
}
