package simulator

import (
	"math/bits"
	"slices"
	"time"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/wire"
)

// The checker computes its thresholds itself and calls no decision function of the product.

func getQuorum(size quorum.Size) int        { return int(size)/2 + 1 }
func getRollbackBound(size quorum.Size) int { return int(size) / 4 }
func getFastQuorum(size quorum.Size) int    { return getQuorum(size) + getRollbackBound(size) }
func countServers(set quorum.Set) int       { return bits.OnesCount32(uint32(set)) }

// checker records what servers have stored and attested, and judges it against the promises.
type checker struct {
	world *world
	coins [maxCoinCount]coinHistory
	// authorized holds every handover of spend tokens or of a mint signature.
	authorized map[handover]bool
	// strayRoots holds the roots that the attacker built from mismatched secrets. No wallet owns them.
	strayRoots map[coin.Root]bool

	// replyOrigins describes each reply frame as its server sent it, and currentReply the one being delivered.
	replyOrigins map[replyID]replyOrigin
	currentReply replyOrigin
	tickets      map[ticketID]issuedTicket
	relayed      relayHistory
	fixRequests  []fixRequest
	// queries and proposals hold what each peer exchange asked, by its ID.
	queries   map[uint64][]coin.ID
	proposals map[uint64][]quorum.Proposal
	// hiddenVotes holds those of faultyServer.raisedVotes that a query with all answers has shown.
	hiddenVotes map[hiddenVote]bool
	answers     map[queriedVersion]queryAnswers
}

type handover struct {
	spent        coin.Version
	payer, payee WalletIndex
}

// coinHistory is everything that has happened to one coin.
type coinHistory struct {
	// latest is the owner of the newest record that a server has held, and latestVoted of the newest vote.
	latest, latestVoted *ownership
	// owners holds, by generation, the owner of the record that was stored last.
	owners map[coin.Generation]*ownership
	// voters holds the servers that have ever cast each vote.
	voters []tally
	// attestations holds the synced reports of serving servers. Any wallet could have collected them.
	attestations []tally
	saved        []savedRecord
}

// tally is the set of servers that held record, or voted for it in round, during epoch.
type tally struct {
	tallyKey
	servers quorum.Set
}

type tallyKey struct {
	record quorum.Record
	isVote bool
	round  quorum.Round
	epoch  quorum.Epoch
}

type savedRecord struct {
	record quorum.Record
	at     time.Duration
}

func (c *checker) initialize() {
	c.authorized, c.strayRoots = map[handover]bool{}, map[coin.Root]bool{}
	c.replyOrigins, c.tickets = map[replyID]replyOrigin{}, map[ticketID]issuedTicket{}
	c.relayed = newRelayHistory()
	c.queries, c.proposals = map[uint64][]coin.ID{}, map[uint64][]quorum.Proposal{}
	c.hiddenVotes, c.answers = map[hiddenVote]bool{}, map[queriedVersion]queryAnswers{}
	size := c.world.layout.Size
	for _, id := range c.world.layout.getCoins() {
		history := &c.coins[getCoinIndex(id)]
		history.owners = map[coin.Generation]*ownership{}
		if wallet, isMinted := getFirstOwner(id); isMinted {
			history.latest = deriveOwnership(size, wallet, coin.Version{Coin: id, Generation: 1})
			history.owners[1] = history.latest
			record := quorum.Record{Generation: 1, Tag: coin.BuildTag(history.latest.tree.Root(), coin.Memo{})}
			history.voters, history.saved = []tally{{tallyKey{record: record}, size.All()}}, []savedRecord{{record: record}}
		}
	}
}

// owns reports whether record has o's generation and root, with any memo.
func (o *ownership) owns(record quorum.Record) bool {
	return record.Generation == o.version.Generation && record.Tag.GetRoot() == o.tree.Root()
}

func getVotedRecord(report *quorum.Report) quorum.Record {
	return quorum.Record{Generation: report.Record.Generation + 1, Tag: report.Vote}
}

// findOwner returns the secrets behind record, or nil if no wallet has them.
func (c *checker) findOwner(id coin.ID, record quorum.Record) *ownership {
	for wallet := range WalletIndex(maxWalletCount) {
		owner := deriveOwnership(c.world.layout.Size, wallet, coin.Version{Coin: id, Generation: record.Generation})
		if owner.tree.Root() == record.Tag.GetRoot() {
			return owner
		}
	}
	return nil
}

func (c *checker) authorize(spent coin.Version, payer, payee WalletIndex) {
	if spent.Generation == 0 {
		payer = walletP
	}
	c.authorized[handover{spent, payer, payee}] = true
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

// observeAttestation records that server can attest report during epoch.
func (c *checker) observeAttestation(server coin.ServerIndex, id coin.ID, epoch quorum.Epoch, report *quorum.Report) {
	history := &c.coins[getCoinIndex(id)]
	if saved, ok := history.findSaved(report.Record.Generation); ok && saved.record != report.Record {
		c.world.fail(ErrSafety, "S%d attests %s for coin %d, but %s was saved",
			server, c.describeRecord(id, report.Record), id, c.describeRecord(id, saved.record))
	}
	for _, other := range c.world.machines {
		rival := &other.history.states[getCoinIndex(id)]
		if !other.isLost[getCoinIndex(id)] && rival.Record.Generation == report.Record.Generation && rival.Record != report.Record {
			c.failConflict(id, "two servers hold the final records", rival.Record, report.Record)
		}
	}
	c.countAttestation(server, id, epoch, report)
}

// countAttestation adds report to the tallies of epoch.
func (c *checker) countAttestation(server coin.ServerIndex, id coin.ID, epoch quorum.Epoch, report *quorum.Report) {
	size := c.world.layout.Size
	if report.Record.Generation > 0 {
		c.addAttestation(server, id, tallyKey{record: report.Record, epoch: epoch}, getQuorum(size))
	}
	if report.HasVote {
		c.addAttestation(server, id, tallyKey{getVotedRecord(report), true, report.Round, epoch}, getFastQuorum(size))
	}
}

func (c *checker) addAttestation(server coin.ServerIndex, id coin.ID, key tallyKey, savedThreshold int) {
	history := &c.coins[getCoinIndex(id)]
	servers := addToTally(&history.attestations, key, server)
	if servers == 0 {
		return
	}
	isCertified := c.isCertified(id, key.record, key.epoch)
	for _, rival := range history.attestations {
		if rival.epoch != key.epoch || rival.record.Generation != key.record.Generation || rival.record == key.record {
			continue
		}
		if rival.isVote && key.isVote && rival.round == key.round && rival.servers.Has(server) {
			c.failConflict(id, "one server voted in one round and epoch for", rival.record, key.record)
		}
		if isCertified && c.isCertified(id, rival.record, key.epoch) && !c.restsOnRaisedVote(id, rival.record, key.record, key.epoch) {
			c.failConflict(id, "one epoch has certificates for", rival.record, key.record)
		}
	}
	saved, wasSaved := history.findSaved(key.record.Generation)
	switch {
	case wasSaved && saved.record != key.record && isCertified && !c.isUnusableVote(server, key, servers):
		c.failConflict(id, "a late rival was certified:", saved.record, key.record)
	case !wasSaved && countServers(servers|c.findFaultyWitness(id, key.record)) >= savedThreshold:
		c.world.logf("coin %d is saved as %s", id, c.describeRecord(id, key.record))
		c.world.coverage[pathSaved]++
		history.saved = append(history.saved, savedRecord{key.record, c.world.queue.now})
		c.checkSavedRecordsSurvive(id)
	}
}

// findFaultyWitness returns the faulty server if the correct ones have certified record, since a wallet may have its word too.
func (c *checker) findFaultyWitness(id coin.ID, record quorum.Record) quorum.Set {
	if c.world.faulty.everFaulty == 0 || !c.wasCertified(id, record) {
		return 0
	}
	return c.world.faulty.everFaulty
}

func (c *checker) wasCertified(id coin.ID, record quorum.Record) bool {
	return slices.ContainsFunc(c.coins[getCoinIndex(id)].attestations, func(t tally) bool { return t.record == record && c.isCertified(id, record, t.epoch) })
}

func (c *checker) failUnlessFaulty(server coin.ServerIndex, format string, arguments ...any) {
	if !c.world.faulty.servers.Has(server) {
		c.world.fail(ErrSafety, format, arguments...)
	}
}

func (c *checker) failConflict(id coin.ID, description string, first, second quorum.Record) {
	c.world.fail(ErrSafety, "coin %d: %s %s and %s", id, description, c.describeRecord(id, first), c.describeRecord(id, second))
}

// isCertified reports whether a quorum has attested record, or a vote for it in one round, during epoch.
func (c *checker) isCertified(id coin.ID, record quorum.Record, epoch quorum.Epoch) bool {
	var holders quorum.Set
	for _, t := range c.coins[getCoinIndex(id)].attestations {
		if t.tallyKey == (tallyKey{record: record, epoch: epoch}) {
			holders = t.servers
		}
	}
	return slices.ContainsFunc(c.coins[getCoinIndex(id)].attestations, func(t tally) bool {
		return t.record == record && t.epoch == epoch && countServers(t.servers|holders) >= getQuorum(c.world.layout.Size)
	})
}

func (h *coinHistory) findSaved(generation coin.Generation) (savedRecord, bool) {
	for _, saved := range h.saved {
		if saved.record.Generation == generation {
			return saved, true
		}
	}
	return savedRecord{}, false
}

func (c *checker) findSavedMemo(version coin.Version) coin.Memo {
	saved, _ := c.coins[getCoinIndex(version.Coin)].findSaved(version.Generation)
	return saved.record.Tag.GetMemo()
}

// findSavedSuccessor returns the first save of any generation after version.
func (c *checker) findSavedSuccessor(version coin.Version) (savedRecord, bool) {
	for _, saved := range c.coins[getCoinIndex(version.Coin)].saved {
		if saved.record.Generation > version.Generation {
			return saved, true
		}
	}
	return savedRecord{}, false
}

// checkSavedRecordsSurvive requires that, for each saved record, a quorum holds
// it, a vote for it or a later record, or still counts as rolled back.
func (c *checker) checkSavedRecordsSurvive(id coin.ID) {
	for _, saved := range c.coins[getCoinIndex(id)].saved {
		holderCount := 0
		for _, m := range c.world.machines {
			report := &m.history.states[getCoinIndex(id)].Report
			if m.isLost[getCoinIndex(id)] || report.Record == saved.record || report.Record.Generation > saved.record.Generation ||
				report.HasVote && getVotedRecord(report) == saved.record {
				holderCount++
			}
		}
		if expected := getQuorum(c.world.layout.Size); holderCount < expected {
			c.world.fail(ErrSafety, "coin %d was saved as %s, but only %d servers hold it or are recovering, expected at least %d",
				id, c.describeRecord(id, saved.record), holderCount, expected)
		}
	}
}

// checkSavedFor requires that version has been saved under wallet's root.
func (c *checker) checkSavedFor(wallet WalletIndex, version coin.Version) {
	expected := deriveOwnership(c.world.layout.Size, wallet, version)
	if saved, _ := c.coins[getCoinIndex(version.Coin)].findSaved(version.Generation); !expected.owns(saved.record) {
		c.world.fail(ErrSafety, "%v counts generation %d of coin %d as saved, but too few servers have attested it in one epoch",
			wallet, version.Generation, version.Coin)
	}
}

// observeEntries judges what an honest wallet writes to its log.
func (c *checker) observeEntries(wallet WalletIndex, entries []client.Entry) {
	for _, entry := range entries {
		if c.world.log != nil {
			c.world.logf("%v appends entry kind %d %v unconfirmed %b", wallet, entry.Kind, entry.Version, entry.UnconfirmedServers)
		}
		if entry.Kind == client.EntrySaved || entry.Kind == client.EntryAdopted {
			c.checkSavedFor(wallet, entry.Version)
			if memo := c.findSavedMemo(entry.Version); entry.Memo != memo {
				c.world.fail(ErrSafety, "%v stores %v with memo %x, but it was saved with memo %x", wallet, entry.Version, entry.Memo, memo)
			}
		}
		if _, isSpent := c.findSavedSuccessor(entry.Version); entry.Kind == client.EntrySpent && !isSpent {
			c.world.fail(ErrSafety, "%v drops %v, but no later generation was saved", wallet, entry.Version)
		}
	}
}

// observeResults judges what an honest wallet tells its user.
func (c *checker) observeResults(a *wallet, results []client.TransferResult) {
	for _, result := range results {
		if result.Outcome != client.OutcomeSaved {
			continue
		}
		created := result.Next()
		c.checkSavedFor(a.index, created)
		if !a.hasSyncedEntry(client.EntrySaved, created) {
			c.world.fail(ErrSafety, "%v reported %v as saved before it synced that", a.index, created)
		}
		if a.credited[created] {
			c.world.fail(ErrSafety, "%v credited %v twice", a.index, created)
		}
		a.credited[created] = true
	}
}

// checkIntentsAreSynced requires that a wallet asks for votes only on transfers that survive its crash.
func (c *checker) checkIntentsAreSynced(a *wallet, request *wire.Request) {
	for _, version := range request.Coins {
		if !a.hasSyncedEntry(client.EntryIntent, version) {
			c.world.fail(ErrSafety, "%v asked for a vote on %v before it synced the intent", a.index, version)
		}
	}
}

func (a *wallet) hasSyncedEntry(kind client.EntryKind, version coin.Version) bool {
	return slices.ContainsFunc(a.batches[:a.syncedCount], func(batch []client.Entry) bool {
		return slices.ContainsFunc(batch, func(entry client.Entry) bool { return entry.Kind == kind && entry.Version == version })
	})
}
