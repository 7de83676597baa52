package pgstore

import (
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"example.com/lodestone/internal/rowstore"
)

// ErrConfig means that the URL, the password, the role's privileges or the database's content are wrong, so that
// a retry does not help.
var ErrConfig = errors.New("wrong database configuration")

var (
	// errContent is the kind of ErrConfig that also ends a process that has read the host before.
	errContent = fmt.Errorf("%w", ErrConfig)
	errNoHost  = fmt.Errorf("%w: the database holds no host; run 'lodestone wallet move-to-database' first", ErrConfig)
)

// classifyError returns err, which is not nil, wrapped in [ErrConfig] or rowstore.ErrUnavailable.
func classifyError(err error) error {
	serverErr, isFromServer := errors.AsType[*pgconn.PgError](err)
	switch {
	case errors.Is(err, ErrConfig), errors.Is(err, rowstore.ErrUnavailable):
		return err
	case isFromServer && serverErr.Code == "42P01": // undefined_table
		return errNoHost
	case !isPassing(err):
		return fmt.Errorf("%w: %w", ErrConfig, err)
	}
	return wrapUnavailable(err)
}

// isPassing reports whether err, of one statement or endpoint, is anything but a refusal. A server that requires TLS
// also refuses the driver's attempt without it, which follows any other failure.
func isPassing(err error) bool {
	hasRefusal := false
	for _, cause := range listCauses(err) {
		_, isFromNetwork := errors.AsType[net.Error](cause)
		if serverErr, isFromServer := errors.AsType[*pgconn.PgError](cause); isFromServer && isRefusal(serverErr) {
			hasRefusal = true
		} else if isFromServer || isFromNetwork || errors.Is(cause, io.EOF) || errors.Is(cause, io.ErrUnexpectedEOF) {
			return true
		}
	}
	return !hasRefusal
}

// listCauses returns the errors that err joins, or err.
func listCauses(err error) []error {
	if joined, ok := errors.AsType[interface {
		error
		Unwrap() []error
	}](err); ok {
		return joined.Unwrap()
	}
	return []error{err}
}

func isRefusal(err *pgconn.PgError) bool {
	const classes = "28 3D 3F 42" // authorization, database, schema, privilege
	return len(err.Code) > 2 && strings.Contains(classes, err.Code[:2]) ||
		isFromPooler(err, "authentication failed") || isFromPooler(err, "no such ")
}

func isWrongPassword(err error) bool {
	return slices.ContainsFunc(listCauses(err), func(cause error) bool {
		serverErr, ok := errors.AsType[*pgconn.PgError](cause)
		return ok && (serverErr.Code == "28P01" || isFromPooler(serverErr, "authentication failed"))
	})
}

// isFromPooler reports whether err is PgBouncer's, which has one code for all its errors, and contains text.
func isFromPooler(err *pgconn.PgError, text string) bool {
	return err.Code == "08P01" && strings.Contains(err.Message, text)
}

// wrapUnavailable keeps only the text of err, so that no caller takes its context error for one of a request.
func wrapUnavailable(err error) error {
	if errors.Is(err, rowstore.ErrUnavailable) {
		return err
	}
	return fmt.Errorf("%w: %s", rowstore.ErrUnavailable, strings.Join(strings.Fields(err.Error()), " "))
}
