package test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"example.com/lodestone/internal/localfleet"
	"example.com/lodestone/internal/server"
)

func TestSubscriptionsSurviveAWipeAndAReboot(t *testing.T) {
	f := createOwnFleet(t, localfleet.Create)
	f.startServers()
	w := f.newWallet()
	w.mintCoins(1)
	stopRunning := w.startRunning()
	var subscribed []int
	waitUntil(t, func() error {
		subscribed = slices.DeleteFunc(listServersExcept(), func(index int) bool {
			runtimeCopy, runtimeErr := os.Stat(filepath.Join(f.GetRuntimeDirectory(index), "subscriptions"))
			dataCopy, dataErr := os.Stat(filepath.Join(f.GetDataDirectory(index), "subscriptions"))
			return errors.Join(runtimeErr, dataErr) != nil || min(runtimeCopy.Size(), dataCopy.Size()) == 0
		})
		if len(subscribed) < 2 {
			return fmt.Errorf("servers %v have a subscription journal, expected 2", subscribed)
		}
		return nil
	})
	// The wallet sends no further poll, so only the journal can restore its subscriptions.
	stopRunning()
	wiped, rebooted := subscribed[0], subscribed[1]
	f.killServers(wiped, rebooted)
	requireNoError(t, errors.Join(os.RemoveAll(f.GetDataDirectory(wiped)), os.RemoveAll(f.GetRuntimeDirectory(rebooted))))
	f.startServers(wiped, rebooted)
	for _, index := range []int{wiped, rebooted} {
		f.waitForStatus(index, "a subscriber", func(status server.Status) bool { return status.Gateway.Subscribers > 0 })
	}
}
