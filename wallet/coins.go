package wallet

import (
	"fmt"
	"slices"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
)

// CoinID identifies a coin within one fleet. The fleet's ranges give each ID its value, which is 1 outside them.
type CoinID uint32

// CoinState is the wallet's relation to a coin.
type CoinState string

// The coin states.
const (
	// StateOwned is a coin that the wallet can send.
	StateOwned CoinState = "owned"
	// StateSent is a coin of a payment that the wallet has not seen claimed.
	StateSent CoinState = "sent"
	// StateIncoming is a coin whose receive or mint is pending.
	StateIncoming CoinState = "incoming"
	// StateRotating is a coin whose cancel or rotate is pending.
	StateRotating CoinState = "rotating"
)

var coinStates = [...]CoinState{
	client.StateOwned: StateOwned, client.StateSent: StateSent,
	client.StateIncoming: StateIncoming, client.StateRotating: StateRotating,
}

// Balance holds the value of the coins in each state; see [MaxAmount].
type Balance struct {
	Owned    int `json:"owned"`
	Sent     int `json:"sent"`
	Incoming int `json:"incoming"`
	Rotating int `json:"rotating"`
	// Suspect counts the coins, in any state, that are not known to pass on every server.
	Suspect int `json:"suspect"`
	// Restored is the value of the owned coins that a payment may contain which the wallet has forgotten in a [Gap].
	// No send takes them. A running wallet watches them for a claim,
	// and [RotateRequest.Restored] makes them spendable.
	Restored int `json:"restored,omitempty"`
	// Reserved is the value of the owned coins that an unfinished receive may pay as change or as a refund.
	// No send takes them.
	Reserved int `json:"reserved,omitempty"`
	// Unit is the fleet's, or zero.
	Unit fleet.Unit `json:"unit,omitzero"`
	// IsCapped means that a value is above MaxAmount, and is given as that. Only a 32-bit program has such a balance.
	IsCapped bool `json:"is_capped,omitempty"`
	// RestoreUnfinished means that the counts may be wrong; see [ErrRestoreUnfinished].
	RestoreUnfinished bool `json:"restore_unfinished,omitempty"`
}

// Balance returns the wallet's own count. It asks no server.
func (w *Wallet) Balance() Balance {
	isRestoring := w.client.IsRestoring() // Read first, so that counts without the flag are complete.
	amounts, counts := w.client.GetAmounts()
	return convertBalance(amounts, counts.Suspect, w.Fleet().GetUnit(), isRestoring)
}

// CountCoins is [Wallet.Balance] as if every coin were worth 1, and none reserved.
func (w *Wallet) CountCoins() Balance { return convertCounts(w.client.GetBalance()) }

func convertCounts(counts client.Balance) Balance {
	return convertBalance(counts.GetUnitAmounts(), counts.Suspect, fleet.Unit{}, false)
}

func convertBalance(amounts client.Amounts, suspectCount int, unit fleet.Unit, isRestoring bool) Balance {
	return Balance{
		Owned: limitAmount(amounts.Owned), Sent: limitAmount(amounts.Sent), Incoming: limitAmount(amounts.Incoming),
		Rotating: limitAmount(amounts.Rotating), Restored: limitAmount(amounts.Restored),
		Reserved: limitAmount(amounts.Reserved), Suspect: suspectCount, Unit: unit, RestoreUnfinished: isRestoring,
		IsCapped: max(amounts.Owned, amounts.Sent, amounts.Incoming, amounts.Rotating) > MaxAmount,
	}
}

// Coin is one coin as the wallet last knew it.
type Coin struct {
	ID CoinID `json:"id"`
	// Generation counts the coin's ownership changes.
	Generation uint32    `json:"generation"`
	State      CoinState `json:"state"`
	// SuspectServers lists the servers on which the coin is not known to pass.
	SuspectServers []int `json:"suspect_servers,omitempty"`
	// IsRestored means that a forgotten payment may contain the coin; see [Balance.Restored].
	IsRestored bool `json:"is_restored,omitempty"`
	// Value is what the coin is worth. It is 0 in a fleet without a unit, whose coins are all worth 1.
	Value int `json:"value,omitempty"`
}

// CoinQuery selects a page of coins. The zero value selects all.
type CoinQuery struct {
	// From is the lowest ID to return: 0, or the Next of the previous page.
	From CoinID
	// Limit is the most coins to return, or 0 for no limit.
	Limit int
	// State, unless it is empty, selects the coins in that state.
	State CoinState
}

// CoinPage is a result of [Wallet.Coins].
type CoinPage struct {
	Coins []Coin `json:"coins"`
	// Next is the From of the next page, or 0 after the last page.
	Next CoinID `json:"next,omitempty"`
	// RestoreUnfinished means that the page may lack coins or list spent ones; see [ErrRestoreUnfinished].
	RestoreUnfinished bool `json:"restore_unfinished,omitempty"`
}

// Coins returns coins in ascending order of ID. It asks no server. The only error is [ErrInvalidRequest].
func (w *Wallet) Coins(query CoinQuery) (CoinPage, error) {
	page := CoinPage{Coins: []Coin{}, RestoreUnfinished: w.client.IsRestoring()}
	if query.State != "" && !slices.Contains(coinStates[:], query.State) {
		return page, fmt.Errorf("%w: state is %.32q, expected owned, sent, incoming or rotating", ErrInvalidRequest, query.State)
	}
	if err := checkLimit(query.Limit); err != nil {
		return page, err
	}
	var states []client.HoldingState
	for state, name := range coinStates {
		if query.State == "" || query.State == name {
			states = append(states, client.HoldingState(state))
		}
	}
	holdings, next := w.client.ListHoldings(coin.ID(query.From), query.Limit, states...)
	hasUnit := w.Fleet().GetUnit() != fleet.Unit{}
	for _, holding := range holdings {
		value := holding.Value.GetAmount()
		if !hasUnit && value == 1 {
			value = 0
		}
		page.Coins = append(page.Coins, Coin{
			CoinID(holding.Coin), uint32(holding.Generation), coinStates[holding.State],
			listServers(holding.UnconfirmedServers), holding.IsRestored, value,
		})
	}
	page.Next = CoinID(next)
	return page, nil
}

func checkLimit(limit int) error {
	if limit < 0 {
		return fmt.Errorf("%w: limit is %d, expected 0 or more", ErrInvalidRequest, limit)
	}
	return nil
}

func listServers(servers quorum.Set) (indexes []int) {
	for server := range servers.Members() {
		indexes = append(indexes, int(server))
	}
	return indexes
}

// convertIDs returns ids in ascending order without duplicates, or nil if ids is empty.
func convertIDs(ids []CoinID) (converted []coin.ID) {
	for _, id := range ids {
		converted = append(converted, coin.ID(id))
	}
	slices.Sort(converted)
	return slices.Compact(converted)
}

func (w *Wallet) countCoins() int {
	balance := w.client.GetBalance()
	return balance.Owned + balance.Sent + balance.Incoming + balance.Rotating
}
