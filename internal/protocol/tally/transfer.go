package tally

import (
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
)

// Verdict is what the reports prove about a transfer. Any but VerdictPending is final.
type Verdict uint8

// The verdicts.
const (
	// VerdictPending means that the transfer may still win, with or without its wallet.
	VerdictPending Verdict = iota
	// VerdictSaved means that Transfer.Record is final, and that NumberQuorum servers keep its AN.
	VerdictSaved
	// VerdictTaken means that the coin has gone to another owner.
	VerdictTaken
	// VerdictInvalid means that the servers refuse the spend tokens or the mint signature, and cannot complete the transfer.
	VerdictInvalid
)

// Transfer counts the reports on one coin's transfer. The caller sets the first two fields.
type Transfer struct {
	// Record is the record that the transfer creates. Once a copy of the wallet has won, it has that copy's memo.
	Record quorum.Record
	// SpentRoot is the root of the payment's spend tokens. A mint has none.
	SpentRoot coin.Root
	ReportSet
	// HasWon means that Record is final.
	HasWon bool

	// hasFastQuorum means that FastQuorum servers of one epoch have shown a vote for Record in fastRound.
	hasFastQuorum bool
	fastRound     quorum.Round
	// hasLaterRound means that a server has reported a round above 0.
	hasLaterRound bool
	// voters holds the servers whose latest report is a vote for Record, and refusers those that refused a mint with it.
	voters, refusers quorum.Set
}

// AddReport replaces the report of server.
func (t *Transfer) AddReport(server coin.ServerIndex, epoch quorum.Epoch, report quorum.Report) {
	t.Add(server, epoch, report)
	t.voters, t.refusers = t.voters.Without(server), t.refusers.Without(server)
	if report.IsVoteFor(t.Record) {
		t.voters = t.voters.With(server)
	}
	t.hasLaterRound = t.hasLaterRound || report.Round > 0
}

// FindBallotRound returns the round of the next ballots: the shared one in the latest reports of servers.
// It falls after a rollback of the only servers that were in a round.
func (t *Transfer) FindBallotRound(thresholds *quorum.Thresholds, servers quorum.Set) quorum.Round {
	if !t.hasLaterRound {
		return 0
	}
	reports := make([]quorum.Report, 0, coin.MaxServers)
	for server := range servers.Members() {
		reports = append(reports, t.Reports[server])
	}
	return thresholds.FindSharedRound(reports, t.Record.Generation-1)
}

// HasIgnoredMint reports whether the latest report of server, the reply to a mint's ballot of round,
// shows that only the signature can have kept it from voting. A fence, a vote or a permit is no refusal.
func (t *Transfer) HasIgnoredMint(server coin.ServerIndex, round quorum.Round) bool {
	report := &t.Reports[server]
	//safeguard:true permit-is-no-refusal AdmitsBallot
	return t.Record.Generation == 1 && report.Record.Generation == 0 && !report.Fenced && !report.HasVote &&
		report.AdmitsBallot(t.Record.Tag, round)
}

// AddRefusal records that server has refused the mint's signature, until its next report.
func (t *Transfer) AddRefusal(server coin.ServerIndex) { t.refusers = t.refusers.With(server) }

// HasDelivered reports whether server has stored the new AN and cannot drop it. A voter can,
// even if its tag wins later, unless FastQuorum votes have decided its round or a lower one.
func (t *Transfer) HasDelivered(server coin.ServerIndex) bool {
	report := &t.Reports[server]
	if report.Record == t.Record {
		return !report.Fenced && report.HasNumber
	}
	//safeguard:true vote-an-counts-among-fast-quorum t.hasFastQuorum
	//safeguard:true dropped-vote-an-does-not-count report.VoteRound
	return t.hasFastQuorum && report.VoteRound >= t.fastRound &&
		!report.Fenced && report.HasVoteNumber && report.IsVoteFor(t.Record)
}

// FindNumberHolders returns the largest set of servers of one epoch for which HasDelivered is true.
func (t *Transfer) FindNumberHolders() quorum.Set {
	var holders quorum.Set
	for server := range t.Answered.Members() {
		if t.HasDelivered(server) {
			holders = holders.With(server)
		}
	}
	//safeguard:replace wallet-counts-replies-of-one-epoch-2 quorum.FindLargestEpoch(holders, &t.Epochs) => holders
	return quorum.FindLargestEpoch(holders, &t.Epochs)
}

// Decide returns the verdict that the reports prove. Any but VerdictPending rests on a Cover of one epoch's attestations.
func (t *Transfer) Decide(thresholds *quorum.Thresholds) Verdict {
	// Votes alone save nothing below a fast quorum.
	count := t.Answered.Len()
	if count < thresholds.Cover.Unfenced || count < thresholds.FastQuorum && t.voters == t.Answered {
		return VerdictPending
	}
	var buffer [coin.MaxServers]quorum.Report
	attestations := t.AppendAttestations(buffer[:0])
	root, spent := t.Record.Tag.GetRoot(), t.Record.Generation-1
	if record := FindRecord(attestations, t.Record.Generation, root); IsFinal(thresholds, attestations, record) {
		t.Record, t.HasWon = record, true
		t.noteFastQuorum(thresholds, attestations)
	}
	isAbsent := func(r *quorum.Report) bool { return !r.Supports(t.Record) }
	//safeguard:true saved-needs-quorum-of-ans NumberQuorum
	if t.HasWon && t.FindNumberHolders().Len() >= thresholds.NumberQuorum {
		return VerdictSaved
	}
	switch {
	case quorum.Count(attestations, isAbsent) < thresholds.Cover.Unfenced:
		return VerdictPending
	case IsSuperseded(thresholds, attestations, spent, &root):
		return VerdictTaken
	case spent == 0 && t.isMintRefused(thresholds, attestations), spent > 0 && t.isOfferRefuted(thresholds, attestations):
		return VerdictInvalid
	default:
		return VerdictPending
	}
}

// HasKnownWinner reports, after VerdictTaken, whether the reports still show the rival that won this generation.
// Otherwise the coin has moved on, and the winner may have been Record.
func (t *Transfer) HasKnownWinner(thresholds *quorum.Thresholds) bool {
	var buffer [coin.MaxServers]quorum.Report
	attestations := t.AppendAttestations(buffer[:0])
	isRival := func(record quorum.Record) bool {
		return record.Generation == t.Record.Generation && record.Tag.GetRoot() != t.Record.Tag.GetRoot()
	}
	decided, exists := thresholds.FindDecidedRecord(attestations, t.Record.Generation-1)
	holderCount := quorum.Count(attestations, func(r *quorum.Report) bool { return isRival(r.Record) })
	//safeguard:replace one-holder-shows-no-winner thresholds.HolderCount => 1
	return exists && isRival(decided) || holderCount >= thresholds.HolderCount
}

// IsEarly reports, after VerdictInvalid, whether the spent generation may not exist yet.
// Its owner can then create it with SpentRoot, and a delayed ballot can win.
func (t *Transfer) IsEarly(thresholds *quorum.Thresholds) bool {
	var buffer [coin.MaxServers]quorum.Report
	spent := t.Record.Generation - 1
	hasSpent := func(r *quorum.Report) bool { return r.Record.Generation >= spent }
	return quorum.Count(t.AppendAttestations(buffer[:0]), hasSpent) < thresholds.HolderCount
}

// noteFastQuorum looks for FastQuorum votes of one round. Holders do not count: a later round may have decided.
func (t *Transfer) noteFastQuorum(thresholds *quorum.Thresholds, attestations []quorum.Report) {
	for index := 0; index+thresholds.FastQuorum <= len(attestations) && !t.hasFastQuorum; index++ {
		round := attestations[index].VoteRound
		isVote := func(r *quorum.Report) bool { return r.VoteRound == round && r.IsVoteFor(t.Record) }
		t.hasFastQuorum, t.fastRound = quorum.Count(attestations, isVote) >= thresholds.FastQuorum, round
	}
}

// isOfferRefuted reports whether a Cover shows that no final record has SpentRoot. Ballots are bound
// to that root, so no correct server has voted for one. A vote may still create the spent version.
func (t *Transfer) isOfferRefuted(thresholds *quorum.Thresholds, attestations []quorum.Report) bool {
	spent := t.Record.Generation - 1
	return quorum.Count(attestations, func(r *quorum.Report) bool {
		if r.Record.Generation == spent {
			return r.Record.Tag.GetRoot() != t.SpentRoot
		}
		return r.Record.Generation < spent && (r.Record.Generation+1 < spent || !r.HasVote)
	}) >= thresholds.Cover.Unfenced
}

// isMintRefused reports whether RefusalQuorum servers refuse the signature, and the others cannot complete the mint.
// Servers with an earlier mint key may have voted, and two locks suffice. A refuser in round 0 has never dropped
// a vote, so RefusalQuorum of those rule out a lock. In a later round, every server must be without a vote.
func (t *Transfer) isMintRefused(thresholds *quorum.Thresholds, attestations []quorum.Report) bool {
	refusers := quorum.FindLargestEpoch(t.refusers, &t.Epochs)
	firstRoundCount := 0
	for server := range refusers.Members() {
		if t.Reports[server].Round == 0 {
			firstRoundCount++
		}
	}
	isAllSettled := quorum.Count(attestations, (*quorum.Report).IsSettled) == thresholds.Size
	return firstRoundCount >= thresholds.RefusalQuorum || isAllSettled && refusers.Len() >= thresholds.RefusalQuorum
}
