package transfer

import (
	"example.com/lodestone/internal/client/ledger"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/tally"
	"example.com/lodestone/internal/wire"
)

// transferItem is the transfer of one coin.
type transferItem struct {
	tally.Transfer
	intent *intent
	tokens []coin.SpendToken
	// numbers and tree belong to Record.
	numbers [coin.MaxServers]coin.AuthenticityNumber
	tree    coin.Tree
	// spentTree is the tree of tokens. It is nil until a server needs a path.
	spentTree *coin.Tree

	// A bad mint signature also voids the later ones of its request, so a server
	// in needsOwnRequest, which ignored such a later one, gets this ballot alone.
	needsOwnRequest  quorum.Set
	acknowledgements [coin.MaxServers]ledger.Acknowledgement
	outcome          Outcome
	// isReleased means that the saved coin was left to repair.
	isReleased bool
	// decidingPass is the number of the pass during which the outcome was proved.
	decidingPass int
}

var outcomesByVerdict = [...]Outcome{
	tally.VerdictPending: OutcomePending, tally.VerdictSaved: OutcomeSaved,
	tally.VerdictTaken: OutcomeTaken, tally.VerdictInvalid: OutcomeInvalid,
}

func (m *Manager) initializeItem(item *transferItem, pending *intent) {
	spent := pending.entry.Version
	m.engine.DeriveTree(spent.Next(), &item.numbers, &item.tree)
	item.intent, item.tokens = pending, m.getTokens(pending.entry)
	item.Record = quorum.Record{Generation: spent.Next().Generation, Tag: coin.BuildTag(item.tree.Root(), pending.entry.Memo)}
	if spent.Generation > 0 {
		item.SpentRoot = coin.ComputeRoot(spent, item.tokens)
	}
}

func (item *transferItem) getSpentTree() *coin.Tree {
	if item.spentTree == nil {
		item.spentTree = new(coin.Tree)
		item.spentTree.Build(item.intent.entry.Version, item.tokens)
	}
	return item.spentTree
}

// buildBallot returns the ballot of round for server, with the token's path if the server may lack the AN.
// mayLackNumber decides that before its first report. Afterwards only a server with the vote needs no path,
// since the payer can have given any other a wrong AN with a fix.
func (item *transferItem) buildBallot(round quorum.Round, server coin.ServerIndex, mayLackNumber bool) wire.Ballot {
	ballot := wire.Ballot{
		Round: round, Number: item.numbers[server],
		Path: item.tree.Path(server), Memo: item.Record.Tag.GetMemo(),
	}
	spent := item.intent.entry.Version
	if spent.Generation == 0 {
		ballot.MintSignature = item.intent.entry.MintSignature
		return ballot
	}
	if report := &item.Reports[server]; item.Answered.Has(server) {
		//safeguard:replace ignored-ballot-gets-token-path !item.hasTakenBallot(server) => !report.HasNumber
		mayLackNumber = !item.hasTakenBallot(server) || report.Record.Generation < spent.Generation
	}
	if mayLackNumber {
		ballot.Token, ballot.TokenPath = item.tokens[server], new(item.getSpentTree().Path(server))
	} else {
		ballot.Token = item.tokens[server].BindToRoot(item.SpentRoot)
	}
	return ballot
}

func (item *transferItem) addReport(server coin.ServerIndex, ack ledger.Acknowledgement, report quorum.Report) {
	item.AddReport(server, ack.Epoch, report)
	item.acknowledgements[server] = ack
}

// noteMintReply follows addReport for the reply of server to the mint's ballot.
// isFirstMint means that no earlier ballot of the request has a mint signature.
func (item *transferItem) noteMintReply(server coin.ServerIndex, ballot *wire.Ballot, isFirstMint bool) {
	switch {
	case !item.HasIgnoredMint(server, ballot.Round):
	case isFirstMint:
		item.AddRefusal(server)
	default:
		item.needsOwnRequest = item.needsOwnRequest.With(server)
	}
}

// hasTakenBallot reports whether the latest report of server shows Record, or a vote for it with its AN.
func (item *transferItem) hasTakenBallot(server coin.ServerIndex) bool {
	report := &item.Reports[server]
	return report.Record == item.Record || report.HasCurrentVote() && report.HasVoteNumber && report.IsVoteFor(item.Record)
}

// needsBallot reports whether another ballot to server can change or confirm anything.
// For a saved coin, a server that has not answered needs one only if includesSilent.
func (item *transferItem) needsBallot(server coin.ServerIndex, includesSilent bool) bool {
	switch item.outcome {
	case OutcomePending:
		return true
	case OutcomeSaved:
		report := &item.Reports[server]
		mayStoreNumber := !report.HasVote || report.IsVoteFor(item.Record) && !item.HasDelivered(server)
		return !item.isReleased && (includesSilent || item.Answered.Has(server)) &&
			mayStoreNumber && report.Record.Generation < item.Record.Generation
	default:
		return false
	}
}

// isAdopted reports whether item.Record has the memo of another copy of the wallet.
func (item *transferItem) isAdopted() bool {
	memo, intent := item.Record.Tag.GetMemo(), item.intent.entry
	//safeguard:false only-winning-memo-saved
	return memo != intent.Memo && (memo != intent.EarlierMemo || memo == coin.Memo{})
}

// getReportedOutcome returns the outcome for the caller, to whom a copy's transfer is not new money.
func (item *transferItem) getReportedOutcome() Outcome {
	if item.outcome == OutcomeSaved && item.isAdopted() {
		return OutcomeAlreadyReceived
	}
	return item.outcome
}
