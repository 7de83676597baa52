package wallet

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/armor"
	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
)

const (
	watchOnlyKind       = "watch-only-export"
	watchOnlyHeaderSize = fleetIDSize + 4
	claimSize           = versionSize + len(coin.Root{})
)

// ExportWatchOnly returns text with the fleet file and the public record of each
// owned coin, for [CheckWatchOnly]. It holds no secret, so it cannot spend or
// repair; it does reveal which coins the wallet owns. The only error is
// [ErrTooLarge], from 2 million coins.
func (w *Wallet) ExportWatchOnly() ([]byte, error) {
	holdings := slices.DeleteFunc(w.client.GetHoldings(), func(holding client.Holding) bool { return holding.State != client.StateOwned })
	roots := buildInParallel(len(holdings), func(index int) coin.Root { return w.deriveRoot(holdings[index].Version) })
	fleetFile := w.Fleet().Encode()
	body := append(binary.BigEndian.AppendUint32(slices.Clone(w.Fleet().ID[:]), uint32(len(fleetFile))), fleetFile...)
	for index, holding := range holdings {
		body = append(appendVersion(body, holding.Version), roots[index][:]...)
	}
	text := append(armor.Encode(watchOnlyKind, body), '\n')
	if len(text) > MaxTextSize {
		return nil, fmt.Errorf("%w: the export has %d bytes, expected at most %d", ErrTooLarge, len(text), MaxTextSize)
	}
	return text, nil
}

func (w *Wallet) deriveRoot(version coin.Version) coin.Root {
	return coin.ComputeRoot(version, w.store.Seed.DeriveTokens(version, fleet.ServerCount))
}

// CheckWatchOnly is [Wallet.Check] for the coins in a result of
// [Wallet.ExportWatchOnly], without the wallet. servers may be nil, or a newer
// fleet file. A coin transferred since the export, even by a rotate, has [HealthSpent].
func CheckWatchOnly(ctx context.Context, text []byte, servers *fleet.Fleet) (report CheckReport, err error) {
	servers, claims, err := parseWatchOnly(text, servers)
	if err != nil {
		return report, err
	}
	w, err := openWatcher(servers)
	if err != nil {
		return report, err
	}
	diagnosis := startDiagnosis(computeTimeout(ctx, len(claims)), w.client, w.connection, &w.answers)
	statuses, err := watchClaims(ctx, w.client, claims)
	if err == nil && w.answers.follower.AwaitFleet() != servers && ctx.Err() == nil {
		statuses, err = watchClaims(ctx, w.client, claims) // The first check asked replaced servers.
	}
	report.Coins, report.HealthCounts = convertStatuses(statuses, nil)
	report.cause = diagnosis.finish(report.NoQuorum > 0)
	return report, errors.Join(err, w.close())
}

func watchClaims(ctx context.Context, watcher *client.Client, claims []client.Claim) ([]client.CoinStatus, error) {
	return awaitResult(ctx, len(claims), func(timeout time.Duration, done func([]client.CoinStatus, error)) client.Cancel {
		return watcher.Watch(claims, timeout, done)
	})
}

func parseWatchOnly(text []byte, override *fleet.Fleet) (servers *fleet.Fleet, claims []client.Claim, err error) {
	body, err := armor.Decode(watchOnlyKind, text)
	if err != nil {
		return nil, nil, err
	}
	claimsOffset := int64(watchOnlyHeaderSize)
	if len(body) >= watchOnlyHeaderSize {
		claimsOffset += int64(binary.BigEndian.Uint32(body[fleetIDSize:]))
	}
	if claimsSize := int64(len(body)) - claimsOffset; claimsSize < 0 || claimsSize%int64(claimSize) != 0 {
		return nil, nil, fmt.Errorf("%w: the watch-only export has %d bytes, which is not a whole number of coins", ErrMalformed, len(body))
	}
	for data := range slices.Chunk(body[claimsOffset:], claimSize) {
		claims = append(claims, client.Claim{Version: parseVersion(data), Root: coin.Root(data[versionSize:])})
	}
	if err := checkVersions(watchOnlyKind, len(claims), func(index int) coin.Version { return claims[index].Version }); err != nil {
		return nil, nil, err
	}
	servers, err = selectFleet("the watch-only export", fleet.ID(body), body[watchOnlyHeaderSize:claimsOffset], override)
	return servers, claims, err
}
