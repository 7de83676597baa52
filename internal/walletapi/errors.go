package walletapi

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"strconv"

	"example.com/lodestone/wallet"
)

var (
	errUnauthorized     = errors.New("unauthorized")
	errForbiddenHost    = errors.New("forbidden host")
	errMethodNotAllowed = errors.New("method not allowed")
	errKeyRequired      = errors.New("idempotency key required")
	errShuttingDown     = errors.New("the daemon is shutting down; nothing is lost, repeat the request with the same idempotency key")
	errDisconnected     = errors.New("the client closed its side of the connection before the request finished; nothing is lost, repeat the request with the same idempotency key")
	errTokenReplaced    = errors.New("the token was replaced while the request ran; repeat the request with the new token and the same idempotency key")
)

// errorKind is the response to the errors that wrap cause.
type errorKind struct {
	cause  error
	status int
	code   string
}

var internalErrorKind = errorKind{nil, http.StatusInternalServerError, "internal"}

// errorKinds is ordered: the first match applies.
var errorKinds = []errorKind{
	{wallet.ErrUnavailable, http.StatusServiceUnavailable, "unavailable"},
	{errTokensSuspended, http.StatusServiceUnavailable, "tokens_suspended"},
	{wallet.ErrStorage, http.StatusInternalServerError, "storage_failed"},
	{wallet.ErrCorrupt, http.StatusInternalServerError, "data_damaged"},
	{wallet.ErrInvalidRequest, http.StatusBadRequest, "invalid_request"},
	{errKeyRequired, http.StatusBadRequest, "idempotency_key_required"},
	{wallet.ErrMalformed, http.StatusBadRequest, "malformed_payment"},
	{wallet.ErrOtherFleet, http.StatusBadRequest, "other_fleet"},
	{errUnauthorized, http.StatusUnauthorized, "unauthorized"},
	{errForbiddenHost, http.StatusForbidden, "forbidden_host"},
	{errInsufficientScope, http.StatusForbidden, "insufficient_scope"},
	{wallet.ErrEventCursorExpired, http.StatusGone, "cursor_expired"},
	{wallet.ErrUnknownEventCursor, http.StatusNotFound, "unknown_cursor"},
	{wallet.ErrUnknownCursor, http.StatusNotFound, "unknown_cursor"},
	{wallet.ErrNotFound, http.StatusNotFound, "not_found"},
	{errMethodNotAllowed, http.StatusMethodNotAllowed, "method_not_allowed"},
	{wallet.ErrExists, http.StatusConflict, "wallet_exists"},
	{wallet.ErrNotEmpty, http.StatusConflict, "account_not_empty"},
	{wallet.ErrAccountClosed, http.StatusGone, "account_closed"},
	{wallet.ErrOutcomeUnknown, http.StatusConflict, "outcome_unknown"},
	{wallet.ErrKeyReused, http.StatusConflict, "idempotency_key_reused"},
	{wallet.ErrInsufficientCoins, http.StatusConflict, "insufficient_coins"},
	{wallet.ErrNoExactCoins, http.StatusConflict, "no_exact_coins"},
	{wallet.ErrNoChange, http.StatusConflict, "no_change"},
	{wallet.ErrRestoredCoins, http.StatusConflict, "restored_coins"},
	{wallet.ErrOtherGap, http.StatusConflict, "other_gap"},
	{wallet.ErrNotOwned, http.StatusConflict, "not_owned"},
	{wallet.ErrPending, http.StatusConflict, "transfer_pending"},
	{wallet.ErrSpent, http.StatusConflict, "spent"},
	{wallet.ErrUnknownCoin, http.StatusConflict, "unknown_coin"},
	{wallet.ErrAlreadyReceived, http.StatusConflict, "already_received"},
	{wallet.ErrWrongAmount, http.StatusConflict, "wrong_amount"},
	{wallet.ErrTooLarge, http.StatusRequestEntityTooLarge, "too_large"},
	{wallet.ErrTransferReturned, http.StatusConflict, "transfer_returned"},
	{wallet.ErrTransferUnfinished, http.StatusServiceUnavailable, "transfer_unfinished"},
	{wallet.ErrNoQuorum, http.StatusServiceUnavailable, "no_quorum"},
	{context.DeadlineExceeded, http.StatusServiceUnavailable, "timeout"},
	{errDisconnected, http.StatusServiceUnavailable, "timeout"},
	{errResultUnavailable, http.StatusServiceUnavailable, "result_unavailable"},
	{wallet.ErrBusy, http.StatusServiceUnavailable, "busy"},
	{errShuttingDown, http.StatusServiceUnavailable, "shutting_down"},
	{errTokenReplaced, http.StatusServiceUnavailable, "token_replaced"},
}

// incompleteTransferError is a transfer that did not save every coin.
type incompleteTransferError struct {
	error
	result wallet.TransferResult
}

func (e incompleteTransferError) Unwrap() error { return e.error }

type errorResponse struct {
	Message string                 `json:"error"`
	Code    string                 `json:"code"`
	Result  *wallet.TransferResult `json:"result,omitempty"`
	Cursor  *wallet.CursorError    `json:"cursor,omitempty"`
	// LowestAmount is that of a wallet.InexactError.
	LowestAmount int `json:"lowest_amount,omitempty"`
}

func classifyError(err error) errorKind {
	for _, kind := range errorKinds {
		if errors.Is(err, kind.cause) {
			return kind
		}
	}
	return internalErrorKind
}

// explainCancellation returns the cause of err if that is a cancellation, and otherwise err.
func (s *service) explainCancellation(err error) error {
	if !errors.Is(err, context.Canceled) {
		return err
	}
	select {
	case <-s.stopping:
		return errShuttingDown
	default:
		return errDisconnected
	}
}

// redactedMessages replaces, by code, the messages that can quote an error of the host's database or disk.
var redactedMessages = map[string]string{
	"internal":            "the host could not complete the request",
	"storage_failed":      "the host's storage has failed",
	"data_damaged":        "stored data is damaged, and the administrator must recover it; no coin is lost",
	"unavailable":         "the host's storage is unavailable",
	"transfer_unfinished": "the transfer is unfinished, and the host finishes it",
}

// redactError returns err without the addresses, users and paths of a host's storage, unless c is the
// operator's. The result has the same code.
func (c *call) redactError(err error) (reported error, isRedacted bool) {
	message, mayNameStorage := redactedMessages[classifyError(err).code]
	isControlSocket := c.tenantKey.access == accessPublic
	if !mayNameStorage || c.host == nil || isControlSocket || errors.Is(err, errStandby) ||
		c.options.Credentials.hasToken(c.getToken()) {
		return err, false
	}
	message += "; the daemon's log has the cause; repeat the request with the same idempotency key"
	return redactedError{message, err}, true
}

type redactedError struct {
	message string
	cause   error
}

func (e redactedError) Error() string { return e.message }

func (e redactedError) Unwrap() error { return e.cause }

func writeError(response http.ResponseWriter, err error) errorKind {
	kind := classifyError(err)
	body := errorResponse{Message: addRestoredCoinsAdvice(err).Error(), Code: kind.code}
	if incomplete, ok := errors.AsType[incompleteTransferError](err); ok {
		body.Result = &incomplete.result
	}
	if inexact, ok := errors.AsType[*wallet.InexactError](err); ok {
		body.LowestAmount = inexact.LowestAmount
	}
	body.Cursor, _ = errors.AsType[*wallet.CursorError](err)
	switch kind.status {
	case http.StatusUnauthorized:
		response.Header().Set("WWW-Authenticate", "Bearer")
	case http.StatusServiceUnavailable:
		response.Header().Set("Retry-After", "1")
	}
	// With its length, the response is complete while the request's body is still being discarded.
	text, _ := json.Marshal(body) // An errorResponse has no value that JSON cannot encode.
	response.Header().Set("Content-Length", strconv.Itoa(len(text)+len("\n")))
	writeJSON(response, kind.status, json.RawMessage(text))
	return kind
}
