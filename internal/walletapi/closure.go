package walletapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"example.com/lodestone/wallet"
)

// CloseAccount is [wallet.Host.CloseAccountContext] that also records the closure in s, which outlasts a restore of host.
func (s *TokenStore) CloseAccount(ctx context.Context, host *wallet.Host, walletID string, options wallet.CloseAccountOptions) error {
	if err := host.CloseAccountContext(ctx, walletID, options); err != nil {
		return err
	}
	return s.addClosures(walletID)
}

// mergeClosures gives each of s and host the closures that only the other has. It closes no damaged wallet.
// If s is damaged, it merges the rows before the damage and returns wallet.ErrCorrupt.
func (s *TokenStore) mergeClosures(ctx context.Context, host *wallet.Host) error {
	closedIDs, listErr := s.listClosures()
	closedInHost := host.ListClosedAccounts()
	for _, id := range closedIDs {
		if _, isClosed := slices.BinarySearch(closedInHost, id); isClosed {
			continue
		}
		_, err := host.Wallet(id)
		if errors.Is(err, wallet.ErrNotExist) {
			_, err = host.CreateWallet(ctx, id) // The closed wallet reserves its ID, and can be paid out.
		}
		if err == nil {
			err = host.CloseAccount(id, wallet.CloseAccountOptions{AllowCoins: true, AllowPending: true})
		}
		if err != nil && !errors.Is(err, wallet.ErrAccountClosed) && !errors.Is(err, wallet.ErrCorrupt) {
			return fmt.Errorf("close account %q, as %s records: %w", id, tokenStoreFileName, err)
		}
	}
	unrecorded := slices.DeleteFunc(closedInHost, func(id string) bool {
		_, isRecorded := slices.BinarySearch(closedIDs, id)
		return isRecorded
	})
	return cmp.Or(listErr, s.addClosures(unrecorded...))
}

// closeAgain closes the wallet walletID of host, which was just created or replaced, if s records its closure.
// It then returns wallet.ErrAccountClosed.
func (s *TokenStore) closeAgain(host *wallet.Host, walletID string) error {
	if isClosed, err := s.hasClosure(walletID); !isClosed {
		return err
	}
	if err := host.CloseAccount(walletID, wallet.CloseAccountOptions{AllowCoins: true, AllowPending: true}); err != nil {
		return err
	}
	return fmt.Errorf("wallet %q: %w", walletID, wallet.ErrAccountClosed)
}
