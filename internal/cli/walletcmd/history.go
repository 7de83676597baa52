package walletcmd

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/cli"
	"example.com/lodestone/wallet"
)

const (
	afterFlag     = "after"
	historyHeader = "ID\tTIME (UTC)\tOPERATION\t%s\tBALANCE\tRESULT"
)

// historyChunkSize is the most operations that the command holds in memory for --limit 0. Tests lower it.
var historyChunkSize = 10_000

func newHistoryCommand() *cobra.Command {
	var query wallet.HistoryQuery
	command := &cobra.Command{
		Use:   "history",
		Short: "List payments and repairs",
		Long: `List the wallet's operations, newest first, with times in UTC and each one's effect on the
balance. It asks no server.`,
		Example: "  lodestone wallet history --limit 10\n  lodestone wallet history --after 0 --limit 0 --json\n" +
			"  lodestone wallet history --idempotency-key order-17",
		Args: cobra.NoArgs,
		RunE: runWithWallet(func(command *cobra.Command, _ []string, w *wallet.Wallet) error {
			if query.IsAscending = command.Flags().Changed(afterFlag); command.Flags().Changed(idempotencyKeyFlag) {
				operation, err := w.OperationByKey(getString(command, idempotencyKeyFlag))
				if err != nil {
					return err
				}
				return cli.PrintResult(command, operation, func(text *bytes.Buffer) {
					writeOperations(text, []wallet.Operation{operation}, w.Fleet().GetUnit())
				})
			} else if query.Limit == 0 {
				return printWholeHistory(command, w, query)
			}
			page, err := w.History(query)
			if err != nil {
				return printCursor(command, err)
			}
			return cli.PrintResult(command, page, func(text *bytes.Buffer) {
				writeOperations(text, page.Operations, page.Unit)
				if page.Next != 0 && query.IsAscending {
					fmt.Fprintf(text, "More follow: pass --after %d, or --limit 0.\n", page.Next)
				} else if page.Next != 0 {
					fmt.Fprintf(text, "More follow: pass --before %d, or --limit 0.\n", page.Next)
				}
			})
		}),
	}
	command.Flags().Uint64Var((*uint64)(&query.Before), "before", 0, "list the operations older than this `ID`")
	command.Flags().Uint64Var((*uint64)(&query.After), afterFlag, 0, "list the operations newer than this `ID`, oldest first; 0 is the start")
	command.Flags().IntVar(&query.Limit, "limit", defaultPageSize, "most operations to list; 0 lists all")
	command.Flags().String(idempotencyKeyFlag, "", "show only the operation with this `key`")
	command.MarkFlagsMutuallyExclusive("before", afterFlag, idempotencyKeyFlag)
	return command
}

// printWholeHistory prints what one page without a limit would hold, a chunk at a time.
func printWholeHistory(command *cobra.Command, w *wallet.Wallet, query wallet.HistoryQuery) error {
	query.Limit = historyChunkSize
	for separator := `{"operations":[`; ; separator = "," {
		page, err := w.History(query)
		if err = cmp.Or(err, command.Context().Err()); err != nil {
			return printCursor(command, err)
		}
		var text bytes.Buffer
		if cli.IsJSON(command) {
			array, _ := json.Marshal(page.Operations) // An Operation has only strings, integers and times.
			text.WriteString(separator)
			text.Write(array[1 : len(array)-1])
			if page.Next == 0 {
				page.Operations = []wallet.Operation{}
				empty, _ := json.Marshal(page)
				text.Write(append(bytes.TrimPrefix(empty, []byte(`{"operations":[`)), '\n'))
			}
		} else {
			writeOperations(&text, page.Operations, page.Unit)
		}
		if _, err := text.WriteTo(command.OutOrStdout()); err != nil || page.Next == 0 {
			return err
		}
		if query.IsAscending {
			query.After = page.Next
		} else {
			query.Before = page.Next
		}
	}
}

// printCursor returns err. With --json, it first prints the cursors that a [wallet.CursorError] names.
func printCursor(command *cobra.Command, err error) error {
	if cursor, isUnknown := errors.AsType[*wallet.CursorError](err); isUnknown {
		return cmp.Or(cli.PrintResult(command, map[string]any{"cursor": cursor}, func(*bytes.Buffer) {}), err)
	}
	return err
}

func writeOperations(text *bytes.Buffer, operations []wallet.Operation, unit fleet.Unit) {
	rows := []string{fmt.Sprintf(historyHeader, cmp.Or(unit.Name, "COINS"))}
	for _, item := range operations {
		amount, change := unit.FormatNumber(item.Amount), unit.FormatNumber(item.BalanceChange)
		if item.BalanceChange >= 0 {
			change = "+" + change
		}
		if item.Kind == wallet.KindRepair && unit != (fleet.Unit{}) {
			amount = formatCoinCount(item.DistinctCoins)
		}
		rows = append(rows, fmt.Sprintf("%d\t%s\t%s\t%s\t%s\t%s",
			item.ID, item.Time.Format(time.DateTime), item.Kind, amount, change, describeOperation(item, unit)))
	}
	writeTable(text, rows)
}

func describeOperation(operation wallet.Operation, unit fleet.Unit) string {
	labels := [...]string{"saved", "pending", "not obtained"}
	switch operation.Kind {
	case wallet.KindRepair:
		return "fixed on server " + formatServers(operation.Servers)
	case wallet.KindSpent:
		return "spent by another copy of this wallet"
	case wallet.KindSend:
		labels = [...]string{"taken back", "unclaimed", "claimed"}
	}
	var parts []string
	for index, count := range [...]int{operation.Saved, operation.Pending, operation.Taken} {
		if count > 0 {
			parts = append(parts, unit.FormatNumber(count)+" "+labels[index])
		}
	}
	if operation.AlreadyReceived > 0 {
		parts = append(parts, unit.FormatNumber(operation.AlreadyReceived)+" already received")
	}
	uncertain := unit.FormatNumber(operation.Uncertain)
	if operation.Uncertain > 0 && operation.Kind == wallet.KindReceive {
		parts = append(parts, uncertain+" of these may have been spent by a copy of this wallet")
	} else if operation.Uncertain > 0 {
		parts = append(parts, uncertain+" of these may have been either claimed or taken back")
	}
	switch {
	case operation.IsWithheld:
		parts = append(parts, "change or refund withheld")
	case operation.ReceiveID != 0:
		parts = append(parts, fmt.Sprintf("%s of receive %d", operation.Purpose, operation.ReceiveID))
	case operation.RepaymentID != 0:
		parts = append(parts, fmt.Sprintf("%s in payment %d", operation.Purpose, operation.RepaymentID))
	}
	if !operation.ClaimTime.IsZero() {
		parts = append(parts, "claim seen "+operation.ClaimTime.UTC().Format(time.DateTime))
	}
	if operation.IsUndelivered && operation.Pending > 0 {
		parts = append(parts, "command did not finish")
	}
	return strings.Join(parts, ", ")
}
