package transfer

import (
	"example.com/lodestone/internal/client/check"
	"example.com/lodestone/internal/client/ledger"
	"example.com/lodestone/internal/client/rpc"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/wire"
)

// transferItem is the transfer of one coin.
type transferItem struct {
	intent *intent
	tokens []coin.SpendToken
	// record is the record that the transfer creates, with its ANs and tree. Once a copy of
	// the wallet has won, it has that copy's memo.
	record  quorum.Record
	numbers [coin.MaxServers]coin.AuthenticityNumber
	tree    coin.Tree
	// spentTree is the tree of tokens. It is nil until a server or an outcome needs it.
	spentTree *coin.Tree

	// round is the highest round that two servers have ever attested. hasLaterRound means that any has reported one above 0.
	round         quorum.Round
	hasLaterRound bool
	// voters holds the servers that have reported a vote for record in round.
	voters quorum.Set
	// latestVoters holds the servers whose latest report is a vote for record.
	latestVoters quorum.Set
	// refusers holds the servers whose latest reply refused the spend token or mint signature. A bad signature also voids the later
	// ones of its request, so a server in needsOwnRequest, which ignored such a later one, gets this ballot alone.
	refusers, needsOwnRequest quorum.Set
	check.ReportSet
	acknowledgements [coin.MaxServers]ledger.Acknowledgement
	outcome          Outcome
	// hasWon means that record can no longer be lost. isReleased means that the saved coin was left to repair.
	hasWon, isReleased bool
	// decidingPass is the number of the pass during which the outcome was proved.
	decidingPass int
}

func (m *Manager) initializeItem(item *transferItem, pending *intent) {
	created := pending.entry.Version.Next()
	m.engine.DeriveTree(created, &item.numbers, &item.tree)
	item.intent, item.tokens = pending, m.getTokens(pending.entry)
	item.record = quorum.Record{Generation: created.Generation, Tag: coin.BuildTag(item.tree.Root(), pending.entry.Memo)}
}

func (item *transferItem) getSpentTree() *coin.Tree {
	if item.spentTree == nil {
		item.spentTree = new(coin.Tree)
		item.spentTree.Build(item.intent.entry.Version, item.tokens)
	}
	return item.spentTree
}

// buildBallot returns the ballot for server, with the token's path if the server may lack the AN.
// Its last report decides that, or mayLackNumber before the first.
func (item *transferItem) buildBallot(server coin.ServerIndex, mayLackNumber bool) wire.Ballot {
	//safeguard:replace wallet-follows-round-back item.findCurrentRound() => item.round
	ballot := wire.Ballot{Round: item.findCurrentRound(), Number: item.numbers[server], Path: item.tree.Path(server), Memo: item.record.Tag.GetMemo()}
	spent := item.intent.entry.Version
	if spent.Generation == 0 {
		ballot.MintSignature = item.intent.entry.MintSignature
		return ballot
	}
	ballot.Token = item.tokens[server]
	if report := &item.Reports[server]; item.Answered.Has(server) {
		mayLackNumber = !report.HasNumber || report.Record.Generation < spent.Generation
	}
	if mayLackNumber {
		ballot.TokenPath = new(item.getSpentTree().Path(server))
	}
	return ballot
}

// findCurrentRound returns the second-highest round in the latest reports. It is below
// item.round after a rollback of the only servers that were in that round.
func (item *transferItem) findCurrentRound() quorum.Round {
	if !item.hasLaterRound {
		return 0
	}
	//safeguard:replace wallets-follow-second-highest-round item.Reports[:] => append(item.Reports[:], item.Reports[:]...)
	return quorum.FindSharedRound(item.Reports[:], func(r *quorum.Report) bool {
		return !r.Fenced && r.Record.Generation == item.intent.entry.Version.Generation
	})
}

func (item *transferItem) addReport(server coin.ServerIndex, ack ledger.Acknowledgement, report quorum.Report) {
	item.Add(server, ack.Epoch, report)
	item.acknowledgements[server], item.refusers = ack, item.refusers.Without(server)
	if item.latestVoters = item.latestVoters.Without(server); report.IsVoteFor(item.record) {
		item.latestVoters = item.latestVoters.With(server)
	}
	item.hasLaterRound = item.hasLaterRound || report.Round > 0
	candidates := quorum.Set(0).With(server)
	if round := item.findCurrentRound(); round > item.round {
		item.round, item.voters, candidates = round, 0, item.Answered
	}
	for voter := range candidates.Members() {
		if latest := &item.Reports[voter]; latest.Round == item.round && latest.IsVoteFor(item.record) {
			item.voters = item.voters.With(voter)
		}
	}
}

// noteRefusal follows addReport for the reply of server to ballot. isFirstMint means that no earlier ballot of the request has a mint signature.
func (item *transferItem) noteRefusal(server coin.ServerIndex, ballot *wire.Ballot, isFirstMint bool) {
	switch report, spent := &item.Reports[server], item.intent.entry.Version.Generation; {
	case report.Fenced || report.Record.Generation > spent:
	// A copy of the ballot, or one for a later round, may still get this server's vote.
	case report.HasVote && report.Record.Generation+1 >= spent, report.Record.Generation == spent && report.Round != ballot.Round:
	case spent == 0 && !isFirstMint:
		item.needsOwnRequest = item.needsOwnRequest.With(server)
	case spent == 0 || item.refutesOffer(report):
		item.refusers = item.refusers.With(server)
	}
}

// hasDelivered reports whether server has stored the new AN, as its record or as a vote of the winning round.
// Without a quorum of voters, a later round may have won, in which a rival's vote replaced that one.
func (item *transferItem) hasDelivered(server coin.ServerIndex, size quorum.Size) bool {
	report := &item.Reports[server]
	if report.Record == item.record {
		return !report.Fenced && report.HasNumber
	}
	return report.Supports(item.record, item.round) && item.voters.Len() >= size.Quorum()
}

// findNumberHolders returns the largest set of servers that have confirmed the new AN in one epoch.
func (item *transferItem) findNumberHolders(size quorum.Size) quorum.Set {
	var holders quorum.Set
	for server := range item.Answered.Members() {
		if item.hasDelivered(server, size) {
			holders = holders.With(server)
		}
	}
	//safeguard:replace wallet-counts-replies-of-one-epoch-2 rpc.FindLargestEpoch => holders | rpc.FindLargestEpoch
	return rpc.FindLargestEpoch(holders, &item.Epochs)
}

// needsBallot reports whether another ballot to server can change anything.
// For a saved coin, a server that has not answered needs one only if includesSilent.
func (item *transferItem) needsBallot(server coin.ServerIndex, includesSilent bool) bool {
	switch item.outcome {
	case OutcomePending:
		return true
	case OutcomeSaved:
		report := &item.Reports[server]
		return !item.isReleased && (includesSilent || item.Answered.Has(server)) && !report.HasVote && report.Record.Generation < item.record.Generation
	default:
		return false
	}
}

// decide returns the outcome that the reports prove. Every outcome but
// OutcomePending rests on a quorum of attestations of one epoch. OutcomeSaved
// means that item.record has won, under this intent's memo or a copy's, and that a quorum has its AN.
func (item *transferItem) decide(size quorum.Size) Outcome {
	// Votes for the record prove nothing below a fast quorum.
	//safeguard:false saved-needs-fast-quorum-of-votes-3 count < size.FastQuorum()
	if count := item.Answered.Len(); count < size.Quorum() || count < size.FastQuorum() && item.latestVoters == item.Answered && !item.hasWon {
		return OutcomePending
	}
	var buffer [coin.MaxServers]quorum.Report
	reports := item.AppendAttestations(buffer[:0])
	root := item.record.Tag.GetRoot()
	if record := check.FindRecord(reports, item.record.Generation, root); size.IsSaved(reports, record) {
		item.record, item.hasWon = record, true
	}
	//safeguard:true saved-needs-quorum-of-ans Quorum
	if item.hasWon && item.findNumberHolders(size).Len() >= size.Quorum() {
		return OutcomeSaved
	}
	if quorum.Count(reports, func(r *quorum.Report) bool { return r.Record != item.record && !r.IsVoteFor(item.record) }) < size.Quorum() {
		return OutcomePending
	}
	if check.IsSuperseded(size, reports, item.record.Generation-1, &root) {
		return OutcomeTaken
	}
	if rpc.FindLargestEpoch(item.refusers, &item.Epochs).Len() >= size.Quorum() {
		return OutcomeInvalid
	}
	return OutcomePending
}

// isAdopted reports whether item.record has the memo of another copy of the wallet.
func (item *transferItem) isAdopted() bool {
	//safeguard:false only-winning-memo-saved
	return item.record.Tag.GetMemo() != item.intent.entry.Memo
}

// getReportedOutcome returns the outcome for the caller, to whom a copy's transfer is not new money.
func (item *transferItem) getReportedOutcome() Outcome {
	if item.outcome == OutcomeSaved && item.isAdopted() {
		return OutcomeAlreadyReceived
	}
	return item.outcome
}

// refutesOffer reports whether report shows that the offer's spend tokens, taken together, are not those of a saved version.
// That alone makes no offer invalid, since a server that has the AN checks only its own token.
func (item *transferItem) refutesOffer(report *quorum.Report) bool {
	// A payment does not state the memo, so each report is compared under its own.
	return check.RefutesRecord(report, check.FindRecord([]quorum.Report{*report}, item.intent.entry.Version.Generation, item.getSpentTree().Root()))
}
