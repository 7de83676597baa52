package wallet

import (
	"sync"

	"example.com/lodestone/internal/walletstore"
)

// unreportedReceives holds the receives without a key that returned before they had their outcome. Such a transfer may finish
// before its retry, which must still report it. Once the application may have learned the outcome, a retry must not.
type unreportedReceives struct {
	// ids maps a request digest, as a string, to the ID of its operation.
	ids sync.Map
}

// record follows a call that leaves operation id, which is 0 if none was stored, unreported or not.
func (u *unreportedReceives) record(request *walletstore.Operation, id uint64, isReported bool) {
	switch {
	case request.Kind != walletstore.KindReceive || id == 0:
	case request.Key == "" && !isReported:
		u.ids.Store(string(request.RequestDigest), id)
	default:
		u.ids.CompareAndDelete(string(request.RequestDigest), id)
	}
}

// findID returns the unreported operation that request repeats, or 0.
func (u *unreportedReceives) findID(request *walletstore.Operation) uint64 {
	if id, isListed := u.ids.Load(string(request.RequestDigest)); isListed && request.Key == "" {
		return id.(uint64)
	}
	return 0
}

// reportOperation returns operation for the application.
func (w *Wallet) reportOperation(operation *walletstore.Operation) Operation {
	if operation.StatusCounts[walletstore.StatusOpen] == 0 {
		w.unreported.record(operation, operation.ID, true)
	}
	return convertOperation(operation)
}
