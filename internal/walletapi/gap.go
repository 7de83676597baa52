package walletapi

import (
	"context"
	"errors"
	"fmt"

	"example.com/lodestone/wallet"
)

// addRestoredCoinsAdvice returns err, with the request that resolves it if it wraps wallet.ErrRestoredCoins.
func addRestoredCoinsAdvice(err error) error {
	if errors.Is(err, wallet.ErrRestoredCoins) {
		return fmt.Errorf(`%w: POST /v1/rotate with {"restored": true}`, err)
	}
	return err
}

func (c *call) getGap() (wallet.Gap, error) { return c.wallet.Gap(), nil }

func (c *call) getHostGap() (wallet.HostGap, error) { return c.host.Gap(), nil }

// acknowledgeRequestedGap calls acknowledge with the field restore_id of the request's body.
func (c *call) acknowledgeRequestedGap(acknowledge func(wallet.RestoreID) error) error {
	var body struct {
		RestoreID string `json:"restore_id"`
	}
	if err := c.readJSON(maxBodySize, &body); err != nil {
		return err
	}
	id, err := parseRestoreIDField(body.RestoreID)
	if err != nil {
		return err
	}
	return acknowledge(id)
}

func parseRestoreIDField(text string) (wallet.RestoreID, error) {
	if text == "" {
		return 0, buildRequestError("field restore_id is missing or empty, expected that of the gap")
	}
	return wallet.ParseRestoreID(text)
}

func (c *call) acknowledgeGap() (wallet.Gap, error) {
	err := c.acknowledgeRequestedGap(c.wallet.AcknowledgeGap)
	return c.wallet.Gap(), err
}

func (c *call) acknowledgeHostGap() (wallet.HostGap, error) {
	err := c.acknowledgeRequestedGap(c.host.AcknowledgeGap)
	return c.host.Gap(), err
}

func (c *call) rotateHostCoins() (wallet.HostRotation, error) {
	var body struct {
		Restored bool `json:"restored"`
	}
	if err := c.readJSON(maxBodySize, &body); err != nil {
		return wallet.HostRotation{}, err
	}
	if !body.Restored {
		return wallet.HostRotation{}, buildRequestError("field restored is missing or false, expected true")
	}
	if err := c.reserveWork(nil, c.host.CountCoins().Restored); err != nil {
		return wallet.HostRotation{}, err
	}
	return callWithTimeout(c, func(ctx context.Context, host *wallet.Host) (wallet.HostRotation, error) {
		return host.RotateRestoredCoins(ctx)
	}, c.host)
}
