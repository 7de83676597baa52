package explorer

import (
	"fmt"
	"strings"

	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
)

// stateID is an index of stateTable.states. The zero stateID is no state.
type stateID uint8

// stateTable numbers the servers' states, so that a world is a few bytes.
type stateTable struct {
	states []replica.State
	ids    map[replica.State]stateID
	// attestations holds, for each state, the bits of the certificates that it endorses.
	attestations []uint16
}

func newStateTable() stateTable {
	return stateTable{states: make([]replica.State, 1), attestations: make([]uint16, 1), ids: map[replica.State]stateID{}}
}

// certificates holds every certificate without its Count. Its indexes are the bits of groupState.attested.
var certificates = func() (all []replica.Certificate) {
	for _, record := range nextRecords {
		for round := range quorum.Round(roundLimit) {
			all = append(all, replica.Certificate{Record: record, Round: round}, replica.Certificate{Record: record, Round: round, IsLock: true})
		}
	}
	return all
}()

func (t *stateTable) getID(state replica.State) stateID {
	state = normalizeState(state)
	if id, exists := t.ids[state]; exists {
		return id
	}
	id := stateID(len(t.states))
	if id == 0 {
		panic("the servers have more than 255 distinct states")
	}
	var attested uint16
	for index := range certificates {
		if state.Endorses(&certificates[index]) {
			attested |= 1 << index
		}
	}
	t.ids[state], t.states, t.attestations = id, append(t.states, state), append(t.attestations, attested)
	return id
}

// groupState is the state of each server of one group.
type groupState struct {
	// attested has a bit for each of certificates that the group has endorsed in this epoch.
	attested uint16
	id       stateID
	// hasLoss means that the group has lost state and is still fenced.
	hasLoss bool
}

// walletSet has bit i for wallet i.
type walletSet uint8

// world is one state of the search.
type world struct {
	groups [MaxGroups]groupState
	// winners holds the wallets whose record a server or wallet may take as final, and losers those that may have given up.
	winners, losers walletSet
}

// view is the current state of each group, without the history.
type view [MaxGroups]stateID

func (w *world) getView() (v view) {
	for index := range w.groups {
		v[index] = w.groups[index].id
	}
	return v
}

func formatReport(r *quorum.Report) string {
	if isHolder(r) {
		return fmt.Sprintf("record %c", r.Record.Tag[0])
	}
	fields := []string{fmt.Sprint("round ", r.Round)}
	addField := func(isPresent bool, format string, values ...any) {
		if isPresent {
			fields = append(fields, fmt.Sprintf(format, values...))
		}
	}
	addField(r.Permit == quorum.PermitNone, "no permit")
	addField(r.Permit == quorum.PermitOne, "permit %c", r.Vote[0])
	addField(r.HasVote, "vote %c%d", r.Vote[0], r.VoteRound)
	addField(r.HasLock, "lock %d", r.LockRound)
	addField(r.Fenced, "fenced")
	addField(r.Rejoined, "rejoined")
	return strings.Join(fields, ", ")
}

func (s *search) formatWorld(w *world) string {
	var groups []string
	for index, group := range s.Groups {
		groups = append(groups, fmt.Sprintf("%d × [%s]", group.Size, formatReport(&s.states[w.groups[index].id].Report)))
	}
	return strings.Join(groups, "  ")
}
