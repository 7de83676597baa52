package monitor

import (
	"reflect"
	"strings"
	"testing"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
)

func TestCoinStatusExplainsEachCondition(t *testing.T) {
	type group struct {
		serverCount int
		report      quorum.Report
	}
	old, current := quorum.Record{Generation: 1, Tag: coin.Tag{1}}, quorum.Record{Generation: 2, Tag: coin.Tag{2}}
	passing, fenced := quorum.Report{Record: current, HasNumber: true}, quorum.Report{Record: current, HasNumber: true, Fenced: true}
	buildVote := func(record quorum.Record, tag byte) quorum.Report {
		return quorum.Report{Record: record, HasNumber: true, HasVote: true, Vote: coin.Tag{tag}}
	}
	rival := quorum.Report{Record: quorum.Record{Generation: 2, Tag: coin.Tag{9}}}
	f := startTestFleet(t)
	for id, test := range []struct {
		// The servers after the last group do not serve.
		groups            []group
		expectedCondition CoinCondition
		expectedText      string
	}{
		{[]group{{25, passing}}, CoinHealthy, "passes on 25 of 25"},
		{[]group{{23, passing}}, CoinHealthy, "[23 24] do not serve"},
		{[]group{{12, passing}}, CoinUnknown, "Only 12 servers"},
		{[]group{{12, passing}, {8, quorum.Report{Record: old}}}, CoinUnknown, "start them"},
		{[]group{{25, quorum.Report{}}}, CoinUnminted, "not been minted"},
		{[]group{{2, quorum.Report{Record: current}}, {23, passing}}, CoinFractured, "[0 1] lack the owner's AN"},
		{[]group{{1, quorum.Report{Record: old}}, {24, passing}}, CoinFractured, "[0] have missed the last transfer"},
		{[]group{{3, buildVote(current, 3)}, {22, passing}}, CoinPending, "half-finished: servers [0 1 2]"},
		{[]group{{12, buildVote(current, 3)}, {12, buildVote(current, 4)}}, CoinPending, "split among 2"},
		{[]group{{1, quorum.Report{Record: current, HasNumber: true, Round: 1, Permit: quorum.PermitNone}}, {24, passing}}, CoinPending, "[0] have left a round"},
		{[]group{{25, buildVote(old, 2)}}, CoinPending, "Generation 2 belongs to owner tag 02"},
		{[]group{{1, fenced}, {24, passing}}, CoinFenced, "[0] have fenced"},
		{[]group{{12, fenced}, {12, passing}}, CoinFenced, "cannot move"},
		{[]group{{1, rival}, {24, passing}}, CoinDisputed, "[0] name another owner"},
		{[]group{{12, rival}, {12, passing}, {1, quorum.Report{}}}, CoinDisputed, "more than 6 servers"},
	} {
		remaining := f.servers
		for _, group := range test.groups {
			putCoins(remaining[:group.serverCount], id, 1, replica.State{Report: group.report})
			remaining = remaining[group.serverCount:]
		}
		for index, s := range f.servers {
			s.update(func() {
				s.status.State = map[bool]State{true: StateServing, false: StateCatchUp}[index < len(f.servers)-len(remaining)]
			})
		}
		status := FetchCoinStatus(t.Context(), f.description, coin.ID(id), testTimeout)
		if text := strings.Join(status.Explanation, " "); status.Condition != test.expectedCondition || !strings.Contains(text, test.expectedText) {
			t.Errorf("coin %d is %s (%s), expected %s with %q", id, status.Condition, text, test.expectedCondition, test.expectedText)
		}
	}
}

func TestCoinRouteDoesNotDependOnAnyAN(t *testing.T) {
	f := startTestFleet(t)
	var bodies [2]string
	for index := range bodies {
		state := buildState(true, false)
		state.HasVote, state.Number[0] = true, byte(index)
		state.SetVoteNumber(state.Number)
		f.servers[0].coins.Put(1<<32-1, state)
		_, bodies[index] = sendRequest(t, f.description, "GET", "/coin.json?id=4294967295")
	}
	if bodies[0] != bodies[1] || !strings.Contains(bodies[0], `"has_an":true`) {
		t.Errorf("bodies %q, expected the same state twice", bodies)
	}
	if statusCode, _ := sendRequest(t, f.description, "GET", "/coin.json?id=4294967296"); statusCode != 400 {
		t.Errorf("status %d for an ID above 32 bits, expected 400", statusCode)
	}
}

func TestFencedStatusListsTheLowestIDsWithTheirServers(t *testing.T) {
	f := startTestFleet(t)
	putCoins(f.servers[3:4], 7, 2, buildState(true, true))
	putCoins(f.servers[5:7], 8, 100, buildState(true, true))
	f.servers[6].update(func() { f.servers[6].failingPath = coinListsPath })
	expected := &FencedStatus{FencedCoins: 101, Coins: []FencedCoin{{7, []int{3}}, {8, []int{3, 5}}}, MissingServers: []int{6}}
	if actual := FetchFencedStatus(t.Context(), f.description, 2, testTimeout); !reflect.DeepEqual(actual, expected) {
		t.Errorf("status %+v, expected %+v", actual, expected)
	}
}
