package walletcmd

import (
	"bytes"
	"cmp"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/cli"
	"example.com/lodestone/internal/walletapi"
	"example.com/lodestone/wallet"
)

func newEventsCommand() *cobra.Command {
	var query wallet.EventQuery
	command := &cobra.Command{
		Use:   "events",
		Short: "List the event log of a wallet or a host",
		Long: `List the events of the last 30 days, oldest first: payments, claims, accounts, gaps and the
recoveries of servers. It asks no server, and also works while 'wallet serve' runs.`,
		Example: "  lodestone wallet events --dir host\n  lodestone wallet events --after latest --wait 1m --json",
		Args:    cobra.NoArgs,
		RunE: mapErrors(func(command *cobra.Command, _ []string) error {
			if query.Limit < 1 || query.Limit > wallet.MaxEventPageSize {
				return buildUsageError("--limit is %d, expected 1 to %d", query.Limit, wallet.MaxEventPageSize)
			}
			if query.Wait < 0 || query.Wait > walletapi.MaxEventWait {
				return buildUsageError("--wait is %v, expected 0s to %v", query.Wait, walletapi.MaxEventWait)
			}
			page, err := readEvents(command, query)
			if err != nil {
				return err
			}
			return cli.PrintResult(command, page, func(text *bytes.Buffer) { writeEvents(text, page) })
		}),
	}
	command.Flags().String(afterFlag, "", "list the events after this `cursor`: an event's ID, or latest")
	command.Flags().IntVar(&query.Limit, "limit", wallet.DefaultEventPageSize, "most events to list")
	command.Flags().DurationVar(&query.Wait, "wait", 0, "longest wait for a first event of a running daemon")
	return command
}

// findDaemon returns the daemon that serves the directory of command, if there is one.
func findDaemon(command *cobra.Command) (daemon walletapi.Daemon, isRunning bool) {
	directory, err := getDirectory(command)
	if err != nil {
		return daemon, false // The call that opens the directory reports it.
	}
	return walletapi.FindDaemon(command.Context(), directory)
}

func readEvents(command *cobra.Command, query wallet.EventQuery) (page wallet.EventPage, err error) {
	after, hasAfter := getString(command, afterFlag), command.Flags().Changed(afterFlag)
	if daemon, isRunning := findDaemon(command); isRunning {
		parameters := url.Values{"limit": {strconv.Itoa(query.Limit)}}
		parameters.Set("wait_ms", fmt.Sprint(query.Wait.Milliseconds()))
		if hasAfter {
			parameters.Set("after", after)
		}
		path := walletapi.EventLogPath + "?" + parameters.Encode()
		err = daemon.Call(command.Context(), walletapi.DaemonRequest{Method: http.MethodGet, Path: path}, &page)
		return page, err
	}
	err = useWalletOrHost(command, func(opened walletOrHost, _ string) error {
		log, err := getEventLog(opened)
		if err == nil && hasAfter {
			query.After, err = walletapi.ParseEventCursor(log, after)
		}
		if err == nil {
			query.Wait = 0 // No event can come while this command has the lock.
			page, err = log.Read(command.Context(), query)
		}
		return err
	})
	return page, err
}

func getEventLog(opened walletOrHost) (wallet.EventLog, error) {
	if host, ok := opened.(*wallet.Host); ok {
		return host.EventLog(), nil
	}
	return opened.(*wallet.Wallet).EventLog()
}

func writeEvents(text *bytes.Buffer, page wallet.EventPage) {
	rows := []string{"ID\tTIME (UTC)\tTYPE\tWALLET\tDETAILS"}
	for _, event := range page.Events {
		rows = append(rows, fmt.Sprintf("%s\t%s\t%s\t%s\t%s",
			event.ID, event.Time.Format(time.DateTime), event.Type, cmp.Or(event.Wallet, "-"),
			describeEvent(event, page.Unit)))
	}
	writeTable(text, rows)
	fmt.Fprintf(text, "For later events, pass --after %s.\n", page.Next)
}

func describeEvent(event wallet.LogEvent, unit fleet.Unit) string {
	switch recovery := event.Recovery; {
	case event.Operation != nil:
		return fmt.Sprintf("operation %d: %s", event.Operation.ID, describeOperation(*event.Operation, unit))
	case event.Gap != nil:
		return fmt.Sprintf("restore ID %s, cause %s", event.Gap.RestoreID, event.Gap.Cause)
	case recovery == nil:
		return "-"
	case recovery.HorizonTime.IsZero():
		return fmt.Sprintf("server %d may lack any coin", recovery.Server)
	default:
		return fmt.Sprintf("server %d may lack the coins since %s", recovery.Server,
			recovery.HorizonTime.Format(time.DateTime))
	}
}
