package monitor

import (
	"cmp"
	"fmt"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/tally"
)

// CoinCondition is the most serious finding about a coin.
type CoinCondition string

// The conditions, the most serious first.
const (
	// CoinUnknown means that too few servers answered to name the owner.
	CoinUnknown CoinCondition = "unknown"
	// CoinDisputed means that servers hold records that only a faulty server or too many rollbacks explain.
	CoinDisputed CoinCondition = "disputed"
	CoinFenced   CoinCondition = "fenced"
	// CoinPending means that servers hold votes for a next owner.
	CoinPending   CoinCondition = "pending"
	CoinFractured CoinCondition = "fractured"
	CoinUnminted  CoinCondition = "unminted"
	// CoinHealthy means that the coin passes on every server that answered.
	CoinHealthy CoinCondition = "healthy"
)

// coinExplainer collects findings about the reports of the serving servers.
type coinExplainer struct {
	size quorum.Size
	// reports[i] is that of server answering[i].
	reports            []quorum.Report
	answering, missing []int

	condition CoinCondition
	findings  []string
}

// explainCoin returns the condition of a coin, and sentences that give each cause and its remedy.
func explainCoin(servers []ServerCoin) (CoinCondition, []string) {
	e := coinExplainer{size: quorum.Size(len(servers))}
	for _, server := range servers {
		if server.CoinState == nil {
			e.missing = append(e.missing, server.Server)
		} else {
			e.answering, e.reports = append(e.answering, server.Server), append(e.reports, server.buildReport())
		}
	}
	if current, exists := tally.FindNewestFinalRecord(e.size.Thresholds(), e.reports); exists {
		e.explainRecord(current)
	} else {
		e.explainMissingQuorum()
	}
	if len(e.missing) > 0 {
		e.addFinding("", "Servers %v do not serve, so their state is unknown.", e.missing)
	}
	return e.condition, e.findings
}

// addFinding adds a sentence. The first condition that is not empty becomes the coin's.
func (e *coinExplainer) addFinding(condition CoinCondition, format string, values ...any) {
	e.condition, e.findings = cmp.Or(e.condition, condition), append(e.findings, fmt.Sprintf(format, values...))
}

func (e *coinExplainer) listServers(isListed func(*quorum.Report) bool) (servers []int) {
	for index := range e.reports {
		if isListed(&e.reports[index]) {
			servers = append(servers, e.answering[index])
		}
	}
	return servers
}

func (e *coinExplainer) explainMissingQuorum() {
	if len(e.reports) < e.size.Quorum() {
		e.addFinding(CoinUnknown, "Only %d servers answered. No coin can move until %d serve.", len(e.reports), e.size.PaymentQuorum())
		return
	}
	e.addFinding("", "No %d servers without a fence agree on the owner, so the coin cannot move.", e.size.Quorum())
	switch e.explainFences(); {
	case e.condition == CoinFenced:
	case len(e.missing) > 0:
		e.addFinding(CoinUnknown, "The missing servers may complete a quorum: start them.")
	default:
		e.addFinding(CoinDisputed, "If this persists, more than %d servers have lost state: restore none.", e.size.RollbackBound())
	}
}

// explainRecord explains how servers differ from current, which is final.
func (e *coinExplainer) explainRecord(current quorum.Record) {
	normal := CoinUnminted
	if current.Generation == 0 {
		e.addFinding("", "The coin has not been minted.")
	} else {
		normal = CoinHealthy
		passing := e.listServers(func(r *quorum.Report) bool { return r.Attests(current) && r.HasNumber && !r.HasVote })
		e.addFinding("", "Generation %d belongs to owner tag %x, and passes on %d of %d servers.", current.Generation, current.Tag[:], len(passing), e.size)
	}
	if rivals := e.listServers(func(r *quorum.Report) bool { return r.Record != current && r.Record.Generation >= current.Generation }); len(rivals) > 0 {
		condition := CoinDisputed
		if len(e.listServers(func(r *quorum.Report) bool { return r.HasVote || r.Record.Generation > current.Generation }))+len(e.missing) >= e.size.Quorum() {
			condition = CoinPending // The missing servers may hold the other votes.
		}
		e.addFinding(condition, "Servers %v name another owner. If this persists while all servers serve, they are faulty or the others have lost a transfer.", rivals)
	}
	e.explainFences()
	e.explainVotes(current)
	if behind := e.listServers(func(r *quorum.Report) bool {
		return !r.Fenced && r.Record.Generation < current.Generation && !r.IsVoteFor(current)
	}); len(behind) > 0 {
		e.addFinding(CoinFractured, "Servers %v have missed the last transfer. They learn the owner from their peers, and the AN from the owner's wallet.", behind)
	}
	if fractured := e.listServers(func(r *quorum.Report) bool { return current.Generation > 0 && r.Record == current && !r.HasNumber }); len(fractured) > 0 {
		e.addFinding(CoinFractured, "Servers %v lack the owner's AN. Only the owner's wallet can repair that, while it runs or with 'wallet repair'.", fractured)
	}
	e.condition = cmp.Or(e.condition, normal)
}

func (e *coinExplainer) explainFences() {
	fenced := e.listServers(func(r *quorum.Report) bool { return r.Fenced })
	if len(fenced) == 0 {
		return
	}
	remedy := `If that persists, follow "Clear coins that stay fenced" in the runbook.`
	if len(e.missing) > 0 {
		remedy = "The fence can stay until all servers answer: start or replace the missing ones."
	}
	e.addFinding(CoinFenced, "Servers %v have fenced the coin: after a recovery they may have forgotten a vote, so they vouch for no owner. %s", fenced, remedy)
}

func (e *coinExplainer) explainVotes(current quorum.Record) {
	if voters := e.listServers(func(r *quorum.Report) bool { return !r.Fenced && r.IsVoteFor(current) }); len(voters) > 0 {
		e.addFinding(CoinPending, "Servers %v hold this owner only as a vote, which they confirm by themselves.", voters)
	}
	tags := map[coin.Tag]bool{}
	voters := e.listServers(func(r *quorum.Report) bool {
		isVoter := r.Record == current && r.HasVote
		if isVoter {
			tags[r.Vote] = true
		}
		return isVoter
	})
	restricted := e.listServers(func(r *quorum.Report) bool { return r.Record == current && r.Permit != quorum.PermitAny })
	switch {
	case len(tags) == 1:
		e.addFinding(CoinPending, "A transfer is half-finished: servers %v have voted for a next owner, who needs %d votes of one round. "+
			"That wallet finishes it with 'wallet resume'. Otherwise, once enough servers answer, they complete it if %d have voted, "+
			"or else drop the votes, and the payment stays valid.", voters, e.size.PaymentQuorum(), e.size.Thresholds().AuthorizingVoteCount)
	case len(tags) > 1:
		e.addFinding(CoinPending, "The votes of servers %v are split among %d claimants. The servers begin a new round "+
			"that keeps any possible winner. That needs at least %d of them, and may need more.", voters, len(tags), e.size.PaymentQuorum())
	case len(restricted) > 0:
		e.addFinding(CoinPending, "Servers %v have left a round, and accept any claimant once enough peers show that it had no winner.", restricted)
	}
}
