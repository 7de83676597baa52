package membership

// Phase is a server's stage of recovery.
type Phase uint8

// The phases, in order. A server with a valid witness starts in PhaseServing.
const (
	// PhaseIncarnation reads the incarnation set from peers and takes a new ID.
	PhaseIncarnation Phase = iota
	// PhaseCatchUp compares every coin with peers.
	PhaseCatchUp
	// PhaseServing answers wallets.
	PhaseServing
)

// String returns the snake-case name of p.
func (p Phase) String() string { return [...]string{"incarnation", "catch_up", "serving"}[p] }
