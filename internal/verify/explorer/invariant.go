package explorer

import (
	"math/bits"
	"slices"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/protocol/tally"
)

// Violation is a broken invariant. The zero Violation is none.
type Violation string

// The violations.
const (
	DoubleSpend    Violation = "two owners of one generation"
	WinnerGaveUp   Violation = "a wallet gives up a coin that it wins"
	Theft          Violation = "a transfer wins without a majority of the spend tokens"
	StaleOwner     Violation = "the earlier owner gets a quorum of tickets, or finds the coin unspent"
	MissedByScan   Violation = "a restore's scan can miss the winner"
	NoProgress     Violation = "all servers run correctly, and do not end the transfer"
	WinnerReverted Violation = "all servers run correctly, and do not install the winner"
)

// observation is what wallets can conclude from one view and any lie.
type observation struct {
	winners, losers walletSet
	// isUnspent means that the earlier owner can get its tickets, or a check can show its coin as unspent.
	isUnspent bool
	// missed holds the wallets whose record a covered scan can lack.
	missed walletSet
	// isStuck and finalHolders are the result of runWithoutFaults.
	isStuck      bool
	finalHolders walletSet
}

func (s *search) observeView(v view) observation {
	o, isCached := s.observations[v]
	if isCached {
		return o
	}
	var buffer [coin.MaxServers]quorum.Report
	correct := s.appendReports(buffer[:0], v, -1)
	for _, lie := range s.lies {
		s.addVerdicts(&o, append(correct, lie))
	}
	canIssueTicket := func(r *quorum.Report) bool { return !isHolder(r) && (&replica.State{Report: *r}).CanIssueTicket() }
	o.isUnspent = o.isUnspent || quorum.Count(correct, canIssueTicket)+1 >= s.Thresholds.Cover.Unfenced
	for wallet, record := range nextRecords {
		if slices.ContainsFunc(correct, func(r quorum.Report) bool { return r.Record == record }) {
			o.winners |= 1 << wallet
		}
		if s.canScanMiss(correct, record) {
			o.missed |= 1 << wallet
		}
	}
	o.finalHolders, o.isStuck = s.runWithoutFaults(v)
	s.observations[v] = o
	return o
}

// addVerdicts adds to o what the wallets conclude from the reports of all servers.
func (s *search) addVerdicts(o *observation, reports []quorum.Report) {
	for wallet, record := range nextRecords {
		transfer := tally.Transfer{Record: record, SpentRoot: spentRecord.Tag.GetRoot()}
		for server, report := range reports {
			transfer.AddReport(coin.ServerIndex(server), 0, report)
		}
		if verdict := transfer.Decide(&s.Thresholds); verdict == tally.VerdictTaken || verdict == tally.VerdictInvalid {
			o.losers |= 1 << wallet
		}
		if transfer.HasWon {
			o.winners |= 1 << wallet
		}
		o.isUnspent = o.isUnspent || tally.IsUnspent(&s.Thresholds, transfer.AppendAttestations(nil), spentRecord)
	}
}

// canScanMiss reports whether the lying server and those of correct that do not list record cover a scan.
func (s *search) canScanMiss(correct []quorum.Report, record quorum.Record) bool {
	liar := quorum.Set(0).With(coin.ServerIndex(len(correct)))
	answered, unfenced := liar, liar
	for index := range correct {
		if report, server := &correct[index], coin.ServerIndex(index); !report.Supports(record) {
			answered = answered.With(server)
			if !report.Fenced {
				unfenced = unfenced.With(server)
			}
		}
	}
	return tally.IsScanCovered(&s.Thresholds, answered, unfenced, new([coin.MaxServers]quorum.Epoch))
}

// checkWorld adds the new winners and losers to w, and returns the invariant that w breaks.
func (s *search) checkWorld(w *world) Violation {
	o := s.observeView(w.getView())
	w.winners, w.losers = w.winners|o.winners, w.losers|o.losers
	for index := range certificates {
		if certificate := s.buildCertificate(w, index); certificate.IsDecision(&s.Thresholds) {
			w.winners |= 1 << slices.Index(nextRecords[:], certificate.Record)
		}
	}
	stolenCount := 1
	for _, group := range s.Groups {
		if !group.RefusesThief {
			stolenCount += group.Size
		}
	}
	switch {
	case bits.OnesCount8(uint8(w.winners)) > 1:
		return DoubleSpend
	case w.winners&w.losers != 0:
		return WinnerGaveUp
	case w.winners&1 != 0 && stolenCount <= s.Thresholds.Size/2:
		return Theft
	case w.winners != 0 && o.isUnspent:
		return StaleOwner
	case w.winners&o.missed != 0:
		return MissedByScan
	case o.isStuck && !s.AllowsStall:
		return NoProgress
	case !o.isStuck && w.winners != 0 && o.finalHolders != w.winners:
		return WinnerReverted
	default:
		return ""
	}
}
