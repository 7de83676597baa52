package wallet

import (
	"time"

	"example.com/lodestone/internal/walletstore"
)

// LogEventType is the type of a [LogEvent]. Later releases may add types, which a reader should skip.
type LogEventType string

// The event types. Each other [OperationKind] but KindRepair also has the two types that KindReceive has.
const (
	// LogSendCreated means that a payment was made.
	LogSendCreated LogEventType = "send.created"
	// LogSendClaimed means that every coin of a payment was claimed.
	LogSendClaimed LogEventType = "send.claimed"
	// LogSendCancelled means that every coin of a payment was taken back.
	LogSendCancelled LogEventType = "send.cancelled"
	// LogSendUpdated is any other change of a payment, such as the claim of a part.
	LogSendUpdated LogEventType = "send.updated"
	// LogReceiveUpdated means that some coins are decided, and that others, or the change, are pending.
	LogReceiveUpdated LogEventType = "receive.updated"
	// LogReceiveFinished means that every coin is decided, and any change or refund stored.
	LogReceiveFinished LogEventType = "receive.finished"
	// LogWalletCreated and LogWalletClosed concern the accounts of a host.
	LogWalletCreated LogEventType = "wallet.created"
	LogWalletClosed  LogEventType = "wallet.closed"
	// LogGapOpened means that the directory, or one hosted wallet, has a new [Gap], and that the log may lack events.
	LogGapOpened LogEventType = "gap.opened"
	// LogServerRecovered means that a server may have lost secrets, which the coins' wallets must repair.
	LogServerRecovered LogEventType = "server.recovered"
)

// LogEvent is one item of an [EventLog].
type LogEvent struct {
	ID   EventCursor  `json:"id"`
	Type LogEventType `json:"type"`
	// Time is that of the commit.
	Time time.Time `json:"time"`
	// Wallet is the ID of a hosted wallet. It is empty outside a host, and if the event concerns the whole host.
	Wallet string `json:"wallet,omitempty"`
	// Operation is the item of the history as of the commit. A later event with its ID replaces it.
	Operation *Operation `json:"operation,omitempty"`
	// Gap belongs to LogGapOpened, and Recovery to LogServerRecovered.
	Gap      *Gap      `json:"gap,omitempty"`
	Recovery *Recovery `json:"recovery,omitempty"`
}

// Recovery says which coins a server may have lost. It is one server's word, and can come long after the recovery.
type Recovery struct {
	Server int `json:"server"`
	// Incarnation counts the server's recoveries. A second event with the same number has a lower Horizon.
	Incarnation uint32 `json:"incarnation"`
	// Horizon is the fleet's logical time, in units of 250 ms, from which on a received or repaired coin is at risk.
	// It is 0 if every coin is.
	Horizon uint32 `json:"horizon"`
	// HorizonTime is 10 s before Horizon by this machine's clock, or zero if every coin is at risk.
	// It is too late by the duration of any outage of the whole fleet since, which stops the logical time.
	HorizonTime time.Time `json:"horizon_time,omitzero"`
}

func convertEvent(stored *walletstore.Event) LogEvent {
	event := LogEvent{ID: stored.Cursor, Time: stored.Time, Wallet: stored.Wallet}
	switch stored.Kind {
	case walletstore.EventOperationStarted:
		event.Type, event.Operation = LogSendCreated, new(convertOperation(stored.Operation))
	case walletstore.EventOperationChanged:
		event.Operation = new(convertOperation(stored.Operation))
		event.Type = classifyChange(event.Operation)
	case walletstore.EventWalletCreated:
		event.Type = LogWalletCreated
	case walletstore.EventWalletClosed:
		event.Type = LogWalletClosed
	case walletstore.EventGap:
		event.Type, event.Gap = LogGapOpened, &Gap{stored.Gap.RestoreID, true, gapCauses[stored.Gap.Cause]}
	default:
		recovery := &stored.Recovery
		event.Type, event.Recovery = LogServerRecovered, &Recovery{
			int(recovery.Server), recovery.Incarnation, uint32(recovery.Horizon), recovery.HorizonTime,
		}
	}
	if event.Operation != nil {
		event.Operation.IsUndelivered = false // The mark follows the commit, and has no event of its own.
	}
	return event
}

func classifyChange(operation *Operation) LogEventType {
	switch {
	case operation.Pending > 0 || operation.IsUnsettled:
		return LogEventType(operation.Kind + ".updated")
	case operation.Kind != KindSend:
		return LogEventType(operation.Kind + ".finished")
	case operation.Uncertain > 0 || operation.Saved > 0 && operation.Taken > 0:
		return LogSendUpdated
	case operation.Taken > 0:
		return LogSendClaimed
	default:
		return LogSendCancelled
	}
}
