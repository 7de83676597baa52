package walletcmd

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"

	"example.com/lodestone/wallet"
)

// maxStripRows is the most rows that WriteStrips draws without shouldListAll.
const maxStripRows = 40

var stripLegend = []struct {
	character rune
	meaning   string
}{
	{wallet.ServerPass, "passes"}, {wallet.ServerOlder, "older record"}, {wallet.ServerNoSecret, "record without secret"},
	{wallet.ServerVoted, "voted for a new owner"}, {wallet.ServerSuperseded, "newer or rival record"},
	{wallet.ServerFenced, "recovering"}, {wallet.ServerUnreachable, "unreachable"},
}

// WriteStrips draws a table with one character for each server, and a legend. It
// has one row for each coin if they are few or shouldListAll is set, and
// otherwise one row for each of the most frequent patterns.
func WriteStrips(text *bytes.Buffer, coins []wallet.CoinStatus, shouldListAll bool) {
	if len(coins) == 0 {
		return
	}
	rows := []string{"\tSERVER    1         2", "COIN\t0123456789012345678901234\tHEALTH"}
	patterns := groupByPattern(coins)
	omittedCount := 0
	if shouldListAll || len(coins) <= maxStripRows {
		for _, status := range coins {
			rows = append(rows, fmt.Sprintf("%d\t%s\t%s", status.ID, status.Servers, status.Health))
		}
	} else {
		rows[1] = strings.Replace(rows[1], "COIN", "COUNT", 1) + "\tWHICH"
		omittedCount = max(len(patterns)-maxStripRows, 0)
		for _, group := range patterns[:len(patterns)-omittedCount] {
			rows = append(rows, fmt.Sprintf("%d\t%s\t%s\t%s", len(group.ids), group.servers, group.health, formatRanges(group.ids)))
		}
	}
	writeTable(text, rows)
	if omittedCount > 0 {
		fmt.Fprintf(text, "%d rarer patterns are omitted; 'check --all' lists every coin.\n", omittedCount)
	}
	var legend []string
	for _, item := range stripLegend {
		if slices.ContainsFunc(patterns, func(group *pattern) bool { return strings.ContainsRune(group.servers, item.character) }) {
			legend = append(legend, fmt.Sprintf("%c %s", item.character, item.meaning))
		}
	}
	fmt.Fprintf(text, "Legend: %s\n", strings.Join(legend, "   "))
}

type pattern struct {
	servers string
	health  wallet.Health
	ids     []wallet.CoinID
}

// groupByPattern returns the distinct states of coins, the most frequent first.
func groupByPattern(coins []wallet.CoinStatus) (patterns []*pattern) {
	patternsByState := map[[2]string]*pattern{}
	for _, status := range coins {
		state := [2]string{status.Servers, string(status.Health)}
		group := patternsByState[state]
		if group == nil {
			group = &pattern{servers: status.Servers, health: status.Health}
			patternsByState[state], patterns = group, append(patterns, group)
		}
		group.ids = append(group.ids, status.ID)
	}
	slices.SortStableFunc(patterns, func(a, b *pattern) int { return cmp.Compare(len(b.ids), len(a.ids)) })
	return patterns
}
