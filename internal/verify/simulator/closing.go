package simulator

import (
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/wire"
)

// maxClosedRound is the highest round whose stall time closeRounds waits for.
const maxClosedRound = 2

// getStallTime returns how long a checked round must stall before a server leaves it.
func getStallTime(round quorum.Round) time.Duration { return 250 * time.Millisecond << (2 * round) }

// closeRounds makes each of servers leave its round of id, as a peer with a stalled vote would: it asks twice,
// a stall time apart. Closing is safe at any time, so the requests need no faulty server, and no link rule stops them.
func (w *world) closeRounds(servers quorum.Set, id coin.ID) {
	var requests [coin.MaxServers]quorum.Proposal
	var highestRound quorum.Round
	for server := range servers.Members() {
		state := w.machines[server].getState(id)
		requests[server] = quorum.Proposal{Coin: id, Record: state.Record, Round: state.Round}
		highestRound = max(highestRound, min(state.Round, maxClosedRound))
	}
	for _, delay := range []time.Duration{getStallTime(highestRound), settleTime} {
		for server := range servers.Members() {
			w.machines[server].receive(func(p *process) {
				request := &wire.Close{IsChecked: true, Rounds: requests[server : server+1]}
				request.Epoch = p.view.epoch
				p.node.HandlePeerMessages(w.attacker.getNextServer(server), [][]byte{wire.EncodePeerMessage(request)})
			})
		}
		w.runFor(delay)
	}
}
