package fleetscript

import (
	"context"
	"encoding/json"
	"errors"
	"strconv"
	"strings"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"example.com/lodestone/wallet"
)

// createWallets implements "create-wallets DIRECTORY[=COIN_COUNT]...", which creates wallets and mints their coins.
func createWallets(script *testscript.TestScript, arguments []string) {
	servers := getFleet(script)
	for _, argument := range arguments {
		directory, coinCount, hasCoins := strings.Cut(argument, "=")
		script.Check(script.Exec("lodestone", "wallet", "init", "--dir", directory, "--fleet", servers.GetFleetPath()))
		if hasCoins {
			script.Check(script.Exec("lodestone", "mint", coinCount, "--dir", directory,
				"--key", servers.GetMintKeyPath(), "--yes", "--timeout", longTimeout.String()))
		}
	}
}

// createAccount implements "create-account HOST_DIRECTORY ID COIN_COUNT".
func createAccount(script *testscript.TestScript, arguments []string) {
	coinCount, err := strconv.Atoi(arguments[2])
	script.Check(err)
	ctx := context.Background()
	host, err := wallet.OpenHost(ctx, script.MkAbs(arguments[0]), wallet.Options{})
	script.Check(err)
	defer host.Close()
	w, err := host.CreateWallet(ctx, arguments[1])
	script.Check(err)
	minted, err := w.Mint(ctx, wallet.MintRequest{KeyPath: getFleet(script).GetMintKeyPath(), Count: coinCount})
	script.Check(errors.Join(err, minted.Err()))
}

// repairUntilHealthy implements "repair-until-healthy DIRECTORY".
// A transfer is saved before the slowest servers have it.
func repairUntilHealthy(script *testscript.TestScript, arguments []string) {
	deadline := time.Now().Add(longTimeout)
	for runLodestone(script, "wallet", "repair", "--dir", arguments[0]) != 0 {
		if time.Now().After(deadline) {
			script.Fatalf("wallet %s is not healthy", arguments[0])
		}
	}
}

// closeGap implements "close-gap DIRECTORY". It rotates the restored coins and acknowledges the gap,
// so that neither is the reason why a later send is refused.
func closeGap(script *testscript.TestScript, arguments []string) {
	directory := arguments[0]
	script.Check(script.Exec("lodestone", "wallet", "rotate", "--restored", "--yes", "--dir", directory))
	script.Check(script.Exec("lodestone", "wallet", "gap", "--json", "--dir", directory))
	restoreID := parseRestoreID(script, script.ReadFile("stdout"))
	script.Check(script.Exec("lodestone", "wallet", "acknowledge-gap", restoreID, "--yes", "--dir", directory))
}

func parseRestoreID(script *testscript.TestScript, gapJSON string) string {
	var gap struct {
		RestoreID string `json:"restore_id"`
	}
	script.Check(json.Unmarshal([]byte(gapJSON), &gap))
	return gap.RestoreID
}
