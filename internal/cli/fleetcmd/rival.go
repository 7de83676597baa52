package fleetcmd

import (
	"context"
	"fmt"
	"math"
	"time"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/transport"
)

// rivalCheckTimeout bounds the wait for silent servers. An operator's machine may have no network.
const rivalCheckTimeout = 5 * time.Second

// checkNoRival returns an error wrapping fleet.ErrInvalid if a server has adopted another succession of current than proposal.
// One server's answer suffices, because a succession carries 19 signatures. A server that does not answer is no error.
func checkNoRival(ctx context.Context, current *fleet.Fleet, proposal *fleet.Succession) error {
	if proposal.GetSequence() > math.MaxUint8 {
		return nil
	}
	fetchContext, cancel := context.WithTimeout(ctx, rivalCheckTimeout)
	defer cancel()
	texts := make(chan []byte, len(current.Servers))
	for _, server := range current.Servers {
		go func() {
			text, _ := transport.FetchSuccession(fetchContext, server.Address, uint8(proposal.GetSequence()), rivalCheckTimeout)
			texts <- text
		}()
	}
	for range current.Servers {
		adopted, err := fleet.ParseSuccession(<-texts)
		if err != nil || adopted.GetSequence() != proposal.GetSequence() || adopted.GetFingerprint() == proposal.GetFingerprint() {
			continue
		}
		if _, err := current.Adopt(adopted); err == nil {
			return fmt.Errorf("%w: the fleet file is outdated, since the servers have adopted %s; get the current one from a server",
				fleet.ErrInvalid, adopted)
		}
	}
	return ctx.Err()
}
