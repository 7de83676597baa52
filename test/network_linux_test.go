package test

import (
	"errors"
	"net"
	"strings"
	"testing"
	"time"

	"example.com/lodestone/fleet"
	"example.com/lodestone/wallet"
)

// The payee's call has no deadline, and its default timeout is shorter than the upload.
func TestLargePaymentOverASlowLink(t *testing.T) {
	const coinCount, maxBytesPerBallot = 1000, 140
	runBehindRouter(t, func(r *router) {
		payer, payee := r.newWallet(), r.createWallet(r.description)
		payer.saveNewCoins(coinCount)
		payer.runRepair()
		payment := payer.sendCoins(coinCount)
		r.limitRate(1)

		start := time.Now()
		result, err := payee.Receive(t.Context(), wallet.ReceiveRequest{Payment: payment})
		const readUplink = "tc -statistics qdisc show dev wan"
		sentSize := r.readCounter(readUplink, "Sent")
		t.Logf("%d bytes sent in %s", sentSize, time.Since(start))
		payee.checkTransfer(result, err, coinCount, wallet.OutcomeSaved)
		if r.readCounter(readUplink, "overlimits") == 0 {
			t.Error("the rate limit delayed no packet")
		}
		if maxSize := fleet.ServerCount * coinCount * maxBytesPerBallot; sentSize > maxSize {
			t.Errorf("the payee sent %d bytes, expected at most %d", sentSize, maxSize)
		}
	})
}

func TestTimeoutOnASlowLinkNamesTheLink(t *testing.T) {
	runBehindRouter(t, func(r *router) {
		payer, payee := r.newWallet(), r.createWallet(r.description)
		payer.saveNewCoins(500)
		payment := payer.sendCoins(500)
		r.limitRate(1)
		result, err := payee.Receive(r.newContext(3*time.Second), wallet.ReceiveRequest{Payment: payment})
		requireNoError(t, err)
		if err := result.Err(); err == nil || !strings.Contains(err.Error(), "slow network") {
			t.Errorf("error %v, expected it to name the slow network", err)
		}
	})
}

// restoreUnderRunningWallet runs a wallet behind r, calls whileIdle once it has
// subscribed, restores a server, and waits until the wallet has repaired it.
func (r *router) restoreUnderRunningWallet(whileIdle func()) *testWallet {
	const target = 3
	restore := prepareSnapshotRestore(r.testFleet, target)
	w := r.createWallet(r.description)
	// mintCoins would repair, which leaves subscriptions that the wallet no longer renews.
	coins := w.saveNewCoins(5)
	stopRunning := w.startRunning()
	waitUntil(r.t, func() error {
		subscriptionCount := 0
		for index := range fleet.ServerCount {
			subscriptionCount += r.getStatus(index).Gateway.Subscribers
		}
		if subscriptionCount < 2 {
			return errors.New("the wallet has fewer than 2 subscriptions")
		}
		return nil
	})
	r.waitUntilPassing(listServersExcept(), coins...)
	whileIdle()
	r.killServers(target)
	restore()
	r.startServers()
	start := time.Now()
	r.waitUntilPassing([]int{target}, coins...)
	r.t.Logf("healed %s after the server served", time.Since(start))
	stopRunning()
	return w
}

func TestWalletWorksWithUDPBlocked(t *testing.T) {
	runBehindRouter(t, func(r *router) {
		r.runShell("nft add rule filter forward meta l4proto udp counter drop")
		w := r.restoreUnderRunningWallet(func() {})
		w.reopenWallet()
		payer := r.newWallet()
		payer.mintCoins(1)
		w.receivePayment(payer.sendCoins(1), wallet.OutcomeSaved)
		w.repairCoins()
		if r.countFilteredPackets() == 0 {
			t.Error("the router dropped no datagram")
		}
	})
}

func TestWalletBehindNATIsToldOfARestore(t *testing.T) {
	runBehindRouter(t, func(r *router) {
		r.runShell(buildNATTimeoutScript(30))
		sendThroughIdleMapping := r.openMapping()
		r.restoreUnderRunningWallet(func() { time.Sleep(35 * time.Second) })
		if count := r.countUnmappedDatagrams(); count != 0 {
			t.Errorf("%d datagrams for the wallet found no NAT mapping", count)
		}
		sendThroughIdleMapping()
		waitUntil(t, func() error {
			if r.countUnmappedDatagrams() == 0 {
				return errors.New("an idle NAT mapping did not expire")
			}
			return nil
		})
	})
}

// openMapping sends one datagram through the NAT, and returns a function that answers it.
func (r *router) openMapping() (sendReply func()) {
	receiver, err := net.ListenPacket("udp", "127.0.0.1:9000")
	requireNoError(r.t, err)
	r.t.Cleanup(func() { receiver.Close() })
	sender, err := net.Dial("udp", routerAddress+":9000")
	requireNoError(r.t, err)
	r.t.Cleanup(func() { sender.Close() })
	_, err = sender.Write([]byte{1})
	requireNoError(r.t, errors.Join(err, receiver.SetReadDeadline(time.Now().Add(longTimeout))))
	_, mapped, err := receiver.ReadFrom(make([]byte, 1))
	requireNoError(r.t, err)
	return func() {
		_, err := receiver.WriteTo([]byte{1}, mapped)
		requireNoError(r.t, err)
	}
}
