package explorer

import (
	"slices"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
)

// query is the view in which group hears the peers of the other elements that are not 0.
type query struct {
	peers view
	group uint8
	own   stateID
}

// appendReports appends the report of each server of v. It leaves out one of ownGroup, which may be -1.
func (s *search) appendReports(reports []quorum.Report, v view, ownGroup int) []quorum.Report {
	for index, group := range s.Groups {
		if index == ownGroup {
			group.Size--
		}
		for count := 0; count < group.Size && v[index] != 0; count++ {
			reports = append(reports, s.states[v[index]].Report)
		}
	}
	return reports
}

// addChange appends state to ids if it is new, differs from own, and stays within the scenario's rounds.
func (s *search) addChange(ids []stateID, own stateID, state *replica.State) []stateID {
	if state.Round > s.LastRound && !isHolder(&state.Report) {
		return ids
	}
	if id := s.getID(*state); id != own && !slices.Contains(ids, id) {
		return append(ids, id)
	}
	return ids
}

// listResolutions returns every result of q, with each lie or none, and with or without awaited peers.
func (s *search) listResolutions(q query) []stateID {
	ids, isCached := s.resolutions[q]
	if isCached {
		return ids
	}
	var buffer [coin.MaxServers]quorum.Report
	peers := s.appendReports(buffer[:0], q.peers, int(q.group))
	resolve := func(reports []quorum.Report) {
		for _, awaitedCount := range slices.Compact([]int{0, s.Thresholds.Size - 1 - len(reports)}) {
			state := s.states[q.own]
			state.Resolve(&s.Thresholds, &replica.Evidence{PeerReports: reports, AwaitedCount: awaitedCount})
			ids = s.addChange(ids, q.own, &state)
		}
	}
	resolve(peers)
	for _, lie := range s.lies {
		resolve(append(peers, lie))
	}
	s.resolutions[q] = ids
	return ids
}

// buildCertificate returns certificates[index] with the count that a coordinator can have collected in w.
func (s *search) buildCertificate(w *world, index int) replica.Certificate {
	certificate := certificates[index]
	certificate.Count = 1
	for groupIndex, group := range s.Groups {
		if w.groups[groupIndex].attested>>index&1 != 0 {
			certificate.Count += group.Size
		}
	}
	return certificate
}

// listChanges returns the states that group can take in w without a restart.
func (s *search) listChanges(w *world, group int) (ids []stateID) {
	ownID := w.groups[group].id
	own := s.states[ownID]
	if isHolder(&own.Report) {
		return nil
	}
	for wallet, record := range nextRecords {
		ballot := replica.Ballot{Generation: spentRecord.Generation, Round: own.Round, Tag: record.Tag}
		if wallet != 0 || !s.Groups[group].RefusesThief {
			ballot.TokenRoot = new(spentRecord.Tag.GetRoot())
		}
		if state := own; state.CastVote(&ballot) {
			ids = s.addChange(ids, ownID, &state)
		}
	}
	for index := range certificates {
		if state, certificate := own, s.buildCertificate(w, index); state.ApplyCertificate(&s.Thresholds, &certificate) {
			ids = s.addChange(ids, ownID, &state)
		}
	}
	if state := own; state.CloseRound() {
		ids = s.addChange(ids, ownID, &state)
	}
	for subset := range 1 << len(s.Groups) {
		q := query{group: uint8(group), own: ownID}
		for peer := range s.Groups {
			if subset>>peer&1 != 0 && (peer != group || s.Groups[group].Size > 1) {
				q.peers[peer] = w.groups[peer].id
			}
		}
		ids = append(ids, s.listResolutions(q)...)
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// changeGroup returns w after group has taken the state id.
func (s *search) changeGroup(w world, group int, id stateID) world {
	changed := &w.groups[group]
	changed.id, changed.attested = id, changed.attested|s.attestations[id]
	changed.hasLoss = changed.hasLoss && s.states[id].Fenced
	return w
}

// restartGroup returns w after group has restarted from content, unless that exceeds the scenario's losses.
func (s *search) restartGroup(w world, group int, content replica.State) (_ world, isAllowed bool) {
	restarted := &w.groups[group]
	restarted.hasLoss = restarted.hasLoss || content != s.states[restarted.id]
	content.Fence()
	restarted.id = s.getID(content)
	lossCount := 0
	for index := range s.Groups {
		w.groups[index].attested = s.attestations[w.groups[index].id]
		if w.groups[index].hasLoss {
			lossCount += s.Groups[index].Size
		}
	}
	return w, lossCount <= s.LossBound
}

// visitSuccessors calls visit with each world that one step of one group makes of w.
func (s *search) visitSuccessors(w world, visit func(world)) {
	for group := range s.Groups {
		for _, id := range s.listChanges(&w, group) {
			visit(s.changeGroup(w, group, id))
		}
		if !s.HasRestarts {
			continue
		}
		for _, content := range listDiskContents(s.states[w.groups[group].id]) {
			if next, isAllowed := s.restartGroup(w, group, content); isAllowed {
				visit(next)
			}
		}
	}
}
