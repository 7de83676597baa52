package server

// TakeSubscriptionRecords appends a record of each subscription that was renewed since the last call to buffer.
// A host stores them within wire.MaxJournalLag, for RestoreSubscriptions. They are secrets of this server.
func (n *Node) TakeSubscriptionRecords(buffer []byte) []byte { return n.gateway.TakeRecords(buffer) }

// RestoreSubscriptions adds the subscriptions of an earlier process, and returns how many. records is a sequence
// of results of TakeSubscriptionRecords, with any damage. Of several sequences, the newest must be restored first.
func (n *Node) RestoreSubscriptions(records []byte) int {
	return n.gateway.RestoreRecords(records, n.driver.Now())
}
