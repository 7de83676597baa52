package walletcmd

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/walletapi"
	"example.com/lodestone/wallet"
)

// hostCaller changes the accounts of a host, whether or not a daemon serves it. A timeout of 0 is the default one.
type hostCaller interface {
	getUnit(ctx context.Context) (fleet.Unit, error)
	transfer(ctx context.Context, timeout time.Duration, request wallet.TransferRequest) (wallet.AccountTransfer, error)
	// mint returns an error unless every coin is saved.
	mint(ctx context.Context, timeout time.Duration, id string, request wallet.MintRequest,
	) (wallet.TransferResult, error)
}

// useHostCaller calls use with the daemon of --dir, or else with the opened host, and with the amount in amountText.
// accountID is the account that the request changes.
func useHostCaller(command *cobra.Command, accountID, amountText string, use func(hostCaller, fleet.Unit, int) error,
) error {
	if !isHost(command) {
		return buildUsageError("--%s holds no host, expected a directory from 'wallet init --hosted'", directoryFlag)
	}
	if strings.Trim(accountID, "./") == "" {
		return buildUsageError("the account is %.64q, expected its ID", accountID)
	}
	// A repeat must have the same key whether or not a daemon runs by then.
	if err := walletapi.CheckDaemonKey(getString(command, idempotencyKeyFlag)); err != nil {
		return err
	}
	run := func(caller hostCaller) error {
		unit, err := caller.getUnit(command.Context())
		if err != nil {
			return err
		}
		amount, err := parseUnitAmount(unit, "AMOUNT", amountText)
		if err != nil {
			return err
		}
		return use(caller, unit, amount)
	}
	if daemon, isRunning := findDaemon(command); isRunning {
		return run(daemonCaller{daemon})
	}
	return useOpened(command, wallet.OpenHost, func(host *wallet.Host, _ string) error {
		if account, err := host.Wallet(accountID); err == nil { // The request reports a missing or closed account.
			if err := learnUnit(command, account, amountText); err != nil {
				return err
			}
			return recheckAmount(command, account, run(openedHost{host}))
		}
		return run(openedHost{host})
	})
}

type openedHost struct{ host *wallet.Host }

func withOptionalTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	if timeout == 0 {
		return ctx, func() {}
	}
	return context.WithTimeout(ctx, timeout)
}

func (o openedHost) getUnit(context.Context) (fleet.Unit, error) {
	return o.host.Fleet().GetUnit(), nil
}

func (o openedHost) transfer(ctx context.Context, timeout time.Duration, request wallet.TransferRequest,
) (wallet.AccountTransfer, error) {
	ctx, cancel := withOptionalTimeout(ctx, timeout)
	defer cancel()
	return o.host.Transfer(ctx, request)
}

func (o openedHost) mint(ctx context.Context, timeout time.Duration, id string, request wallet.MintRequest,
) (wallet.TransferResult, error) {
	w, err := o.host.WalletForRepeatWithRestoreID(id, request.IdempotencyKey, request.RestoreID)
	if err != nil {
		return wallet.TransferResult{}, err
	}
	ctx, cancel := withOptionalTimeout(ctx, timeout)
	defer cancel()
	result, err := w.Mint(ctx, request)
	if err != nil {
		return result, err
	}
	return result, result.Err()
}

type daemonCaller struct{ daemon walletapi.Daemon }

func (d daemonCaller) getUnit(ctx context.Context) (fleet.Unit, error) {
	var balance wallet.HostBalance
	request := walletapi.DaemonRequest{Method: http.MethodGet, Path: walletapi.HostBalancePath}
	err := d.daemon.Call(ctx, request, &balance)
	return balance.Unit, err
}

func buildDaemonChange(path string, timeout time.Duration, key string, id wallet.RestoreID, body any,
) walletapi.DaemonRequest {
	if timeout != 0 {
		path += fmt.Sprint("?timeout_ms=", max(timeout.Milliseconds(), 1))
	}
	return walletapi.DaemonRequest{
		Method: http.MethodPost, Path: path, IdempotencyKey: key, RestoreID: id.String(), Body: body,
	}
}

func (d daemonCaller) transfer(ctx context.Context, timeout time.Duration, request wallet.TransferRequest,
) (result wallet.AccountTransfer, err error) {
	path := "/wallets/" + url.PathEscape(request.From) + walletapi.TransferPath
	body := walletapi.TransferBody{To: request.To, Amount: request.Amount}
	err = d.daemon.Call(ctx, buildDaemonChange(path, timeout, request.IdempotencyKey, request.RestoreID, body), &result)
	return result, err
}

func (d daemonCaller) mint(ctx context.Context, timeout time.Duration, id string, request wallet.MintRequest,
) (result wallet.TransferResult, err error) {
	path := walletapi.BuildMintPath(url.PathEscape(id))
	body := walletapi.MintBody{Amount: request.Amount, Denomination: request.Denomination, Key: request.Key}
	err = d.daemon.Call(ctx, buildDaemonChange(path, timeout, request.IdempotencyKey, request.RestoreID, body), &result)
	return result, err
}
