package test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"example.com/lodestone/wallet"
)

// dropEstablishedFlows makes the router silently drop every flow that exists now. generation counts the calls, from 1.
func (r *router) dropEstablishedFlows(generation int) {
	r.runShell(fmt.Sprintf(`nft 'flush chain filter forward
		add rule filter forward ct state new ct mark 0 ct mark set %[1]d
		add rule filter forward ct mark != %[1]d counter drop'`, generation))
}

func TestEachCallSucceedsAfterTheNATLosesItsFlows(t *testing.T) {
	runBehindRouter(t, func(r *router) {
		payer, w := r.newWallet(), r.createWallet(r.description)
		payer.mintCoins(202)
		// A payment of one coin travels by UDP, and one of 100 by TCP.
		w.receivePayment(payer.sendCoins(1), wallet.OutcomeSaved)
		w.receivePayment(payer.sendCoins(100), wallet.OutcomeSaved)
		small, large := payer.sendCoins(1), payer.sendCoins(100)
		// Confirmations get no reply. If they were its last datagrams, the wallet might change its port before the first call.
		_, err := w.PreviewPayment(r.newContext(longTimeout), small)
		requireNoError(t, err)
		type result interface{ Err() error }
		for index, call := range []func(context.Context) (result, error){
			func(ctx context.Context) (result, error) {
				return w.Receive(ctx, wallet.ReceiveRequest{Payment: small})
			},
			func(ctx context.Context) (result, error) { return w.PreviewPayment(ctx, large) },
			func(ctx context.Context) (result, error) {
				return w.Receive(ctx, wallet.ReceiveRequest{Payment: large})
			},
			func(ctx context.Context) (result, error) { return w.Repair(ctx, wallet.RepairRequest{}) },
			func(ctx context.Context) (result, error) { return w.Check(ctx, wallet.CheckRequest{}) },
		} {
			r.dropEstablishedFlows(index + 1)
			start := time.Now()
			outcome, err := call(r.newContext(5 * time.Second)) // Only then does a silent TCP connection time out by itself.
			t.Logf("call %d took %v", index, time.Since(start))
			requireNoError(t, err)
			requireNoError(t, outcome.Err())
			if r.countFilteredPackets() == 0 {
				t.Errorf("call %d used no stale flow", index)
			}
		}
	})
}

func TestConnectionThatLosesItsFlowBeforeItsFirstReplyIsReplaced(t *testing.T) {
	const lateServer = 9
	runBehindRouter(t, func(r *router) {
		payer, w := r.newWallet(), r.createWallet(r.description)
		payer.mintCoins(100)
		w.saveNewCoins(100)
		var request wallet.CheckRequest
		for _, owned := range w.repairCoins() {
			request.Coins = append(request.Coins, wallet.CoinID(owned.Coin))
		}
		// The payment redials every server, and is saved without a reply from lateServer.
		r.dropEstablishedFlows(1)
		requireNoError(t, r.Pause(lateServer))
		w.receivePayment(payer.sendCoins(100), wallet.OutcomeSaved)
		r.dropEstablishedFlows(2)
		requireNoError(t, r.Resume(lateServer))
		report, err := w.Check(r.newContext(5*time.Second), request)
		requireNoError(t, err)
		requireNoError(t, report.Err())
		if r.countFilteredPackets() == 0 {
			t.Error("the check used no stale flow")
		}
	})
}

// With TCP blocked, only a new UDP port restores the path.
func TestWalletChangesItsPortAfterTheNATLosesItsFlows(t *testing.T) {
	runBehindRouter(t, func(r *router) {
		r.runShell(`nft 'add chain filter block { type filter hook forward priority filter; }
			add rule filter block meta l4proto tcp drop'`)
		payer, w := r.newWallet(), r.createWallet(r.description)
		payer.mintCoins(2)
		// A preview travels by UDP only under a key coin. Its replies prove the flows.
		w.receivePayment(payer.sendCoins(1), wallet.OutcomeSaved)
		payment := payer.sendCoins(1)
		preview, err := w.PreviewPayment(r.newContext(longTimeout), payment)
		requireNoError(t, err)
		requireNoError(t, preview.Err())
		r.dropEstablishedFlows(1)
		w.receivePayment(payment, wallet.OutcomeSaved)
		if r.countFilteredPackets() == 0 {
			t.Error("the receive used no stale flow")
		}
	})
}
