package simulator

import (
	"encoding/json"
	"fmt"
	"strings"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/wire"
)

// describeRecord returns the owner and generation, such as "A2". An unminted
// coin is "0", and the owner of a stray tag is "X".
func (c *checker) describeRecord(id coin.ID, record quorum.Record) string {
	if record.Generation == 0 {
		return "0"
	}
	if owner := c.findOwner(id, record); owner != nil {
		return fmt.Sprintf("%v%d", owner.wallet, record.Generation)
	}
	return fmt.Sprintf("X%d", record.Generation)
}

// describeState returns the notation that the package comment explains.
func (c *checker) describeState(id coin.ID, state *replica.State) string {
	description := c.describeRecord(id, state.Record)
	if !state.HasNumber && state.Record.Generation > 0 {
		description += "?"
	}
	if state.Round > 0 {
		description += fmt.Sprintf("/%d", state.Round)
	}
	voted := c.describeRecord(id, getVotedRecord(&state.Report))[:1]
	switch {
	case state.HasVote:
		description += ">" + voted + describeVoteDetails(&state.Report)
	case state.Permit == quorum.PermitOne:
		description += "=" + voted
	case state.Permit == quorum.PermitNone:
		description += "-"
	}
	if state.Rejoined {
		return description + "+"
	}
	if state.Fenced {
		return description + "!"
	}
	return description
}

func describeVoteDetails(report *quorum.Report) (details string) {
	if report.VoteRound != report.Round {
		details += fmt.Sprint(report.VoteRound)
	}
	if !report.HasVoteNumber {
		details += "?"
	}
	if report.HasLock {
		details += "*"
	}
	if report.HasLock && report.LockRound != report.VoteRound {
		details += fmt.Sprint(report.LockRound)
	}
	if report.Permit == quorum.PermitNone {
		details += "-"
	}
	return details
}

// describeFleet returns each server's synced state for id: "down",
// "recovering" or the result of describeState.
func (w *world) describeFleet(id coin.ID) string {
	return joinNames(w.machines, func(m *machine) string {
		switch {
		case m.process == nil:
			return "down"
		case !m.process.syncedView.isServing && m.loadDelay > 0:
			return "(" + w.checker.describeState(id, &m.process.syncedView.states[getCoinIndex(id)]) + ")"
		case !m.process.syncedView.isServing:
			return "recovering"
		default:
			return w.checker.describeState(id, &m.process.syncedView.states[getCoinIndex(id)])
		}
	})
}

func describeRequest(request *wire.Request) string {
	description := fmt.Sprintf("%v %v", request.Op, request.Coins)
	for _, ballot := range request.Ballots {
		description += fmt.Sprintf(" round %d", ballot.Round)
	}
	if request.Resolve {
		description += " resolve"
	}
	return description
}

func (c *checker) describeReply(request *wire.Request, reply *wire.Reply) string {
	description := fmt.Sprintf("%v %v status %d epoch %04x %v", reply.Op, request.Coins, reply.Status, uint16(reply.Epoch), reply.Results)
	for index, report := range reply.Reports {
		description += " " + c.describeState(request.Coins[index].Coin, &replica.State{Report: report})
	}
	return description
}

func describePeerMessage(data []byte) string {
	message, err := wire.ParsePeerMessage(data)
	if err != nil && !wire.IsRelayed(data) {
		return err.Error()
	}
	description := getKind(data).String()
	switch message := message.(type) {
	case *wire.Heartbeat:
		return fmt.Sprintf("%s epoch %04x serving %t", description, uint16(message.Epoch), message.Serving)
	case *wire.Query:
		return fmt.Sprintf("%s %v", description, message.Coins)
	case *wire.CompareReply:
		return fmt.Sprintf("%s epoch %04x mode %d blocks %d", description, uint16(message.Epoch), message.Mode, len(message.Blocks))
	default:
		return description
	}
}

func describeSet(set quorum.Set) string {
	var names []string
	for server := range set.Members() {
		names = append(names, fmt.Sprintf("S%d", server))
	}
	return strings.Join(names, ",")
}

// loggedMessage prints the targets of a message's pointers, whose addresses differ between runs.
type loggedMessage struct{ message wire.PeerMessage }

// String implements fmt.Stringer.
func (m loggedMessage) String() string {
	text, _ := json.Marshal(m.message) // Messages hold only integers, booleans and lists.
	return fmt.Sprintf("%T %s", m.message, text)
}
