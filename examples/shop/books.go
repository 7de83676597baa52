package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"example.com/lodestone/wallet"
	"example.com/lodestone/webhook"
)

const maxWebhookSize = 1 << 20

// books is the shop's record of its accounts. It learns everything from webhooks, and asks the host only after a gap.
// A real shop keeps it in a database, and applies each request in one transaction.
type books struct {
	verifier *standardwebhooks.Webhook
	// hasOperation reports whether the host's history has an operation.
	hasOperation func(context.Context, operationKey) (bool, error)

	mutex sync.Mutex
	// cursor is the last of the events that were applied, all of which isApplied has.
	cursor     wallet.EventCursor
	isApplied  map[wallet.EventCursor]bool
	operations map[operationKey]wallet.Operation
	recoveries []wallet.Recovery
	// auditReason is not empty if events may be missing, so that someone must compare with the history.
	auditReason string
	// changed is closed and replaced after each request.
	changed chan struct{}
}

type operationKey struct {
	account string
	id      wallet.OperationID
}

func newBooks(secret string, hasOperation func(context.Context, operationKey) (bool, error)) (*books, error) {
	verifier, err := standardwebhooks.NewWebhook(secret)
	return &books{
		verifier: verifier, isApplied: map[wallet.EventCursor]bool{}, operations: map[operationKey]wallet.Operation{},
		hasOperation: hasOperation, changed: make(chan struct{}),
	}, err
}

// ServeHTTP receives one webhook.
func (b *books) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	var message webhook.Message
	body, err := io.ReadAll(http.MaxBytesReader(response, request.Body, maxWebhookSize))
	if err != nil || b.verifier.Verify(body, request.Header) != nil || json.Unmarshal(body, &message) != nil {
		http.Error(response, "the request is not a signed webhook", http.StatusBadRequest)
		return
	}
	if err := b.applyPage(request.Context(), message.Data); err != nil {
		http.Error(response, "the history is unavailable", http.StatusServiceUnavailable)
	}
}

func (b *books) applyPage(ctx context.Context, page wallet.EventPage) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.isApplied[page.Next] {
		return nil // The request is a repeat.
	}
	isGap := func(event wallet.LogEvent) bool { return event.Type == wallet.LogGapOpened }
	if page.After != b.cursor || slices.ContainsFunc(page.Events, isGap) {
		if err := b.dropForgottenOperations(ctx); err != nil {
			return err
		}
	}
	if page.After != b.cursor {
		b.auditReason = fmt.Sprintf("the events after %s follow those up to %s", page.After, b.cursor)
	}
	for _, event := range page.Events {
		switch {
		case b.isApplied[event.ID]:
		case event.Operation != nil:
			b.operations[operationKey{event.Wallet, event.Operation.ID}] = *event.Operation
		case event.Recovery != nil:
			b.recoveries = append(b.recoveries, *event.Recovery)
		case event.Type == wallet.LogGapOpened:
			b.auditReason = "the host has gap " + event.Gap.RestoreID.String()
		}
		b.isApplied[event.ID] = true
	}
	b.cursor = page.Next
	close(b.changed)
	b.changed = make(chan struct{})
	return nil
}

// dropForgottenOperations removes the operations that the history lacks. Those of the kinds restore and spent
// carry their net effect, which the balances would otherwise count twice.
func (b *books) dropForgottenOperations(ctx context.Context) error {
	for key := range b.operations {
		if isKnown, err := b.hasOperation(ctx, key); err != nil {
			return err
		} else if !isKnown {
			delete(b.operations, key)
		}
	}
	return nil
}

// statement is the books' summary at one event.
type statement struct {
	// balances holds the amount of each account, and documents what each idempotency key has added to the shop's.
	balances, documents map[string]int
	// unclaimed is the amount of the change, refunds and transfers that their payees have not claimed.
	unclaimed   int
	recoveries  []wallet.Recovery
	auditReason string
}

func (b *books) buildStatement() (s statement, changed <-chan struct{}) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	s = statement{map[string]int{}, map[string]int{}, 0, b.recoveries, b.auditReason}
	for key, operation := range b.operations {
		s.balances[key.account] += operation.BalanceChange
		s.unclaimed += operation.Pending
		if key.account != shopAccount {
			continue
		}
		switch {
		case operation.Peer != "" && operation.Kind == wallet.KindSend:
			s.documents[operation.IdempotencyKey] -= operation.Price
		case operation.Peer != "": // The supplier's change, which Price has left out.
		case operation.ReceiveID != 0: // The change of an order.
			order := b.operations[operationKey{shopAccount, operation.ReceiveID}]
			s.documents[order.IdempotencyKey] += operation.BalanceChange
		default:
			s.documents[operation.IdempotencyKey] += operation.BalanceChange
		}
	}
	return s, b.changed
}

// waitForStatement returns the first statement for which isFinal is true.
func (b *books) waitForStatement(ctx context.Context, isFinal func(statement) bool) (statement, error) {
	for {
		s, changed := b.buildStatement()
		if isFinal(s) {
			return s, nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return s, fmt.Errorf("wait for webhooks: %w; the books have %+v", ctx.Err(), s)
		}
	}
}
