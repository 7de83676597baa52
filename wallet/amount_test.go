package wallet_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"image/png"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	qr "github.com/piglig/go-qr"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/armor"
	"example.com/lodestone/internal/localfleet"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/serverdir"
	"example.com/lodestone/internal/store"
	"example.com/lodestone/internal/vfs"
	"example.com/lodestone/wallet"
)

var dollar = fleet.Unit{Name: "USD", Decimals: 2}

// earlierCoin is among the IDs for value ranges, where only an earlier release could mint a coin worth 1.
const earlierCoin = coin.LastRangeID - 5

// valuedFleet is a running fleet that has got its unit from a succession.
type valuedFleet struct {
	*localfleet.Fleet
	// first is the fleet before that succession.
	first *fleet.Fleet
	// earlierOwner has earlierCoin.
	earlierOwner *testWallet
}

func startValuedFleet(t *testing.T) *valuedFleet {
	f := &valuedFleet{Fleet: must(localfleet.Create(filepath.Join(t.TempDir(), "fleet"), localfleet.Options{}))}
	t.Cleanup(func() { _ = f.Close() })
	f.first = f.Description
	proposal := must(f.first.ProposeValues(dollar, nil, f.first.ListUnassignedRanges()))
	for server := range fleet.SignatureThreshold {
		key := must(fleet.LoadOperatorKey(filepath.Join(f.GetOperatorDirectory(server), serverdir.OperatorKeyFileName)))
		must(0, proposal.AddSignatures(must(f.first.SignAsOperator(proposal, key))))
	}
	f.Description = must(f.first.Apply(proposal))
	must(0, os.WriteFile(f.GetFleetPath(), f.Description.Encode(), 0o600))
	f.storeEarlierCoin(t)
	f.startServers(t)
	return f
}

func (f *valuedFleet) storeEarlierCoin(t *testing.T) {
	f.earlierOwner = f.createWallet(t, f.first)
	requireError(t, f.earlierOwner.StoreCoins(earlierCoin, 1), nil)
	f.earlierOwner.reopen(t)
	seed, version := f.earlierOwner.GetSeed(), coin.Version{Coin: earlierCoin, Generation: 1}
	tag := coin.BuildTag(coin.ComputeRoot(version, seed.DeriveTokens(version, fleet.ServerCount)), coin.Memo{})
	for server := range coin.ServerIndex(fleet.ServerCount) {
		options := store.Options{FS: vfs.OS, DataDirectory: f.GetDataDirectory(int(server)), Fleet: f.first.ID}
		options.Server, options.RuntimeDirectory = server, t.TempDir()
		coins := must(store.Open(options))
		var state replica.State
		state.Record.Generation, state.Record.Tag = 1, tag
		state.HasNumber, state.Number = true, seed.DeriveNumber(version, server)
		coins.Put(earlierCoin, state)
		requireError(t, errors.Join(coins.Checkpoint(t.Context()), coins.Close()), nil)
	}
}

func (f *valuedFleet) startServers(t testing.TB) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	must(0, errors.Join(f.Start(), f.WaitUntilServing(ctx)))
}

// createWallet returns a wallet that knows servers, with one coin of each of values.
func (f *valuedFleet) createWallet(t *testing.T, servers *fleet.Fleet, values ...int) *testWallet {
	w := &testWallet{directory: createDirectory()}
	w.Wallet = must(wallet.Create(t.Context(), w.directory, servers, wallet.Options{}))
	t.Cleanup(func() { _ = w.Close() })
	for _, value := range values {
		f.mintAmount(t, w.Wallet, value, value)
	}
	return w
}

func (f *valuedFleet) mintAmount(t testing.TB, w *wallet.Wallet, amount, denomination int) {
	request := wallet.MintRequest{KeyPath: f.GetMintKeyPath(), Amount: amount, Denomination: denomination}
	if result := must(w.Mint(t.Context(), request)); result.Saved != amount {
		t.Fatalf("the mint has saved %d with error %v, expected %d", result.Saved, result.Err(), amount)
	}
}

func sendAmount(t *testing.T, w *testWallet, amount int) *wallet.Payment {
	return must(w.Send(t.Context(), wallet.SendRequest{Amount: amount})).Payment
}

// getAmounts returns the balance of w without Suspect, which depends on the slowest servers.
func getAmounts(w *testWallet) wallet.Balance {
	balance := w.Balance()
	balance.Suspect = 0
	return balance
}

func TestAmounts(t *testing.T) {
	f := startValuedFleet(t)
	t.Run("payment of 12.50", f.testPayment)
	t.Run("false values", f.testFalseValues)
	t.Run("wallet without the succession", f.testOutdatedWallets)
	t.Run("change", f.testChange)
	t.Run("change in small coins", f.testSmallCoins)
	t.Run("refund", f.testRefund)
	t.Run("key after a gap", f.testKeyAfterGap)
	t.Run("host", f.testHost)
	t.Run("mobile text", f.testMobileAmountText)
	t.Run("mobile text without the succession", f.testOutdatedPhone)
	t.Run("running wallet without coins", f.testEmptyWalletLearnsTheUnit)
	t.Run("mobile change", f.testMobileChange)
	t.Run("mobile refund", f.testMobileRefund)
	t.Run("free ranges", f.testFreeRanges)
	t.Run("coin of an earlier release", f.testEarlierCoin)
	t.Run("outage", f.testOutage)
}

func (f *valuedFleet) testPayment(t *testing.T) {
	payer, payee := f.createWallet(t, f.Description), f.createWallet(t, f.Description)
	f.mintAmount(t, payer.Wallet, 100_000, 0)
	payer.reopen(t)
	requireEqual(t, "balance", getAmounts(payer), wallet.Balance{Owned: 100_000, Unit: dollar})
	mint := must(payer.History(wallet.HistoryQuery{})).Operations[0]
	requireEqual(t, "mint is a summary", mint.DistinctCoins > len(mint.Coins), true)
	requireEqual(t, "amounts of the mint", [3]int{mint.Amount, mint.CoinCount, mint.Saved}, [3]int{1e5, 1e5, 1e5})

	_, err := payer.Send(t.Context(), wallet.SendRequest{Amount: 1888, MaxCoins: wallet.MaxQRCoins})
	requireError(t, err, wallet.ErrTooLarge)
	requireEqual(t, "coins of 12.50", sendAmount(t, payer, 1250).Len(), 3)
	payment := must(payer.Send(t.Context(), wallet.SendRequest{Count: 1257, MaxCoins: wallet.MaxQRCoins})).Payment
	requireEqual(t, "coins of 12.57", payment.Len(), wallet.MaxQRCoins)
	scanned := must(qr.Decode(must(png.Decode(bytes.NewReader(must(payment.EncodeQR()))))))
	payment = must(wallet.ParsePayment([]byte(scanned)))

	requireEqual(t, "claimable amount", must(payee.PreviewPayment(t.Context(), payment)).Claimable, 1257)
	_, err = payee.Receive(t.Context(), wallet.ReceiveRequest{Payment: payment, RequiredCount: 5})
	requireError(t, err, wallet.ErrWrongAmount)
	result := must(payee.Receive(t.Context(), wallet.ReceiveRequest{Payment: payment, RequiredCount: 1257}))
	requireEqual(t, "saved amount", result.Saved, 1257)
	requireEqual(t, "cancelled amount", must(payer.Cancel(t.Context(), wallet.CancelRequest{All: true})).Saved, 1250)
	requireHistoryAddsUp(t, payer.Wallet, 100_000-1257)
	requireHistoryAddsUp(t, payee.Wallet, 1257)
}

func (f *valuedFleet) testFalseValues(t *testing.T) {
	payer := f.createWallet(t, f.Description, 20)
	text := sendAmount(t, payer, 20).Encode()
	body, _, err := armor.DecodeVersioned("payment", 2, text)
	requireError(t, err, nil)
	coins := bytes.Clone(body[:len(body)-4])
	for _, servers := range []*fleet.Fleet{f.Description, f.first} {
		for _, forged := range [][]byte{
			armor.Encode("payment", coins),
			armor.EncodeVersion("payment", 2, binary.BigEndian.AppendUint32(coins, 200)),
		} {
			payee := f.createWallet(t, servers)
			_, err := payee.Receive(t.Context(), wallet.ReceiveRequest{Payment: must(wallet.ParsePayment(forged))})
			requireError(t, err, wallet.ErrMalformed)
			requireHistoryAddsUp(t, payee.Wallet, 0)
		}
	}
	for _, value := range []uint32{0, 1, 3, 2e9} {
		_, err := wallet.ParsePayment(armor.EncodeVersion("payment", 2, binary.BigEndian.AppendUint32(coins, value)))
		requireError(t, err, wallet.ErrMalformed)
	}
	_, err = wallet.ParsePayment(append(append(armor.Encode("payment", coins), ' '), text...))
	requireError(t, err, wallet.ErrMalformed)
}

func (f *valuedFleet) testOutdatedWallets(t *testing.T) {
	payer, payee := f.createWallet(t, f.Description, 500), f.createWallet(t, f.first)
	backup := createBackup(payee, wallet.BackupOptions{})
	result := must(payee.Receive(t.Context(), wallet.ReceiveRequest{Payment: sendAmount(t, payer, 500)}))
	requireEqual(t, "saved amount and unit", [2]any{result.Saved, result.Unit}, [2]any{500, dollar})
	directory := t.TempDir()
	must(wallet.Restore(t.Context(), directory, backup, wallet.RestoreOptions{}))
	restored := openTestWallet(t, directory)
	requireEqual(t, "restored balance", getAmounts(restored), wallet.Balance{Owned: 500, Restored: 500, Unit: dollar})
	requireHistoryAddsUp(t, restored.Wallet, 500)
}

func (f *valuedFleet) testEmptyWalletLearnsTheUnit(t *testing.T) {
	w := f.createWallet(t, f.first)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	go func() { _ = w.Run(ctx) }()
	for w.Balance().Unit != dollar && ctx.Err() == nil {
		time.Sleep(10 * time.Millisecond)
	}
	requireEqual(t, "unit", w.Balance().Unit, dollar)
}

func (f *valuedFleet) testChange(t *testing.T) {
	payer, payee := f.createWallet(t, f.Description, 2000), f.createWallet(t, f.Description, 500, 200)
	_, err := payer.Send(t.Context(), wallet.SendRequest{Amount: 1250, MaxAmount: 1999})
	inexact, _ := errors.AsType[*wallet.InexactError](err)
	requireEqual(t, "lowest amount", inexact.LowestAmount, 2000)
	sent := must(payer.Send(t.Context(), wallet.SendRequest{Amount: 1250, MaxAmount: 5000}))
	requireEqual(t, "change due", sent.ChangeDue, 750)

	request := wallet.ReceiveRequest{Payment: sent.Payment, Amount: 2001, IdempotencyKey: "order"}
	_, err = payee.Receive(t.Context(), request)
	requireError(t, err, wallet.ErrWrongAmount)
	request.Amount = 1250
	_, err = payee.Receive(t.Context(), request)
	requireError(t, err, wallet.ErrNoChange)
	requireEqual(t, "claimable amount", must(payee.PreviewPayment(t.Context(), sent.Payment)).Claimable, 2000)

	f.mintAmount(t, payee.Wallet, 50, 50)
	first := must(payee.Receive(t.Context(), request))
	payee.reopen(t)
	repeat := must(payee.Receive(t.Context(), request))
	requireEqual(t, "kept amount and change", [2]int{repeat.Kept, repeat.Change.Amount}, [2]int{1250, 750})
	requireEqual(t, "equal change", bytes.Equal(first.Change.Payment.Encode(), repeat.Change.Payment.Encode()), true)
	requireEqual(t, "send of the receive", must(payee.Operation(first.ID)).RepaymentID, first.Change.ID)
	requireEqual(t, "receive of the send", must(payee.Operation(first.Change.ID)).ReceiveID, first.ID)
	request.Amount = 1500
	_, err = payee.Receive(t.Context(), request)
	requireError(t, err, wallet.ErrKeyReused)
	request.IdempotencyKey = "other"
	other := must(payee.Receive(t.Context(), request))
	requireEqual(t, "second key", [3]any{other.AlreadyReceived, other.Kept, other.Change == nil}, [3]any{2000, 0, true})

	change := must(payer.Receive(t.Context(), wallet.ReceiveRequest{Payment: repeat.Change.Payment}))
	requireEqual(t, "received change", change.Saved, 750)
	requireEqual(t, "balance", getAmounts(payee), wallet.Balance{Owned: 2000, Sent: 750, Unit: dollar})
}

func (f *valuedFleet) testSmallCoins(t *testing.T) {
	payer, payee := f.createWallet(t, f.Description, 2000), f.createWallet(t, f.Description)
	requireError(t, payee.StoreCoins(1<<30, wallet.MaxChangeCoins+1), nil)
	payee.reopen(t)
	request := wallet.ReceiveRequest{Payment: sendAmount(t, payer, 2000), Amount: 1999 - wallet.MaxChangeCoins}
	_, err := payee.Receive(t.Context(), request)
	requireError(t, err, wallet.ErrNoChange)
	request.Amount++
	requireEqual(t, "coins of the change", must(payee.Receive(t.Context(), request)).Change.Payment.Len(), 1000)
}

func (f *valuedFleet) testRefund(t *testing.T) {
	payer, payee := f.createWallet(t, f.Description, 1000, 200, 50), f.createWallet(t, f.Description)
	request := wallet.ReceiveRequest{Payment: sendAmount(t, payer, 1250), AllOrNothing: true}
	smallest := must(payer.Coins(wallet.CoinQuery{Limit: 1})).Coins[0]
	must(payer.Cancel(t.Context(), wallet.CancelRequest{Coins: []wallet.CoinID{smallest.ID}}))
	result := must(payee.Receive(t.Context(), request))
	requireError(t, result.Err(), wallet.ErrSpent)
	requireEqual(t, "amounts", [3]int{result.Taken, result.Kept, result.Refund.Amount}, [3]int{50, 0, 1200})
	requireEqual(t, "balance", getAmounts(payee), wallet.Balance{Sent: 1200, Unit: dollar})
	must(payer.Receive(t.Context(), wallet.ReceiveRequest{Payment: result.Refund.Payment}))
	requireHistoryAddsUp(t, payer.Wallet, 1250)
}

func (f *valuedFleet) testKeyAfterGap(t *testing.T) {
	payer, payee := f.createWallet(t, f.Description, 20), f.createWallet(t, f.Description, 5, 5)
	backup := createBackup(payee, wallet.BackupOptions{})
	request := wallet.ReceiveRequest{Payment: sendAmount(t, payer, 20), Amount: 15, IdempotencyKey: "order"}
	change := must(payee.Receive(t.Context(), request)).Change
	must(payer.Receive(t.Context(), wallet.ReceiveRequest{Payment: change.Payment}))
	directory := t.TempDir()
	must(wallet.Restore(t.Context(), directory, backup, wallet.RestoreOptions{}))
	restored := openTestWallet(t, directory)
	must(restored.Rotate(t.Context(), wallet.RotateRequest{Restored: true}))
	_, err := restored.Receive(t.Context(), request)
	requireError(t, err, wallet.ErrOutcomeUnknown)

	request.RestoreID = restored.Gap().RestoreID // The caller wrongly calls the key new.
	result := must(restored.Receive(t.Context(), request))
	requireError(t, result.Err(), wallet.ErrOutcomeUnknown)
	requireEqual(t, "is withheld", result.IsWithheld && must(restored.Operation(result.ID)).IsWithheld, true)
	requireEqual(t, "balance", getAmounts(restored), wallet.Balance{Owned: 25, Unit: dollar})
}

func (f *valuedFleet) testHost(t *testing.T) {
	directory := t.TempDir()
	host := must(wallet.CreateHost(t.Context(), directory, f.Description, wallet.Options{}))
	alice := must(host.CreateWallet(t.Context(), "alice"))
	f.mintAmount(t, alice, 1_000_000, 100_000)
	f.mintAmount(t, must(host.CreateWallet(t.Context(), "bob")), 3, 1)
	must(alice.Send(t.Context(), wallet.SendRequest{Amount: 200_000}))
	requireError(t, host.Close(), nil)
	host = must(wallet.OpenHost(t.Context(), directory, wallet.Options{}))
	defer host.Close()
	balance := host.Balance()
	requireEqual(t, "values", [3]any{balance.Owned, balance.Sent, balance.Unit}, [3]any{800_003, 200_000, dollar})
	requireEqual(t, "owned coins", host.CountCoins().Owned, 11)
}

func (f *valuedFleet) testFreeRanges(t *testing.T) {
	f.createWallet(t, f.Description, 2)
	free := must(wallet.SelectFreeRanges(t.Context(), f.first, f.first.ListUnassignedRanges()))
	unassigned := f.Description.ListUnassignedRanges()
	unassigned = unassigned[:len(unassigned)-1] // The last has earlierCoin.
	requireEqual(t, "first range is used", free[0].First > f.Description.GetValueTable()[0].Last, true)
	requireEqual(t, "unassigned ranges are free", slices.Equal(free[len(free)-len(unassigned):], unassigned), true)
}

func (f *valuedFleet) testEarlierCoin(t *testing.T) {
	payee := f.createWallet(t, f.first)
	result := must(payee.Receive(t.Context(), wallet.ReceiveRequest{Payment: sendAmount(t, f.earlierOwner, 1)}))
	requireEqual(t, "coin and saved amount", [2]int64{int64(result.Coins[0].ID), int64(result.Saved)},
		[2]int64{int64(earlierCoin), 1})

	// A coin that does not exist yet may get a value.
	requireError(t, payee.StoreCoins(earlierCoin+1, 1), nil)
	payee.reopen(t)
	_, err := f.earlierOwner.Receive(t.Context(), wallet.ReceiveRequest{Payment: sendAmount(t, payee, 2)})
	requireError(t, err, wallet.ErrUnknownCoin)
}

// testOutage leaves two receives pending. A later run of one wallet, and the closure of the other, must pay the change.
func (f *valuedFleet) testOutage(t *testing.T) {
	payer, payee := f.createWallet(t, f.Description, 20), f.createWallet(t, f.Description, 5, 2)
	outdated := f.createWallet(t, f.first)
	request := wallet.ReceiveRequest{Payment: sendAmount(t, payer, 20), Amount: 15, IdempotencyKey: "order"}
	host := must(wallet.CreateHost(t.Context(), t.TempDir(), f.Description, wallet.Options{}))
	defer host.Close()
	shop, hostedRequest := must(host.CreateWallet(t.Context(), "shop")), request
	f.mintAmount(t, shop, 5, 5)
	hostedRequest.Payment = sendAmount(t, f.createWallet(t, f.Description, 20), 20)
	requireError(t, f.Kill(), nil)
	requireEqual(t, "pending amount", must(shop.Receive(startShortTimeout(t), hostedRequest)).Pending, 20)
	_, err := outdated.Receive(startShortTimeout(t), request)
	requireError(t, err, wallet.ErrNoQuorum)
	_, err = outdated.Mint(startShortTimeout(t), wallet.MintRequest{KeyPath: f.GetMintKeyPath(), Amount: 20, Denomination: 20})
	requireError(t, err, wallet.ErrNoQuorum)
	requireErrorCode[int64](t, "no_quorum")(f.openOutdatedPhone(t).ParseAmount("12"))
	result := must(payee.Receive(startShortTimeout(t), request))
	requireEqual(t, "pending result", [3]any{result.Pending, result.Kept, result.Change == nil}, [3]any{20, 0, true})
	payee.reopen(t)
	requireEqual(t, "reserved amount", payee.Balance().Reserved, 5)
	_, err = payee.Send(t.Context(), wallet.SendRequest{Amount: 5})
	requireError(t, err, wallet.ErrInsufficientCoins)

	f.startServers(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	requireError(t, host.CloseAccountContext(ctx, "shop", wallet.CloseAccountOptions{AllowCoins: true}), nil)
	repeat, err := must(host.WalletForRepeat("shop", "order")).Receive(ctx, hostedRequest)
	requireError(t, err, nil)
	requireEqual(t, "change of the closed account", repeat.Change.Amount, 5)
	events := payee.Subscribe(ctx)
	go func() { _ = payee.Run(ctx) }()
	for must(payee.Operation(result.ID)).IsUnsettled && ctx.Err() == nil {
		<-events
	}
	receive := must(payee.Operation(result.ID))
	requireEqual(t, "purpose", receive.Purpose, wallet.PurposeChange)
	requireEqual(t, "change of the repeat", must(payee.Receive(t.Context(), request)).Change.ID, receive.RepaymentID)
}
