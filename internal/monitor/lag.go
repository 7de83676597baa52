package monitor

import (
	"context"
	"slices"
	"time"

	"example.com/lodestone/fleet"
)

// confirmationDelay is how long a server may lack a transfer or a peer before that is reported.
// Transfers in progress and new connections explain a shorter difference.
const confirmationDelay = time.Second

// observation is one result of FetchSummaries.
type observation struct {
	summaries []ServerSummary
	fetchedAt time.Time
}

// transferCounts are what a server must have to be up to date: the records of two
// servers, and the records and votes of a quorum. One faulty server can raise neither.
type transferCounts struct{ recordCount, recordAndVoteCount int64 }

func computeTransferCounts(summaries []ServerSummary) transferCounts {
	var recordCounts, recordAndVoteCounts []int64
	for _, summary := range summaries {
		recordCounts, recordAndVoteCounts = append(recordCounts, summary.generationSum), append(recordAndVoteCounts, summary.generationSum+summary.voteCount)
	}
	slices.Sort(recordCounts)
	slices.Sort(recordAndVoteCounts)
	return transferCounts{recordCounts[max(len(summaries)-2, 0)], recordAndVoteCounts[len(summaries)/2]}
}

func (s *ServerSummary) lacksTransfers(expected transferCounts) bool {
	return s.State == StateServing && (s.generationSum < expected.recordCount || s.generationSum+s.voteCount < expected.recordAndVoteCount)
}

func (s *ServerSummary) lacksPeers(servingCount int) bool {
	return s.State == StateServing && s.LivePeers < servingCount-1
}

func countServing(summaries []ServerSummary) int {
	return len((&FleetStatus{Servers: summaries}).ListServers(func(server ServerSummary) bool { return server.State == StateServing }))
}

// markServersBehind sets IsBehind for each returned server that lacks transfers.
func markServersBehind(summaries []ServerSummary) {
	expected := computeTransferCounts(summaries)
	for index, summary := range summaries {
		summaries[index].IsBehind = summary.hasJustReturned && summary.lacksTransfers(expected)
	}
}

// mayHideDeficit reports whether s has just returned and its counts differ from those of earlier.
// Servers answer at different times, so new transfers can then make up for those that s missed.
func (s *ServerSummary) mayHideDeficit(earlier ServerSummary) bool {
	return s.State == StateServing && s.hasJustReturned && (s.generationSum != earlier.generationSum || s.voteCount != earlier.voteCount)
}

// markLastingLag sets IsBehind for each server that still lacks the transfers of earlier or may hide a deficit, and isConnecting for each that had its peers then.
func markLastingLag(summaries, earlier []ServerSummary) {
	expected, expectedEarlier := computeTransferCounts(summaries), computeTransferCounts(earlier)
	earlierServingCount := countServing(earlier)
	for index := range summaries {
		summary := &summaries[index]
		summary.IsBehind = summary.IsBehind || summary.mayHideDeficit(earlier[index]) || summary.lacksTransfers(expected) && summary.lacksTransfers(expectedEarlier)
		summary.isConnecting = !earlier[index].lacksPeers(earlierServingCount)
	}
}

// fetchSummaries is FetchSummaries that compares its result with one that is at least confirmationDelay old.
// If it has none, and a server lacks transfers or peers or has just returned with coins, it waits that long and fetches again.
func (s *Sampler) fetchSummaries(ctx context.Context, description *fleet.Fleet, timeout time.Duration) []ServerSummary {
	summaries := FetchSummaries(ctx, description, timeout)
	s.observations = slices.DeleteFunc(s.observations, func(old observation) bool { return time.Since(old.fetchedAt) > maxSampleInterval })
	s.observations = append(s.observations, observation{summaries, time.Now()})
	for len(s.observations) > 1 && time.Since(s.observations[1].fetchedAt) >= confirmationDelay {
		s.observations = s.observations[1:]
	}
	earlier := s.observations[0]
	if delay := confirmationDelay - time.Since(earlier.fetchedAt); delay > 0 {
		expected, servingCount := computeTransferCounts(summaries), countServing(summaries)
		if !slices.ContainsFunc(summaries, func(server ServerSummary) bool {
			return server.lacksTransfers(expected) || server.lacksPeers(servingCount) || server.mayHideDeficit(ServerSummary{})
		}) {
			return summaries
		}
		select {
		case <-ctx.Done():
		case <-time.After(delay):
			summaries = FetchSummaries(ctx, description, timeout)
		}
	}
	markLastingLag(summaries, earlier.summaries)
	return summaries
}
