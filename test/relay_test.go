//go:build unix

package test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/cli"
	"example.com/lodestone/internal/localfleet"
	"example.com/lodestone/internal/monitor"
	"example.com/lodestone/internal/relaydir"
	"example.com/lodestone/internal/server"
)

func (f *testFleet) startRelays(relays ...localfleet.Relay) {
	f.t.Helper()
	requireNoError(f.t, f.StartRelays(relays...))
	requireNoError(f.t, f.WaitUntilReady(f.newContext(longTimeout), relays...))
}

func (f *testFleet) getRelayStatusAddress(relay localfleet.Relay) string {
	description, err := fleet.LoadRelay(filepath.Join(f.GetRelayDirectory(relay), relaydir.PublicFileName))
	requireNoError(f.t, err)
	return description.StatusAddress.String()
}

// wipeAndAwaitHeal wipes server target, and waits until wallets have repaired its coinCount coins.
func (f *testFleet) wipeAndAwaitHeal(target, coinCount int) {
	f.t.Helper()
	f.killServers(target)
	requireNoError(f.t, os.RemoveAll(f.GetDataDirectory(target)))
	f.startServers(target)
	f.waitForStatus(target, "all coins with their ANs", func(status server.Status) bool {
		return status.Coins.Coins == coinCount && status.Coins.WithoutNumber == 0
	})
}

// sumRelayCounts returns the sum of getCount over the reports of relays.
func (f *testFleet) sumRelayCounts(relays []localfleet.Relay, getCount func(*monitor.RelayStatus) int) (sum int) {
	for _, relay := range relays {
		status, err := monitor.FetchRelayStatus(f.t.Context(), f.getRelayStatusAddress(relay))
		requireNoError(f.t, err)
		sum += getCount(status)
	}
	return sum
}

func TestRelaysCarryRepairsAndStopUnderLoad(t *testing.T) {
	const target, walletCount, coinsPerWallet = 7, 4, 3
	f := createOwnFleet(t, localfleet.Create)
	f.startServers()
	var wallets []*testWallet
	for range walletCount {
		wallets = append(wallets, f.newWallet())
		wallets[len(wallets)-1].mintCoins(coinsPerWallet)
	}
	relays := localfleet.ListRelays(nil, 0, 1)
	f.startRelays(relays...)
	var stopFunctions []func()
	stopWallets := func() {
		for _, stop := range stopFunctions {
			stop()
		}
		stopFunctions = nil
	}
	defer stopWallets()
	// A starved relay loses its wallets for minutes, which only a reopening ends. Every round must heal.
	waitUntil(t, func() error {
		stopWallets()
		for _, w := range wallets {
			w.reopenWallet()
			stopFunctions = append(stopFunctions, w.startRunning())
		}
		waitUntil(t, func() error {
			if f.sumRelayCounts(relays, func(r *monitor.RelayStatus) int { return r.Node.Gateway.Subscribers }) == 0 {
				return errors.New("no relay has a subscriber")
			}
			return nil
		})
		f.wipeAndAwaitHeal(target, walletCount*coinsPerWallet)
		if f.sumRelayCounts(relays, func(r *monitor.RelayStatus) int { return int(r.Node.ForwardedFixes) }) == 0 {
			return errors.New("no relay has forwarded a fix")
		}
		return nil
	})

	stopPayments := f.startPayments(wallets)
	requireNoError(t, f.PauseRelays(relays[:8]...))
	requireNoError(t, f.KillRelays(relays[8:16]...))
	requireNoError(t, f.StopRelays(relays[16:]...))
	f.waitForStatus(0, "no ready relay", func(status server.Status) bool {
		return len(status.Relays) == 0 || !status.Relays[0].IsReady
	})
	f.startRelays(relays[8:10]...)
	if savedCount := stopPayments(); savedCount == 0 {
		t.Error("no payment was saved while the relays stopped")
	}
	f.wipeAndAwaitHeal(target+1, walletCount*coinsPerWallet)
}

func fetchText(t *testing.T, url string) string {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)
	requireNoError(t, err)
	response, err := http.DefaultClient.Do(request)
	requireNoError(t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	requireNoError(t, err)
	return string(text)
}

func TestOperatorsRelayRunsUntilItsServerIsReplaced(t *testing.T) {
	const operator = 3
	f := acquireDisposableFleet(t)
	port, err := localfleet.ReservePorts()
	requireNoError(t, err)
	directory := filepath.Join(t.TempDir(), "relay")
	f.runCommand(cli.ExitUsage, "relay", "init", "--dir", directory, "--ip", "localhost")
	f.runCommand(cli.ExitOK, "relay", "init", "--dir", directory, "--ip", "127.0.0.1", "--port", fmt.Sprint(port))
	f.runCommand(cli.ExitOK, "server", "certify", "--dir", f.GetServerDirectory(operator),
		"--output", filepath.Join(directory, relaydir.CertificateFileName),
		filepath.Join(directory, relaydir.PublicFileName))
	requireNoError(t, f.Description.Save(filepath.Join(directory, "fleet.toml")))
	relay := f.startCommand("relay", "run", "--dir", directory)
	f.waitForStatus(operator, "a ready relay", func(status server.Status) bool {
		return len(status.Relays) == 1 && status.Relays[0].IsReady
	})
	for other := range 2 {
		f.waitForStatus(other, "a relay link", func(status server.Status) bool { return status.RelayLinks == 1 })
	}
	f.runCommand(cli.ExitLocked, "relay", "run", "--dir", directory)
	serverURL := "http://" + f.Description.Servers[operator].StatusAddress
	for url, expected := range map[string]string{
		fmt.Sprintf("http://127.0.0.1:%d/metrics", port+2): "lodestone_relay_linked_servers",
		serverURL + "/metrics":                             "lodestone_relay_links 1",
		serverURL + "/fleet.json":                          fmt.Sprint(`"address":"127.0.0.1:`, port),
	} {
		waitUntil(t, func() error {
			if !strings.Contains(fetchText(t, url), expected) {
				return fmt.Errorf("%s lacks %s", url, expected)
			}
			return nil
		})
	}

	// Any operator may refuse the relay.
	publicPath := filepath.Join(directory, relaydir.PublicFileName)
	for range 2 {
		f.runCommand(cli.ExitOK, "server", "revoke", "--dir", f.GetServerDirectory(1), publicPath)
	}
	f.runCommand(cli.ExitInvalidInput, "server", "certify", "--dir", f.GetServerDirectory(1),
		"--output", filepath.Join(directory, "unused.toml"), publicPath)
	f.waitForStatus(operator, "a relay with 24 links", func(status server.Status) bool {
		return len(status.Relays) == 1 && status.Relays[0].LinkedServers == fleet.ServerCount-1
	})
	f.waitForStatus(1, "no relay link", func(status server.Status) bool { return status.RelayLinks == 0 })

	// The relay has its own fleet file, so it learns of the succession from the servers.
	f.replaceOperator(operator)
	relay.waitForExit(t, cli.ExitInvalidInput)
	f.waitForStatus(0, "no relay link", func(status server.Status) bool { return status.RelayLinks == 0 })
	f.runCommand(cli.ExitInvalidInput, "relay", "run", "--dir", directory)
}
