package simulator

import (
	"slices"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
)

// tally is the set of servers that voted for record in round, or locked it, during epoch.
type tally struct {
	tallyKey
	servers quorum.Set
}

type tallyKey struct {
	record quorum.Record
	isLock bool
	round  quorum.Round
	epoch  quorum.Epoch
}

// savedRecord is a record for which anyone could have collected a decision, in round at the earliest.
type savedRecord struct {
	record quorum.Record
	round  quorum.Round
	at     time.Duration
}

// addToTally adds server to the tally of key. It returns the tally's servers, or 0 if server was among them.
func addToTally(tallies *[]tally, key tallyKey, server coin.ServerIndex) quorum.Set {
	index := slices.IndexFunc(*tallies, func(t tally) bool { return t.tallyKey == key })
	if index < 0 {
		index, *tallies = len(*tallies), append(*tallies, tally{tallyKey: key})
	}
	found := &(*tallies)[index]
	if found.servers.Has(server) {
		return 0
	}
	found.servers = found.servers.With(server)
	return found.servers
}

// findServers returns the servers of the tallies whose key satisfies predicate.
func findServers(tallies []tally, predicate func(tallyKey) bool) (servers quorum.Set) {
	for _, t := range tallies {
		if predicate(t.tallyKey) {
			servers |= t.servers
		}
	}
	return servers
}

// observeAttestation records that server can show report during epoch.
func (c *checker) observeAttestation(server coin.ServerIndex, id coin.ID, epoch quorum.Epoch, report *quorum.Report) {
	c.observeMigratedRecord(id, report.Record)
	saved, isSaved := c.coins[getCoinIndex(id)].findSaved(report.Record.Generation)
	if isSaved && saved.record != report.Record && !report.Fenced {
		c.world.fail(ErrSafety, "S%d attests %s for coin %d, but %s was saved",
			server, c.describeRecord(id, report.Record), id, c.describeRecord(id, saved.record))
	}
	if !report.HasVote || report.Fenced && (!report.Rejoined || report.VoteRound != report.Round) {
		return
	}
	c.addAttestation(server, id, tallyKey{getVotedRecord(report), false, report.VoteRound, epoch})
	if report.HasLock && report.LockRound == report.VoteRound {
		c.addAttestation(server, id, tallyKey{getVotedRecord(report), true, report.LockRound, epoch})
	}
}

func (c *checker) addAttestation(server coin.ServerIndex, id coin.ID, key tallyKey) {
	history := &c.coins[getCoinIndex(id)]
	servers := addToTally(&history.attestations, key, server)
	if servers == 0 {
		return
	}
	for _, rival := range history.attestations {
		isSameElection := rival.record.Generation == key.record.Generation && rival.round == key.round
		if isSameElection && rival.epoch == key.epoch && rival.record != key.record && rival.servers.Has(server) {
			c.failConflict(id, "one server voted in one round and epoch for", rival.record, key.record)
		}
	}
	c.evaluateTally(id, tally{key, servers})
}

// evaluateTally saves the record of t if its servers decide it. The faulty server counts
// in every tally, since it may tell any receiver anything.
func (c *checker) evaluateTally(id coin.ID, t tally) {
	if c.isDecision(t.tallyKey, t.servers|c.world.faulty.everFaulty) {
		c.saveRecord(id, &t.tallyKey)
	}
}

func (c *checker) isDecision(key tallyKey, servers quorum.Set) bool {
	if key.isLock {
		return countServers(servers) >= getLockQuorum(c.world.layout.Size)
	}
	return countServers(servers) >= getFastQuorum(c.world.layout.Size)
}

// addFaultyServerToTallies evaluates the tallies of the epochs that servers are still in, once a server is faulty.
func (c *checker) addFaultyServerToTallies() {
	for _, id := range c.world.layout.getCoins() {
		for _, t := range c.coins[getCoinIndex(id)].attestations {
			isInEpoch := func(m *machine) bool { return m.computeStoredEpoch() == t.epoch }
			if slices.ContainsFunc(c.world.machines, isInEpoch) {
				c.evaluateTally(id, t)
			}
		}
	}
}

func (c *checker) saveRecord(id coin.ID, key *tallyKey) {
	w, history := c.world, &c.coins[getCoinIndex(id)]
	index := slices.IndexFunc(history.saved, func(s savedRecord) bool {
		return s.record.Generation == key.record.Generation
	})
	if index < 0 {
		w.logf("coin %d is saved as %s in round %d", id, c.describeRecord(id, key.record), key.round)
		w.coverage.addDecision(key)
		index, history.saved = len(history.saved),
			append(history.saved, savedRecord{key.record, key.round, w.queue.now})
	}
	saved := &history.saved[index]
	if saved.record != key.record {
		c.failConflict(id, "one generation has decisions for", saved.record, key.record)
	}
	saved.round = min(saved.round, key.round)
	c.checkSavedRecordsSurvive(id)
	c.checkPermits(id)
	c.checkInvalidRecordsAreNotSaved(id)
}

// checkRecordWasDecided runs when server syncs record. It may have voted or locked, and counted that, in the same
// step.
func (c *checker) checkRecordWasDecided(server coin.ServerIndex, id coin.ID, record quorum.Record) {
	history := &c.coins[getCoinIndex(id)]
	if record == history.earlierWinner {
		return
	}
	if _, isSaved := history.findSaved(record.Generation); !isSaved {
		var latest *tallyKey
		for _, t := range history.attestations {
			isDecided := t.record == record &&
				c.isDecision(t.tallyKey, t.servers.With(server)|c.world.faulty.everFaulty)
			if isDecided && (latest == nil || t.round > latest.round) {
				latest = &t.tallyKey
			}
		}
		if latest != nil {
			c.saveRecord(id, latest)
		}
	}
	isDecision := func(t tally) bool { return t.record == record && c.isDecision(t.tallyKey, t.servers.With(server)) }
	if c.world.faulty.servers != 0 && !slices.ContainsFunc(history.attestations, isDecision) {
		c.world.coverage[pathFaultyServerDecided]++
	}
	if saved, _ := history.findSaved(record.Generation); saved.record != record {
		c.world.fail(ErrSafety, "S%d stores %s for coin %d, which no round has decided",
			server, c.describeRecord(id, record), id)
	}
}

func (h *coinHistory) findSaved(generation coin.Generation) (savedRecord, bool) {
	for _, saved := range h.saved {
		if saved.record.Generation == generation {
			return saved, true
		}
	}
	return savedRecord{}, false
}
