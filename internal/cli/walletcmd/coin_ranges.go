package walletcmd

import (
	"cmp"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"example.com/lodestone/wallet"
)

const (
	// maxListedRanges is the most ID ranges that a line of text output lists.
	maxListedRanges = 6
	// maxSelectedCoins bounds the memory that the ranges of --coins expand to.
	maxSelectedCoins = 10_000_000
)

var rangePattern = regexp.MustCompile(`^(?:coins? )?(\d+)(?: ?[-–] ?(\d+))?$`)

// groupedNumberPattern matches a number such as 1,000, which would otherwise name coins 1 and 0. 1,234 is a valid list.
var groupedNumberPattern = regexp.MustCompile(`\b[1-9]\d{0,2},0\d\d\b`)

func addCoinsFlag(command *cobra.Command, usage string) {
	command.Flags().StringArray(coinsFlag, nil, usage+", such as 0-9,12")
}

// getCoins returns the IDs of --coins, which accepts a result of formatRanges, or nil without that flag.
func getCoins(command *cobra.Command) (ids []wallet.CoinID, err error) {
	if !command.Flags().Changed(coinsFlag) {
		return nil, nil
	}
	values, _ := command.Flags().GetStringArray(coinsFlag)
	if number := groupedNumberPattern.FindString(strings.Join(values, " ")); number != "" {
		return nil, buildUsageError("--%s has %q, expected IDs without a digit separator; a comma separates two IDs", coinsFlag, number)
	}
	for item := range strings.SplitSeq(strings.Join(values, ","), ",") {
		first, last, err := parseRange(strings.Join(strings.Fields(item), " "))
		if err != nil {
			return nil, err
		} else if uint64(len(ids))+last-first >= maxSelectedCoins {
			return nil, buildUsageError("--%s names more than %d coins", coinsFlag, maxSelectedCoins)
		}
		for id := first; id <= last; id++ {
			ids = append(ids, wallet.CoinID(id))
		}
	}
	return ids, nil
}

func parseRange(text string) (first, last uint64, err error) {
	if match := rangePattern.FindStringSubmatch(text); match != nil {
		first, firstErr := strconv.ParseUint(match[1], 10, 32)
		last, lastErr := strconv.ParseUint(cmp.Or(match[2], match[1]), 10, 32)
		if firstErr == nil && lastErr == nil && first <= last {
			return first, last, nil
		}
	} else if strings.HasSuffix(text, " more") {
		return 0, 0, buildUsageError("--%s ends in %.32q, so it is not the whole list; 'check --all' lists every coin", coinsFlag, text)
	}
	return 0, 0, buildUsageError("--%s has the item %.32q, expected an ID of at most %d or an ascending range, as in 0-9,12", coinsFlag, text, uint32(math.MaxUint32))
}

// formatRanges formats ascending ids as in "coins 0-9, 12 and 40 more".
func formatRanges(ids []wallet.CoinID) string {
	var ranges []string
	listedCount := 0
	for listedCount < len(ids) && len(ranges) < maxListedRanges {
		first := ids[listedCount]
		for listedCount++; listedCount < len(ids) && ids[listedCount] == ids[listedCount-1]+1; {
			listedCount++
		}
		if last := ids[listedCount-1]; last == first {
			ranges = append(ranges, fmt.Sprint(first))
		} else {
			ranges = append(ranges, fmt.Sprintf("%d-%d", first, last))
		}
	}
	if len(ids) == 1 {
		return "coin " + ranges[0]
	} else if listedCount < len(ids) {
		return fmt.Sprintf("coins %s and %d more", strings.Join(ranges, ", "), len(ids)-listedCount)
	}
	return "coins " + strings.Join(ranges, ", ")
}
