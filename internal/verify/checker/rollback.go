package checker

import "math"

// mark says that a server's record had at least generation by the time at.
type mark struct {
	generation   uint32
	incarnations uint32
	at           Microseconds
}

// serverMarks holds the lower bounds of one server's record of one coin.
type serverMarks struct {
	// latest binds the server until its next recovery.
	latest mark
	// floor is a generation that the server showed as its record, or in any way once it was saved. It binds the server
	// permanently. Before firstLockVersion, a recovery could drop a record that nobody had saved.
	floor mark
}

// getGenerationSavedBefore returns a generation that had been saved before at.
// It is the newest one unless the coin has been saved twice since.
func (s *coinState) getGenerationSavedBefore(at Microseconds) uint32 {
	switch {
	case s.history == nil || s.history.savedAt < at:
		return s.generation
	case s.history.previousSavedAt < at:
		return s.generation - 1
	default:
		return s.initialGeneration
	}
}

// raiseFloors binds servers, whose records were the proof of the latest save, to its generation.
func (s *coinState) raiseFloors(servers ServerSet, at Microseconds) {
	for server := range ServerCount {
		if servers&(1<<server) != 0 {
			marks := &s.history.marks[server]
			marks.floor = mark{s.generation, marks.latest.incarnations, at}
		}
	}
}

func (c *Checker) checkReport(e *Event, report *Report, state *coinState) {
	if report.IsFenced {
		return
	}
	c.checkGeneration(e, state, report.Generation, report.Generation)
	if report.Generation != state.generation || state.getGenerationSavedBefore(e.SentAt) != state.generation {
		return
	}
	if state.tag == (Tag{}) {
		state.tag = report.Tag
	} else if c.isViolated(RuleOtherTag, report.Tag == state.tag) {
		c.addViolation(RuleOtherTag, e.Time, "server %d has tag %x for generation %d of coin %d, expected %x", e.Server, report.Tag, report.Generation, state.id, state.tag)
	}
}

// checkRepeatedReport checks report for e.OtherServers. Without a history, the rules expect the same of every server.
func (c *Checker) checkRepeatedReport(e *Event, report *Report, state *coinState) {
	if state.history == nil || e.OtherServers == 0 {
		return
	}
	repeated := Event{Time: e.Time, SentAt: e.SentAt, Op: e.Op}
	for repeated.Server = range ServerCount {
		if e.OtherServers&(1<<repeated.Server) != 0 {
			c.checkReport(&repeated, report, state)
		}
	}
}

// checkResult derives the server's generation from a result that compares it with the request's.
func (c *Checker) checkResult(e *Event, index int, state *coinState) {
	generation := e.Coins[index][1]
	switch e.Results[index] {
	case "pass", "no_number", "transfer_pending":
		c.checkGeneration(e, state, generation, generation)
	case "older":
		c.checkGeneration(e, state, 0, generation-1)
	case "superseded":
		// A fix is also superseded by another tag of its own generation.
		if e.Op != "fix" {
			c.checkGeneration(e, state, generation+1, math.MaxUint32)
		}
	}
}

// checkGeneration checks that reply e, which shows an unfenced record between
// the generations lowest and highest, is not behind a reply that preceded its request.
// e.Incarnations is 0 if it is unknown.
func (c *Checker) checkGeneration(e *Event, state *coinState, lowest, highest uint32) {
	expected := state.initialGeneration
	if state.history != nil {
		marks := &state.history.marks[e.Server]
		if marks.latest.at < e.SentAt && marks.latest.incarnations == e.Incarnations && e.Incarnations > 0 {
			expected = max(expected, marks.latest.generation)
		}
		if marks.floor.at < e.SentAt && marks.floor.generation > 0 {
			expected = max(expected, marks.floor.generation)
			if marks.floor.incarnations != e.Incarnations && min(marks.floor.incarnations, e.Incarnations) > 0 {
				c.count(statisticChecksAcrossRecovery)
			}
		}
	}
	if c.isViolated(RuleServerRegressed, highest >= expected) {
		c.addViolation(RuleServerRegressed, e.Time, "server %d shows at most generation %d of coin %d in a %s reply, expected at least %d", e.Server, highest, state.id, e.Op, expected)
	}
	if lowest <= state.initialGeneration {
		return
	}
	marks := &state.getOrCreateHistory().marks[e.Server]
	if e.Incarnations > marks.latest.incarnations || e.Incarnations == marks.latest.incarnations && lowest > marks.latest.generation {
		marks.latest = mark{lowest, e.Incarnations, e.Time}
	}
	final := lowest
	if !c.hasLocks() || len(e.Reports) == 0 {
		final = min(lowest, state.getGenerationSavedBefore(e.SentAt))
	}
	if final > max(marks.floor.generation, state.initialGeneration) {
		marks.floor = mark{final, e.Incarnations, e.Time}
	}
}
