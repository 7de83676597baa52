package monitor

import (
	"context"
	"encoding/hex"
	"fmt"
	"math"
	"net/http"
	"strconv"
	"sync"
	"time"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
)

const coinPath = "/coin.json"

// HexTag is an owner tag that JSON shows in hexadecimal.
type HexTag coin.Tag

// MarshalText implements encoding.TextMarshaler.
func (t HexTag) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, t[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (t *HexTag) UnmarshalText(text []byte) error {
	if len(text) != hex.EncodedLen(len(t)) {
		return fmt.Errorf("tag has %d digits, expected %d", len(text), hex.EncodedLen(len(t)))
	}
	_, err := hex.Decode(t[:], text)
	return err
}

// CoinState is one server's public state of a coin, which any wallet can read too.
type CoinState struct {
	Generation coin.Generation `json:"generation"`
	OwnerTag   HexTag          `json:"owner_tag,omitzero"`
	HasAN      bool            `json:"has_an"`
	Round      quorum.Round    `json:"round"`
	// VoteTag and VoteRound are nil without a vote, and LockRound without a lock.
	VoteTag   *HexTag       `json:"vote_tag,omitempty"`
	VoteRound *quorum.Round `json:"vote_round,omitempty"`
	LockRound *quorum.Round `json:"lock_round,omitempty"`
	// IsRestricted means that the server permits no tag in its round, or only one.
	IsRestricted bool `json:"is_restricted,omitempty"`
	IsFenced     bool `json:"is_fenced"`
}

func (s *CoinState) buildReport() quorum.Report {
	report := quorum.Report{Record: quorum.Record{Generation: s.Generation, Tag: coin.Tag(s.OwnerTag)}, Round: s.Round, HasNumber: s.HasAN, Fenced: s.IsFenced}
	if s.VoteTag != nil {
		report.HasVote, report.Vote = true, coin.Tag(*s.VoteTag)
	}
	if s.VoteRound != nil {
		report.VoteRound = *s.VoteRound
	}
	if s.LockRound != nil {
		report.HasLock, report.LockRound = true, *s.LockRound
	}
	if s.IsRestricted {
		report.Permit = quorum.PermitNone
	}
	return report
}

// ServerCoin is one row of a CoinStatus.
type ServerCoin struct {
	Server int   `json:"server"`
	State  State `json:"state"`
	// Error says why State is StateUnreachable.
	Error string `json:"error,omitempty"`
	// CoinState is nil unless State is StateServing.
	*CoinState
}

// CoinStatus is the state of one coin on every server.
type CoinStatus struct {
	Coin        coin.ID       `json:"coin"`
	Condition   CoinCondition `json:"condition"`
	Explanation []string      `json:"explanation"`
	Servers     []ServerCoin  `json:"servers"`
}

func (s Source) serveCoin(response http.ResponseWriter, request *http.Request) {
	id, err := strconv.ParseUint(request.URL.Query().Get("id"), 10, 32)
	if err != nil {
		http.Error(response, fmt.Sprintf("invalid parameter id, expected 0 to %d", uint32(math.MaxUint32)), http.StatusBadRequest)
		return
	}
	coins := s.GetCoinScanner()
	if coins == nil {
		http.Error(response, "the server is not serving", http.StatusServiceUnavailable)
		return
	}
	report := coins.Get(coin.ID(id)).Report
	state := CoinState{Generation: report.Record.Generation, OwnerTag: HexTag(report.Record.Tag), HasAN: report.HasNumber, Round: report.Round, IsFenced: report.Fenced}
	state.IsRestricted = report.Permit != quorum.PermitAny
	if report.HasVote {
		state.VoteTag, state.VoteRound = new(HexTag(report.Vote)), &report.VoteRound
	}
	if report.HasLock {
		state.LockRound = &report.LockRound
	}
	writeJSON(response, encodeJSON(state))
}

// FetchCoinStatus asks every server for coin id, which changes nothing on them. Each of its two requests may take timeout.
func FetchCoinStatus(ctx context.Context, description *fleet.Fleet, id coin.ID, timeout time.Duration) *CoinStatus {
	states := make([]CoinState, len(description.Servers))
	summaries := fetchFromServing(ctx, description, timeout, func(ctx context.Context, server *ServerSummary) error {
		return fetchJSON(ctx, server.StatusAddress, fmt.Sprintf("%s?id=%d", coinPath, id), &states[server.Server])
	})
	status := &CoinStatus{Coin: id}
	for index, summary := range summaries {
		row := ServerCoin{Server: index, State: summary.State, Error: summary.Error}
		if summary.State == StateServing {
			row.CoinState = &states[index]
		}
		status.Servers = append(status.Servers, row)
	}
	status.Condition, status.Explanation = explainCoin(status.Servers)
	return status
}

// fetchFromServing is FetchSummaries, followed by fetch for all serving servers at once. One for which that fails is StateUnreachable.
func fetchFromServing(ctx context.Context, description *fleet.Fleet, timeout time.Duration, fetch func(context.Context, *ServerSummary) error) []ServerSummary {
	summaries := FetchSummaries(ctx, description, timeout)
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var requests sync.WaitGroup
	for index := range summaries {
		if server := &summaries[index]; server.State == StateServing {
			requests.Go(func() {
				if err := fetch(ctx, server); err != nil {
					server.State, server.Error = StateUnreachable, describeNetworkError(err)
				}
			})
		}
	}
	requests.Wait()
	return summaries
}
