package simulator

import (
	"math/bits"
	"slices"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/wire"
)

// The checker computes its thresholds itself and calls no decision function of the product.

func getQuorum(size quorum.Size) int        { return int(size)/2 + 1 }
func getLockQuorum(size quorum.Size) int    { return getQuorum(size) + 1 }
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
	// wrongNumbers holds the ANs that the attacker has sent in the fixes of an owner who harms its own coin.
	wrongNumbers map[coin.AuthenticityNumber]bool

	// replyOrigins describes each reply frame as its server sent it, and currentReply the one being delivered.
	replyOrigins map[replyID]replyOrigin
	currentReply replyOrigin
	tickets      map[ticketID]issuedTicket
	relayed      relayHistory
	fixRequests  []fixRequest
	// queries and proposals hold what each peer exchange asked, by its ID.
	queries   map[uint64][]coin.ID
	proposals map[uint64]*wire.Propose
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
	// voters holds the servers that have ever cast each vote, and ballots those that have accepted a ballot for
	// each record.
	voters, ballots []tally
	// attestations holds the synced votes and locks of serving servers. Anyone could have collected them.
	attestations []tally
	saved        []savedRecord
	permits      []grantedPermit
	// earlierWinner is the record that a majority had voted for before an upgrade.
	earlierWinner quorum.Record
	// invalid holds the records whose wallets have given them up as invalid.
	invalid []quorum.Record
}

func (c *checker) initialize() {
	c.authorized, c.strayRoots = map[handover]bool{}, map[coin.Root]bool{}
	c.wrongNumbers = map[coin.AuthenticityNumber]bool{}
	c.replyOrigins, c.tickets = map[replyID]replyOrigin{}, map[ticketID]issuedTicket{}
	c.relayed = newRelayHistory()
	c.queries, c.proposals = map[uint64][]coin.ID{}, map[uint64]*wire.Propose{}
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

func (c *checker) failUnlessFaulty(server coin.ServerIndex, format string, arguments ...any) {
	if !c.world.faulty.servers.Has(server) {
		c.world.fail(ErrSafety, format, arguments...)
	}
}

func (c *checker) failConflict(id coin.ID, description string, first, second quorum.Record) {
	c.world.fail(ErrSafety, "coin %d: %s %s and %s", id, description, c.describeRecord(id, first), c.describeRecord(id, second))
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
				isVoteFor(report, saved.record) {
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
