package walletstore

import "testing"

// Sync returns as soon as a creation is published. The new wallet then sets OnCommit, and has no client yet.
func TestCommitDoesNotCallAnOnCommitThatIsSetAfterItsSync(t *testing.T) {
	store := &Store{database: &Database{}}
	creation := batch{store: store, queue: queue{changes: []change{{creation: &content{}}}}}
	creation.publish(nil)
	store.OnCommit = func() { t.Error("the earlier commit has called OnCommit") }
	creation.startCallbacks()
	store.database.workers.Wait()
}
