package wallet

import (
	"fmt"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/client"
)

// Health is what the servers' answers about one coin amount to.
type Health string

// The health values.
const (
	// HealthHealthy means that the coin passes on all 25 servers.
	HealthHealthy Health = "healthy"
	// HealthFractured means that the coin is spendable, but some servers need a repair or are unreachable.
	HealthFractured Health = "fractured"
	// HealthPending means that someone has started a transfer of the coin. The wallet
	// never takes the coin back by itself: use [Wallet.Cancel] if it is sent, [Wallet.Rotate] if it is owned,
	// and [Wallet.Resume] if it is rotating.
	HealthPending Health = "pending"
	// HealthClaimed means that a sent coin has a new owner, as intended.
	HealthClaimed Health = "claimed"
	// HealthSpent means that a coin that was not sent has a new owner.
	HealthSpent Health = "spent"
	// HealthNoQuorum means that too few servers answered to tell.
	HealthNoQuorum Health = "no_quorum"
	// HealthUnknown means that a quorum does not hold the coin's record.
	HealthUnknown Health = "unknown"
)

var healths = [...]Health{
	client.HealthHealthy: HealthHealthy, client.HealthFractured: HealthFractured, client.HealthPending: HealthPending,
	client.HealthSpent: HealthSpent, client.HealthNoQuorum: HealthNoQuorum, client.HealthUnknownCoin: HealthUnknown,
}

// The characters of [CoinStatus.Servers].
const (
	// ServerPass means that the server holds the coin's record and secret.
	ServerPass = '.'
	// ServerOlder means that the server holds an earlier owner's record.
	ServerOlder = 'O'
	// ServerNoSecret means that the server holds the record without its secret.
	ServerNoSecret = 'N'
	// ServerVoted means that the server has voted for a next owner.
	ServerVoted = 'V'
	// ServerSuperseded means that the server holds a newer record, or a rival one of the same generation.
	// For a rotating coin, the newer record may be this wallet's own.
	ServerSuperseded = 'S'
	// ServerFenced means that the server has not finished recovering the coin.
	ServerFenced = 'F'
	// ServerUnreachable means that the server did not answer.
	ServerUnreachable = '?'
)

var serverCharacters = [...]byte{
	client.ServerPass: ServerPass, client.ServerOlder: ServerOlder, client.ServerNoNumber: ServerNoSecret,
	client.ServerVoted: ServerVoted, client.ServerSuperseded: ServerSuperseded, client.ServerFenced: ServerFenced,
	client.ServerUnreachable: ServerUnreachable,
}

// CoinStatus is one coin's state on the servers.
type CoinStatus struct {
	ID         CoinID `json:"id"`
	Generation uint32 `json:"generation"`
	Health     Health `json:"health"`
	// Servers has one character for each server, by index; see [ServerPass].
	Servers string `json:"servers"`
}

// HealthCounts holds the number of coins with each [Health].
type HealthCounts struct {
	Healthy   int `json:"healthy"`
	Fractured int `json:"fractured"`
	Pending   int `json:"pending"`
	Claimed   int `json:"claimed"`
	Spent     int `json:"spent"`
	NoQuorum  int `json:"no_quorum"`
	Unknown   int `json:"unknown"`
}

// Err returns nil if every coin is healthy or claimed. Otherwise it wraps the first
// that applies of [ErrSpent], [ErrUnknownCoin], [ErrNoQuorum], [ErrPending] and [ErrFractured].
func (c HealthCounts) Err() error { return c.buildError("") }

func (c HealthCounts) buildError(cause string) error {
	switch total := c.Healthy + c.Fractured + c.Pending + c.Claimed + c.Spent + c.NoQuorum + c.Unknown; {
	case c.Spent > 0:
		return fmt.Errorf("%w: %d of %d coins belong to someone else", ErrSpent, c.Spent, total)
	case c.Unknown > 0:
		return fmt.Errorf("%w: a quorum has no record of %d of %d coins", ErrUnknownCoin, c.Unknown, total)
	case c.NoQuorum > 0:
		return buildQuorumError(fmt.Sprintf("%d of %d coins are unconfirmed", c.NoQuorum, total), cause, "nothing is lost")
	case c.Pending > 0:
		return fmt.Errorf("%w: %d of %d coins have a transfer in progress; wait for it, "+
			"or use cancel (sent coins), rotate (owned coins) or resume (incoming and rotating coins)", ErrPending, c.Pending, total)
	case c.Fractured > 0 && cause != "":
		return fmt.Errorf("%w: %d of %d coins are spendable but not confirmed on all 25 servers, and %s", ErrFractured, c.Fractured, total, cause)
	case c.Fractured > 0:
		return fmt.Errorf("%w: %d of %d coins are spendable but do not pass on all 25 servers; "+
			"run repair when every server is reachable", ErrFractured, c.Fractured, total)
	}
	return nil
}

// convertStatuses converts statuses and counts them. isSent may be nil.
func convertStatuses(statuses []client.CoinStatus, isSent map[CoinID]bool) (coins []CoinStatus, counts HealthCounts) {
	counters := map[Health]*int{
		HealthHealthy: &counts.Healthy, HealthFractured: &counts.Fractured, HealthPending: &counts.Pending, HealthClaimed: &counts.Claimed,
		HealthSpent: &counts.Spent, HealthNoQuorum: &counts.NoQuorum, HealthUnknown: &counts.Unknown,
	}
	coins = make([]CoinStatus, len(statuses))
	for index, status := range statuses {
		var strip [fleet.ServerCount]byte
		for server, state := range status.Servers {
			strip[server] = serverCharacters[state]
		}
		id, health := CoinID(status.Coin), healths[status.Health]
		if health == HealthSpent && isSent[id] {
			health = HealthClaimed
		}
		coins[index] = CoinStatus{id, uint32(status.Generation), health, string(strip[:])}
		*counters[health]++
	}
	return coins, counts
}
