package simulator

import (
	"slices"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
)

// mutateTrace returns a trace with a new seed and one to five random edits.
func (g *generator) mutateTrace(seed uint64) *Schedule {
	schedule := choose(g, GetTraces()...)
	schedule.Name, schedule.Seed, schedule.IgnoresExpectations = "mutation of "+schedule.Name, seed, true
	schedule.Steps = slices.Clone(schedule.Steps)
	g.size = schedule.Layout.Size
	g.chooseWeights(choose(g, moves, electionMoves))
	for range 1 + g.random.IntN(5) {
		schedule.Steps = g.mutateSteps(schedule.Steps)
	}
	return &schedule
}

func (g *generator) mutateSteps(steps []Step) []Step {
	index, otherIndex := g.random.IntN(len(steps)), g.random.IntN(len(steps))
	step := &steps[index]
	switch g.random.IntN(8) {
	case 0:
		*step = g.drawWait()
	case 1:
		return slices.Insert(steps, otherIndex, *step)
	case 2:
		next := &steps[min(index+1, len(steps)-1)]
		*step, *next = *next, *step
	case 3:
		step.Servers = g.toggleServer(step.Servers)
	case 4:
		step.Peers, step.Wallet, step.Round = g.toggleServer(step.Peers), g.drawWallet(), choose[quorum.Round](g, step.Round, 0, 1)
	case 5:
		return append(steps[:index+1], g.drawSteps()...)
	default:
		return slices.Insert(steps, index, append(g.drawSteps(), g.drawWait())...)
	}
	return steps
}

func (g *generator) toggleServer(servers quorum.Set) quorum.Set {
	return servers ^ newSet(coin.ServerIndex(g.random.IntN(int(g.size))))
}
