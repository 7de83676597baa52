package explorer

import (
	"cmp"
	"slices"

	"example.com/lodestone/internal/protocol/quorum"
)

// Result is the outcome of a search.
type Result struct {
	// WorldCount is the number of distinct states of the fleet that were reached: all, unless there is a Violation.
	WorldCount int
	// WonCount is the number of those in which a transfer has won.
	WonCount  int
	Violation Violation
	// Trace has one line for each state from the first to the Violation.
	Trace []string
}

type search struct {
	Scenario
	stateTable
	lies         []quorum.Report
	resolutions  map[query][]stateID
	observations map[view]observation
}

// sortEqualGroups orders adjacent groups of equal kind, whose permutations behave alike.
func (s *search) sortEqualGroups(w *world) {
	for start, end := 0, 1; start < len(s.Groups); end++ {
		if end < len(s.Groups) && s.Groups[end] == s.Groups[start] {
			continue
		}
		slices.SortFunc(w.groups[start:end], func(a, b groupState) int {
			return cmp.Or(cmp.Compare(a.id, b.id), cmp.Compare(a.attested, b.attested))
		})
		start = end
	}
}

// Search visits every state that scenario can reach, in breadth-first order, until one breaks an invariant.
func Search(scenario Scenario) (result Result) {
	s := search{
		Scenario: scenario, stateTable: newStateTable(), lies: scenario.listLies(),
		resolutions: map[query][]stateID{}, observations: map[view]observation{},
	}
	var first world
	for index := range s.Groups {
		first.groups[index].id = s.getID(initialState)
	}
	worlds, parents, isVisited := []world{first}, []int32{-1}, map[world]bool{first: true}
	for position := 0; position < len(worlds) && result.Violation == ""; position++ {
		s.visitSuccessors(worlds[position], func(next world) {
			s.sortEqualGroups(&next)
			if result.Violation != "" || isVisited[next] {
				return
			}
			result.Violation = s.checkWorld(&next)
			if result.Violation == "" && isVisited[next] {
				return
			}
			worlds, parents, isVisited[next] = append(worlds, next), append(parents, int32(position)), true
			if next.winners != 0 {
				result.WonCount++
			}
		})
	}
	result.WorldCount = len(worlds)
	for index := len(worlds) - 1; result.Violation != "" && index >= 0; index = int(parents[index]) {
		result.Trace = append(result.Trace, s.formatWorld(&worlds[index]))
	}
	slices.Reverse(result.Trace)
	return result
}
