//go:build unix

package pgstore

import (
	"errors"
	"testing"
)

// The first holder verifies the new timeline, so only the position file of the second shows the loss.
func TestReturningHolderNoticesThatAPromotedReplicaLacksItsTerm(t *testing.T) {
	server, config := createStore(t)
	replica := server.StartReplica(true)
	first := acquireStore(t, config)
	requireNoError(t, errors.Join(putValue(first, "part-a", "1"), first.Close()))
	replica.Crash()
	server.StartReplica(true)
	secondConfig := buildConfig(t, server.GetURL())
	second := acquireStore(t, secondConfig)
	requireNoError(t, errors.Join(putValue(second, "part-a", "2"), second.Close()))
	server.Crash()
	replica.Start()
	replica.Promote()
	config.URL, secondConfig.URL = replica.GetURL(), replica.GetURL()
	first = acquireStore(t, config)
	requireValue(t, first, "part-a", "1")
	requireNoError(t, first.Close())
	requireLossTerm(t, acquireStore(t, secondConfig), first.term.number)
}
