package walletcmd

import (
	"bytes"
	"fmt"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/cli"
	"example.com/lodestone/wallet"
)

const defaultPageSize = 50

func newBalanceCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "balance",
		Short: "Show the balance",
		Long: "Add up the coins as the wallet, or all wallets of a host, last knew them. " +
			"It asks no server; 'check' does.",
		Example: "  lodestone wallet balance --json",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, arguments []string) error {
			if isHost(command) {
				return runWithHost(printHostBalance)(command, arguments)
			}
			return runWithWallet(printBalance)(command, arguments)
		},
	}
}

func printBalance(command *cobra.Command, _ []string, w *wallet.Wallet) error {
	balance := w.Balance()
	return cli.PrintResult(command, balance, func(text *bytes.Buffer) { writeBalance(text, balance) })
}

func writeBalance(text *bytes.Buffer, balance wallet.Balance) {
	fmt.Fprintf(text, "%s owned\n", balance.Unit.FormatAmount(balance.Owned))
	writeAmount(text, balance.Unit, balance.Reserved, "of these reserved for change or a refund ('resume' ends this)")
	writeAmount(text, balance.Unit, balance.Restored,
		"of these restored, and not spendable ('rotate --restored' changes this)")
	writeAmount(text, balance.Unit, balance.Sent, "sent and not seen claimed ('check' updates this)")
	writeAmount(text, balance.Unit, balance.Incoming, "incoming ('resume' finishes this)")
	writeAmount(text, balance.Unit, balance.Rotating, "being rotated or taken back ('resume' finishes this)")
	writeNonzero(text, balance.Suspect, "not known to pass on all 25 servers ('repair' fixes this)")
}

func writeNonzero(text *bytes.Buffer, count int, description string) {
	writeAmount(text, fleet.Unit{}, count, description)
}

// writeAmount writes nothing if amount is 0.
func writeAmount(text *bytes.Buffer, unit fleet.Unit, amount int, description string) {
	if amount > 0 {
		fmt.Fprintf(text, "%s %s\n", unit.FormatAmount(amount), description)
	}
}

func newListCommand() *cobra.Command {
	var query wallet.CoinQuery
	command := &cobra.Command{
		Use:     "list",
		Short:   "List the coins",
		Long:    "List the coins as the wallet last knew them, in ascending order of ID. It asks no server.",
		Example: "  lodestone wallet list --state sent\n  lodestone wallet list --limit 0 --json",
		Args:    cobra.NoArgs,
		RunE: runWithWallet(func(command *cobra.Command, _ []string, w *wallet.Wallet) error {
			page, err := w.Coins(query)
			if err != nil {
				return err
			}
			return cli.PrintResult(command, page, func(text *bytes.Buffer) {
				rows := []string{"COIN\tGENERATION\tSTATE\tSUSPECT SERVERS"}
				unit := w.Fleet().GetUnit()
				if unit != (fleet.Unit{}) {
					rows[0] += "\t" + unit.Name
				}
				for _, item := range page.Coins {
					state, servers := item.State, formatServers(item.SuspectServers)
					if item.IsRestored {
						state += ", restored"
					}
					rows = append(rows, fmt.Sprintf("%d\t%d\t%s\t%s", item.ID, item.Generation, state, servers))
					if unit != (fleet.Unit{}) {
						rows[len(rows)-1] += "\t" + unit.FormatNumber(item.Value)
					}
				}
				writeTable(text, rows)
				if page.Next != 0 {
					fmt.Fprintf(text, "More follow: pass --from %d, or --limit 0.\n", page.Next)
				}
			})
		}),
	}
	command.Flags().Uint32Var((*uint32)(&query.From), "from", 0, "start at the coin with this `ID`")
	command.Flags().IntVar(&query.Limit, "limit", defaultPageSize, "most coins to list; 0 lists all")
	command.Flags().StringVar((*string)(&query.State), "state", "", "list only the coins in this `state`: owned, sent, incoming or rotating")
	states := cobra.FixedCompletions([]string{"owned", "sent", "incoming", "rotating"}, cobra.ShellCompDirectiveNoFileComp)
	_ = command.RegisterFlagCompletionFunc("state", states) // It fails only for an unknown flag.
	return command
}

func formatServers(servers []int) string {
	if len(servers) == 0 {
		return "-"
	}
	return strings.ReplaceAll(strings.Trim(fmt.Sprint(servers), "[]"), " ", ",")
}

// writeTable writes rows, whose cells are separated by tabs, in aligned columns.
func writeTable(text *bytes.Buffer, rows []string) {
	table := tabwriter.NewWriter(text, 0, 0, 2, ' ', 0)
	_, _ = fmt.Fprintln(table, strings.Join(rows, "\n"))
	_ = table.Flush() // Writes to a bytes.Buffer cannot fail.
}
