package checker

// finalAnswers holds the latest answers, in the final audit, about a coin's saved generation.
type finalAnswers struct {
	// holders have the record.
	holders ServerSet
	// passing have the record with an AN, no vote and no fence.
	passing ServerSet
	// authenticating issued a ticket against the owner's AN.
	authenticating ServerSet
	// isInWallet means that the last saver holds the coin.
	isInWallet bool
}

func (s *coinState) addFinalAnswer(e *Event, index int) {
	switch {
	case e.Op == "check":
		report := &e.Reports[index]
		isHolder := report.Generation == s.generation && report.Tag == s.tag &&
			(index >= len(e.Roots) || [rootSize]byte(report.Tag[:]) == [rootSize]byte(e.Roots[index][:]))
		servers := e.OtherServers | 1<<e.Server
		s.final.holders.setMembers(servers, isHolder)
		s.final.passing.setMembers(servers, isHolder && report.HasNumber && !report.IsFenced && report.Vote == Tag{})
	case e.Coins[index][1] != s.generation:
	case e.Op == "ticket":
		// The record lacks the fixes of hosts, so this test may be the only sign of one.
		s.isWritten = true
		s.final.authenticating.setMember(e.Server, e.Results[index] == "pass")
	case e.Op == "admit" && !s.isWritten: // Records of version 1 audit the unwritten coins this way.
		result := e.Results[index]
		s.final.holders.setMember(e.Server, result == "pass" || result == "no_number" || result == "transfer_pending")
		s.final.passing.setMember(e.Server, result == "pass")
	}
}

func (s *coinState) getPassingServers() ServerSet {
	if s.isWritten {
		return s.final.passing & s.final.authenticating
	}
	return s.final.passing
}

// checkHolding compares one coin of a wallet, which has no transfer in progress, with its saves.
func (c *Checker) checkHolding(e *Event, index int, state *coinState) {
	isLastSaver := int(state.owner) == e.Wallet && state.generation == e.Coins[index][1]
	state.final.isInWallet = state.final.isInWallet || isLastSaver
	if e.Results[index] == "spendable" && c.isViolated(RuleUnrecordedHolding, isLastSaver) {
		c.addViolation(RuleUnrecordedHolding, e.Time, "wallet %d can spend generation %d of coin %d, but wallet %d saved generation %d",
			e.Wallet, e.Coins[index][1], state.id, state.owner, state.generation)
	}
}

func (c *Checker) checkFinalAnswers(now Microseconds, state *coinState) {
	lost := ServerSet(c.lostServers.Load())
	// A record of version 1 has no holdings.
	holderCount, isInWallet := (state.final.holders | lost).countMembers(), state.final.isInWallet || c.version == 1
	if c.isViolated(RuleCoinLost, holderCount >= quorumSize && isInWallet) {
		c.addViolation(RuleCoinLost, now, "wallet %d saved generation %d of coin %d; it holds it: %t, and %d servers do, expected at least %d",
			state.owner, state.generation, state.id, isInWallet, holderCount, quorumSize)
	}
	if passing := state.getPassingServers() | lost; holderCount >= quorumSize && c.isViolated(RuleCoinUnhealed, passing == AllServers) {
		c.addViolation(RuleCoinUnhealed, now, "generation %d of coin %d, saved by wallet %d, fails on the servers with mask %#x",
			state.generation, state.id, state.owner, uint32(AllServers&^passing))
	}
}
