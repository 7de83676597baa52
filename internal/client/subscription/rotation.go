package subscription

// A primary that states a long queue may be lying. Requests without a notice would overload the relays if it is not,
// so the wallet rotates its servers instead: the backup becomes the primary, and a third server the backup.
// All relays order their queues by the wallet's ID, so the wallet keeps its position.

// rotationStep is what the next poll changes.
type rotationStep uint8

const (
	rotationNone rotationStep = iota
	// rotationSwap makes the former primary the backup, which removes the wallet from its queue.
	rotationSwap
	rotationReplaceBackup
	// rotationPause changes nothing. It lets the replaced subscription expire before the next rotation replaces one.
	rotationPause
)

// advanceRotation precedes the choice of a poll's servers, and reports whether it has changed them.
func (s *Subscriber) advanceRotation() bool {
	primary, backup := &s.subscriptions[0], &s.subscriptions[1]
	switch s.rotation {
	case rotationSwap:
		primary.server, backup.server = backup.server, primary.server
		primary.cookie, backup.cookie = backup.cookie, primary.cookie
		primary.serving, backup.serving = backup.serving, primary.serving
		primary.mustMove, backup.mustMove = backup.mustMove, primary.mustMove
		s.rotation = rotationReplaceBackup
	case rotationReplaceBackup:
		backup.mustMove, s.rotation = true, rotationPause
	default:
		s.rotation = rotationNone
		return false
	}
	return true
}
