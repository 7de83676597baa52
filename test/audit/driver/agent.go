//go:build linux

package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/signal"
	"path/filepath"
	"strconv"
	"syscall"
	"time"

	"example.com/lodestone/wallet"
)

// errorCodes gives the errors of package wallet the codes of the HTTP API. The first match applies.
var errorCodes = []struct {
	cause error
	code  string
}{
	{wallet.ErrClosed, "shutting_down"}, {wallet.ErrStorage, "storage_failed"}, {wallet.ErrCorrupt, "data_damaged"},
	{wallet.ErrInvalidRequest, "invalid_request"}, {wallet.ErrNotFound, "not_found"},
	{wallet.ErrKeyReused, "idempotency_key_reused"}, {wallet.ErrInsufficientCoins, "insufficient_coins"},
	{wallet.ErrNoExactCoins, "no_exact_coins"}, {wallet.ErrNoChange, "no_change"}, {wallet.ErrNotOwned, "not_owned"},
	{wallet.ErrOutcomeUnknown, "outcome_unknown"}, {wallet.ErrRestoredCoins, "restored_coins"},
	{wallet.ErrPending, "transfer_pending"}, {wallet.ErrSpent, "spent"}, {wallet.ErrUnknownCoin, "unknown_coin"},
	{wallet.ErrAlreadyReceived, "already_received"}, {wallet.ErrWrongAmount, "wrong_amount"},
	{wallet.ErrNoQuorum, "no_quorum"}, {context.DeadlineExceeded, "timeout"}, {context.Canceled, "timeout"},
	{wallet.ErrBusy, "busy"},
}

// runAgent runs the wallets in directories through package wallet, in a process that faults can reach.
// SIGTERM closes them while calls are running.
func runAgent(directories []string) {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	routes := http.NewServeMux()
	routes.HandleFunc("/readyz", func(http.ResponseWriter, *http.Request) {})
	for _, directory := range directories {
		opened := requireValue(wallet.Open(context.Background(), directory, wallet.Options{}))
		defer func() { requireNoError(opened.Close()) }()
		go func() { fmt.Fprintln(os.Stderr, "Run returned", opened.Run(context.Background())) }()
		routes.HandleFunc("/"+filepath.Base(directory), func(response http.ResponseWriter, incoming *http.Request) {
			serveCall(opened, response, incoming)
		})
	}
	go func() { requireNoError(http.ListenAndServe(*agentAddress, routes)) }()
	<-ctx.Done()
}

func serveCall(opened *wallet.Wallet, response http.ResponseWriter, incoming *http.Request) {
	var call request
	if json.NewDecoder(incoming.Body).Decode(&call) != nil {
		return // The client has disconnected.
	}
	timeout := time.Duration(cmp.Or(call.TimeoutMS, 5000)) * time.Millisecond
	ctx, cancel := context.WithTimeout(incoming.Context(), timeout)
	defer cancel()
	result, err := callWallet(ctx, opened, call)
	transfer, isTransfer := result.(wallet.TransferResult)
	if isTransfer && err == nil {
		err = transfer.Err()
	}
	if err != nil {
		failure := object{"error": err.Error(), "code": getErrorCode(err)}
		if transfer.Coins != nil {
			failure["result"] = transfer
		}
		response.WriteHeader(http.StatusUnprocessableEntity)
		result = failure
	}
	_ = json.NewEncoder(response).Encode(result) // The client may have disconnected.
}

func getErrorCode(err error) string {
	for _, candidate := range errorCodes {
		if errors.Is(err, candidate.cause) {
			return candidate.code
		}
	}
	return "internal"
}

func callWallet(ctx context.Context, opened *wallet.Wallet, call request) (any, error) {
	var coins []wallet.CoinID
	for _, id := range call.Coins {
		coins = append(coins, wallet.CoinID(id))
	}
	var payment *wallet.Payment
	if call.Payment != "" {
		payment = requireValue(wallet.ParsePayment([]byte(call.Payment)))
	}
	switch call.Kind {
	case "send":
		sent, err := opened.Send(ctx, wallet.SendRequest{
			Amount: call.Amount, MaxAmount: call.MaxAmount, Coins: coins, IdempotencyKey: call.Key,
		})
		if err != nil {
			return nil, err
		}
		return object{
			"id": sent.ID, "is_repeat": sent.IsRepeat, "amount": sent.Payment.Amount(), "change_due": sent.ChangeDue,
			"payment": string(sent.Payment.Encode()),
		}, nil
	case "receive":
		return opened.Receive(ctx, wallet.ReceiveRequest{
			Payment: payment, RequiredCount: call.RequiredCount, Amount: call.Amount, AllOrNothing: call.AllOrNothing,
			IdempotencyKey: call.Key,
		})
	case "preview":
		return opened.PreviewPayment(ctx, payment)
	case "cancel":
		return opened.Cancel(ctx, wallet.CancelRequest{
			PaymentID: wallet.OperationID(call.PaymentID), Coins: coins, All: call.All, IdempotencyKey: call.Key,
		})
	case "rotate":
		return opened.Rotate(ctx, wallet.RotateRequest{Coins: coins, IdempotencyKey: call.Key})
	case "mint":
		return opened.Mint(ctx, wallet.MintRequest{
			KeyPath: mintKeyPath, Amount: call.Amount, Denomination: call.Denomination, IdempotencyKey: call.Key,
		})
	case "check":
		return opened.Check(ctx, wallet.CheckRequest{Coins: coins})
	case "repair":
		return opened.Repair(ctx, wallet.RepairRequest{Coins: coins})
	case "balance":
		return opened.Balance(), nil
	case "coins":
		return opened.Coins(wallet.CoinQuery{Limit: call.Limit})
	case "gap":
		return opened.Gap(), nil
	case "lookup":
		return opened.OperationByKey(call.Key)
	case "history":
		after := wallet.OperationID(requireValue(strconv.ParseUint(cmp.Or(call.After, "0"), 10, 64)))
		return opened.History(wallet.HistoryQuery{After: after, IsAscending: true, Limit: call.Limit})
	}
	panic("unknown request kind " + call.Kind)
}
