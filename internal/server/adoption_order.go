package server

import "errors"

// ErrNotServing means that a server is recovering.
var ErrNotServing = errors.New("the server is still recovering; wait until it serves")

// OrderAdoption is the operator's statement that more servers than the rollback bound have lost data. Until the next
// recovery or restart, a fenced coin then adopts a newer record with as few as two holders.
// It returns the number of fenced coins, or ErrNotServing.
func (n *Node) OrderAdoption() (fencedCount int, err error) {
	n.writer.RunLocked(func() {
		if n.writer.members.GetPhase() != PhaseServing {
			err = ErrNotServing
			return
		}
		n.writer.transfers.OrderAdoption()
		fencedCount = n.store.GetCounts().Fenced
	})
	return fencedCount, err
}
