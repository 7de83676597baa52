package walletapi

import (
	"errors"

	"example.com/lodestone/wallet"
)

const resumeTokensPath = "/v1/host/gap/resume-tokens"

var errTokensSuspended = errors.New("the database has lost commits, so the wallets' tokens are suspended; " +
	"repeat the request once the administrator has called POST " + resumeTokensPath)

func (c *call) resumeTokens() (wallet.HostGap, error) {
	var body struct {
		RestoreID     string `json:"restore_id"`
		HasAllWallets bool   `json:"has_all_wallets"`
	}
	if err := c.readJSON(maxBodySize, &body); err != nil {
		return wallet.HostGap{}, err
	}
	id, err := parseRestoreIDField(body.RestoreID)
	if err == nil {
		err = c.host.ResumeTokens(id, body.HasAllWallets)
	}
	return c.host.Gap(), err
}
