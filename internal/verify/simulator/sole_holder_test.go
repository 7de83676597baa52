package simulator

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/quorum"
)

// soleHolderHistory varies the history of seed 80124605. S0 is the holder, and the last server is the faulty one.
type soleHolderHistory struct {
	// leadingRounds holds the even rounds to which the faulty server leads S1 and the following servers.
	leadingRounds []int
	// hasRival makes the servers outside the fast quorum vote for B.
	hasRival bool
	// rebootsHolder adds S0 to the rebooted servers.
	rebootsHolder bool
	// rebootsHalf leaves the servers from S2 to the middle one running.
	rebootsHalf bool
	// wipesVoters wipes as many voters as the rollback bound allows beside the faulty server.
	wipesVoters bool
}

// run returns the world in which the rebooted servers, the faulty one included, have just lost power.
func (h soleHolderHistory) run(t *testing.T, size quorum.Size) *world {
	t.Helper()
	all, last, voterEnd := size.All(), int(size)-1, getFastQuorum(size)-1
	faulty, voters, others := s0<<last, selectServers(1, voterEnd), selectServers(voterEnd, last)
	steps, otherState := []Step{tellLie(faulty, lieSupersede, voters), vote(walletA, 0, s0|voters|faulty)}, "P1"
	if h.hasRival {
		steps, otherState = append(steps, vote(walletB, 0, others)), "P1>B"
	}
	expected := slices.Concat([]string{"A2"}, slices.Repeat([]string{"P1>A"}, voters.Len()),
		slices.Repeat([]string{otherState}, others.Len()), []string{"P1>A"})
	steps = append(steps, wait(settleTime), query(s0, all), awaitStates(strings.Join(expected, " ")))
	// A leading server compares its coins with the fewest peers that suffice, of which one is faulty.
	peers := selectServers(last-getQuorum(size)+1, last+1)
	for index, round := range h.leadingRounds {
		leader := s1 << index
		steps = append(steps, drop(kindCompare, leader, all&^peers))
		for reached := 2; reached <= round; reached += 2 {
			expected[1+index] = fmt.Sprintf("P1/%d>A0-+", reached)
			steps = append(steps, crash(crashPower, leader), start(leader), awaitStates(strings.Join(expected, " ")))
		}
	}
	rebooted := all &^ s0
	if h.rebootsHolder {
		rebooted = all
	}
	if h.rebootsHalf {
		rebooted &^= selectServers(2, getQuorum(size))
	}
	steps = append(steps, crash(crashPower, rebooted))
	if h.wipesVoters {
		steps = append(steps, wipe(selectServers(voterEnd-getRollbackBound(size)+1, voterEnd)))
	}
	return startWorld(t, newTrace("sole_holder", size, steps...))
}

// startWithoutLies gives the faulty server an empty disk, which makes it correct, and starts servers.
func startWithoutLies(w *world, servers quorum.Set) {
	w.machines[w.faulty.servers.First()].rollBack(nil)
	w.faulty.servers = 0
	w.executeAll([]Step{healNetwork(), start(servers), wait(10 * time.Second)})
}

func requireHolderCount(t *testing.T, w *world, expected int) {
	t.Helper()
	if states := w.describeFleet(0); strings.Count(states, "A2") != expected || w.err != nil {
		t.Fatalf("states are %s, expected A2 on %d servers; error: %v", states, expected, w.err)
	}
}

func TestRebootedVotersAdoptTheRecordOfASoleHolder(t *testing.T) {
	for name, history := range map[string]soleHolderHistory{
		"no leader":       {},
		"one leader":      {leadingRounds: []int{2}},
		"distant leader":  {leadingRounds: []int{6}},
		"equal leaders":   {leadingRounds: []int{2, 2}},
		"unequal leaders": {leadingRounds: []int{2, 4, 6}},
		"rival":           {leadingRounds: []int{2}, hasRival: true},
		"rebooted holder": {leadingRounds: []int{2}, rebootsHolder: true},
		"half rebooted":   {leadingRounds: []int{4, 2}, rebootsHalf: true},
		"wiped voters":    {leadingRounds: []int{2}, wipesVoters: true},
		"combination":     {leadingRounds: []int{2, 4, 6}, hasRival: true, rebootsHolder: true, wipesVoters: true},
	} {
		for _, size := range []quorum.Size{9, 25} {
			t.Run(fmt.Sprintf("%s of %d", name, size), func(t *testing.T) {
				t.Parallel()
				w := history.run(t, size)
				startWithoutLies(w, size.All())
				requireHolderCount(t, w, int(size))
				requireConvergence(t, w)
			})
		}
	}
}

// Neither the holder nor the leading server counts toward the peers that a fenced server needs: 6 of 9, or 18 of 25.
func TestSoleHolderAndLeadingServerMakeFencedServersWaitForMorePeers(t *testing.T) {
	for size, requiredCount := range map[quorum.Size]int{9: 9, 25: 21} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			t.Parallel()
			w := soleHolderHistory{leadingRounds: []int{2}}.run(t, size)
			startWithoutLies(w, selectServers(0, requiredCount-1))
			requireHolderCount(t, w, 1)
			w.executeAll([]Step{start(s0 << (requiredCount - 1)), wait(10 * time.Second)})
			requireHolderCount(t, w, requiredCount)
			requireConvergence(t, w)
		})
	}
}

// This is an expected failure: of 4 peers, a fenced server needs 3 that have not left its round.
func TestSoleHolderAndLeadingServerKeepFiveServersFenced(t *testing.T) {
	requireConvergence(t, soleHolderHistory{}.run(t, 5))
	w := soleHolderHistory{leadingRounds: []int{2}}.run(t, 5)
	const expected = "A2 P1/2>A0-+ P1>A! P1! P1?!"
	if w.converge(); !errors.Is(w.err, ErrLiveness) || w.describeFleet(0) != expected {
		t.Errorf("error is %v, expected a liveness violation in the states %s; if that is fixed, remove the open bug",
			w.err, expected)
	}
}
