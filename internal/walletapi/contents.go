package walletapi

import (
	"cmp"
	"math"

	"example.com/lodestone/wallet"
)

func (c *call) getBalance() (wallet.Balance, error) { return c.wallet.Balance(), nil }

// getPage returns the request's cursor, which is named cursorName, and its page size. It reserves itemSize for each item.
func (c *call) getPage(cursorName string, maxCursor uint64, itemSize int64) (cursor uint64, limit int, err error) {
	cursor, cursorErr := c.getQueryInteger(cursorName, 0, 0, maxCursor)
	pageSize, limitErr := c.getQueryInteger("limit", defaultPageSize, 1, maxPageSize)
	if err := cmp.Or(cursorErr, limitErr); err != nil {
		return 0, 0, err
	}
	return cursor, int(pageSize), c.reserveMemory(int64(pageSize) * itemSize)
}

func (c *call) listCoins() (wallet.CoinPage, error) {
	from, limit, err := c.getPage("from", math.MaxUint32, sizePerListedCoin)
	if err != nil {
		return wallet.CoinPage{}, err
	}
	return c.wallet.Coins(wallet.CoinQuery{From: wallet.CoinID(from), Limit: limit, State: wallet.CoinState(c.request.URL.Query().Get("state"))})
}

func (c *call) listHistory() (wallet.HistoryPage, error) {
	before, limit, err := c.getPage("before", math.MaxInt64, sizePerOperation)
	after, afterErr := c.getQueryInteger("after", 0, 0, math.MaxInt64)
	if err := cmp.Or(err, afterErr); err != nil {
		return wallet.HistoryPage{}, err
	}
	return c.wallet.History(wallet.HistoryQuery{
		Before: wallet.OperationID(before), After: wallet.OperationID(after), IsAscending: c.request.URL.Query().Has("after"), Limit: limit,
	})
}

func (c *call) findOperation() (wallet.Operation, error) {
	key := c.request.URL.Query().Get(keyParameter)
	if key == "" {
		return wallet.Operation{}, buildRequestError("query parameter %s is missing or empty", keyParameter)
	}
	return c.wallet.OperationByKey(key)
}

func (c *call) getOperation() (wallet.Operation, error) {
	id, err := parseInteger("id", c.request.PathValue("id"), 1, math.MaxInt64)
	if err != nil {
		return wallet.Operation{}, err
	}
	return c.wallet.Operation(wallet.OperationID(id))
}
