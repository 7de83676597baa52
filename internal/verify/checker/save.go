package checker

import "slices"

// claim is one wallet's attempt to own a generation, with the attestations that it has received.
type claim struct {
	wallet     int
	generation uint32
	tag        Tag
	// firstSentAt is the earliest transmission of a request that was answered.
	firstSentAt  Microseconds
	attestations []attestationSet
}

// attestationKind is what a server has shown for a claim.
type attestationKind uint8

const (
	kindVote attestationKind = iota
	kindLock
	kindRecord
)

// attestationSet holds the servers that attested a claim in one epoch: by their record, or by a vote or lock
// of one round.
type attestationSet struct {
	epoch Digest
	kind  attestationKind
	round uint32
	// numberHolders are those of servers that showed the new AN with their vote or record.
	servers, numberHolders ServerSet
}

// isFinal reports whether set shows that c has won. If hasLocks, a record counts as a vote and a lock of every round.
func (c *claim) isFinal(set *attestationSet, hasLocks bool) bool {
	servers := set.servers
	for _, other := range c.attestations {
		if hasLocks && other.kind == kindRecord && other.epoch == set.epoch {
			servers |= other.servers
		}
	}
	thresholds := [...]int{kindVote: fastQuorumSize, kindLock: lockQuorumSize, kindRecord: quorumSize}
	return servers.countMembers() >= thresholds[set.kind]
}

// countNumberHolders returns the most servers of one epoch that showed the new AN and cannot drop it.
// A voter can, unless fastQuorumSize votes have decided its round or a lower one.
func (c *claim) countNumberHolders() (count int) {
	isKept := func(set *attestationSet) bool {
		return set.kind == kindRecord || slices.ContainsFunc(c.attestations, func(votes attestationSet) bool {
			return votes.kind == kindVote && votes.round <= set.round && votes.servers.countMembers() >= fastQuorumSize
		})
	}
	for _, first := range c.attestations {
		var holders ServerSet
		for index := range c.attestations {
			if set := &c.attestations[index]; set.epoch == first.epoch && isKept(set) {
				holders |= set.numberHolders
			}
		}
		count = max(count, holders.countMembers())
	}
	return count
}

// countShownNumbers is countNumberHolders for a record before firstLockVersion, in which every shown AN counts.
func (c *claim) countShownNumbers() int {
	var holders ServerSet
	for _, set := range c.attestations {
		holders |= set.numberHolders
	}
	return holders.countMembers()
}

// addEvidence adds the report at index of e to the claims of its wallet. A reply to a vote starts a claim.
func (s *coinState) addEvidence(e *Event, index int) {
	if generation := e.Coins[index][1] + 1; e.Op == "vote" && generation > s.generation {
		s.isWritten = true
		c := s.getOrCreateHistory().getOrCreateClaim(e, generation, e.Ballots[index].Tag)
		c.firstSentAt = min(c.firstSentAt, e.SentAt)
	}
	report := &e.Reports[index]
	if s.history == nil || report.IsFenced {
		return
	}
	for _, c := range s.history.claims {
		switch {
		case c.wallet != e.Wallet:
		case report.Generation == c.generation && report.Tag == c.tag:
			c.addAttestation(e.Server, attestationSet{epoch: e.Epoch, kind: kindRecord}, report.HasNumber)
		case report.Generation+1 == c.generation && report.Vote == c.tag:
			c.addAttestation(e.Server, attestationSet{epoch: e.Epoch, round: report.Round}, !report.VoteLacksNumber)
			if report.HasLock {
				c.addAttestation(e.Server, attestationSet{epoch: e.Epoch, kind: kindLock, round: report.LockRound},
					false)
			}
		}
	}
}

func (h *coinHistory) getOrCreateClaim(e *Event, generation uint32, tag Tag) *claim {
	for _, c := range h.claims {
		if c.wallet == e.Wallet && c.generation == generation && c.tag == tag {
			return c
		}
	}
	c := &claim{wallet: e.Wallet, generation: generation, tag: tag, firstSentAt: e.SentAt}
	h.claims = append(h.claims, c)
	return c
}

// addAttestation adds server to the set with the epoch, kind and round of key.
func (c *claim) addAttestation(server int, key attestationSet, hasNumber bool) {
	index := slices.IndexFunc(c.attestations, func(a attestationSet) bool {
		return a.epoch == key.epoch && a.kind == key.kind && a.round == key.round
	})
	if index < 0 {
		index, c.attestations = len(c.attestations), append(c.attestations, key)
	}
	c.attestations[index].servers.setMember(server, true)
	if hasNumber {
		c.attestations[index].numberHolders.setMember(server, true)
	}
}

// findProof returns the claim and the attestations that entitle wallet to save generation, or nil for both.
func (h *coinHistory) findProof(wallet int, generation uint32, hasLocks bool) (*claim, *attestationSet) {
	for _, c := range h.claims {
		for index := range c.attestations {
			set := &c.attestations[index]
			if c.wallet == wallet && c.generation == generation && c.isFinal(set, hasLocks) {
				return c, set
			}
		}
	}
	return nil, nil
}

// applySave makes e the latest save of the coin, and returns false if generation is not new.
// mayRepeat means that a crash may explain a second save by the same wallet.
func (c *Checker) applySave(e *Event, generation uint32, state *coinState, mayRepeat bool) bool {
	isRepeated := mayRepeat && generation == state.generation && e.Wallet == int(state.owner)
	if c.isViolated(RuleDoubleSave, isRepeated || generation == state.generation+1) {
		c.addViolation(RuleDoubleSave, e.Time, "wallet %d saved generation %d of coin %d after wallet %d saved generation %d",
			e.Wallet, generation, state.id, state.owner, state.generation)
	}
	if isRepeated {
		c.count(statisticRepeatedSaves)
	}
	if generation <= state.generation {
		return false
	}
	history := state.getOrCreateHistory()
	state.generation, state.owner, state.tag, state.isWritten, state.final = generation, int32(e.Wallet), Tag{}, true, finalAnswers{}
	history.previousSavedAt, history.savedAt = history.savedAt, e.Time
	return true
}

// checkReportedSave takes a save whose votes the record lacks. The servers' later reports give its tag.
func (c *Checker) checkReportedSave(e *Event, generation uint32, state *coinState) {
	if c.applySave(e, generation, state, false) {
		c.count(statisticReportedSaves)
		c.checkOutage(e, state.id, e.SentAt, false)
	}
}

func (c *Checker) checkSave(e *Event, generation uint32, state *coinState) {
	killsWallets := slices.ContainsFunc(c.faults, func(f fault) bool { return f.Kind == "kill_wallets" })
	if !c.applySave(e, generation, state, killsWallets) {
		return
	}
	history := state.history
	winner, proof := history.findProof(e.Wallet, generation, c.hasLocks())
	if len(history.claims) > 1 {
		c.count(statisticContestedSaves)
	}
	history.claims = nil
	if c.isViolated(RuleSaveWithoutQuorum, proof != nil) {
		c.addViolation(RuleSaveWithoutQuorum, e.Time,
			"wallet %d saved generation %d of coin %d without %d records, %d votes or %d locks",
			e.Wallet, generation, state.id, quorumSize, fastQuorumSize, lockQuorumSize)
		return
	}
	state.tag = winner.tag
	// After a crash, a wallet's first answered request may find the records of a transfer that finished before.
	c.checkOutage(e, state.id, winner.firstSentAt, killsWallets)
	switch proof.kind {
	case kindRecord:
		state.raiseFloors(proof.servers, e.Time)
	case kindVote:
		c.count(statisticFastSaves)
	case kindLock:
	}
	holderCount := winner.countNumberHolders()
	if !c.hasLocks() {
		holderCount = winner.countShownNumbers()
	}
	if c.isViolated(RuleSaveWithFewNumbers, holderCount >= quorumSize) {
		c.addViolation(RuleSaveWithFewNumbers, e.Time, "wallet %d saved generation %d of coin %d when %d servers had confirmed its AN, expected at least %d",
			e.Wallet, generation, state.id, holderCount, quorumSize)
	}
}

// checkLateRival takes the coins that a wallet reported as saved from offers that another wallet had already saved.
func (c *Checker) checkLateRival(e *Event) {
	if c.isViolated(RuleLateRival, len(e.Coins) == 0) {
		c.addViolation(RuleLateRival, e.Time, "wallet %d saved %v, each a coin and a generation, after the honest payee had", e.Wallet, e.Coins)
	}
}
