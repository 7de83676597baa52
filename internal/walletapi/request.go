package walletapi

import (
	"bytes"
	"cmp"
	"context"
	"encoding"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	strictjson "sigs.k8s.io/json"

	"example.com/lodestone/internal/textinput"
	"example.com/lodestone/wallet"
)

const (
	keyHeader              = "Idempotency-Key"
	keyParameter           = "idempotency_key"
	timeoutParameter       = "timeout_ms"
	requiredCountParameter = "required_count"

	// maxBodySize holds wallet.MaxPaymentCoins IDs, one to an indented line.
	maxBodySize     = 2 << 20
	maxTimeout      = 10 * time.Minute
	maxUploadStall  = 10 * time.Second
	defaultPageSize = 100
	maxPageSize     = 10_000
	// maxDiscardedSize exceeds wallet.MaxTextSize, so that a client also learns that its body is too large.
	maxDiscardedSize = 4 * wallet.MaxTextSize
	// maxUploadReadSize keeps a slow upload from counting as stalled: the read of a chunk returns only with a full buffer.
	maxUploadReadSize = 8 << 10
)

func buildRequestError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", wallet.ErrInvalidRequest, fmt.Sprintf(format, arguments...))
}

func checkIdempotencyKey(keys []string) error {
	if len(keys) == 0 || keys[0] == "" {
		return fmt.Errorf("%w: send a new %s header for each change, and the same one with each retry", errKeyRequired, keyHeader)
	}
	if len(keys) > 1 || len(keys[0]) > wallet.MaxIdempotencyKeySize || strings.ContainsFunc(keys[0], isUnprintable) {
		return buildRequestError("expected one %s header of at most %d printable ASCII characters", keyHeader, wallet.MaxIdempotencyKeySize)
	}
	return nil
}

func isUnprintable(character rune) bool { return character < ' ' || character > '~' }

func (c *call) getKey() string { return c.request.Header.Get(keyHeader) }

// checkQuery returns an error unless each parameter of rawQuery is one of names and occurs once.
func checkQuery(rawQuery string, names []string) error {
	query, err := url.ParseQuery(rawQuery)
	if err != nil {
		return buildRequestError("the query is malformed: %v", err)
	}
	for name, values := range query {
		if !slices.Contains(names, name) || len(values) > 1 {
			return buildRequestError("query parameter %.32q is unknown or repeated; this route has %q", name, names)
		}
	}
	return nil
}

func parseInteger(name, text string, minimum, maximum uint64) (uint64, error) {
	value, err := strconv.ParseUint(text, 10, 64)
	if err != nil || value < minimum || value > maximum {
		return 0, buildRequestError("%s is %.32q, expected an integer from %d to %d", name, text, minimum, maximum)
	}
	return value, nil
}

func (c *call) getQueryInteger(name string, defaultValue, minimum, maximum uint64) (uint64, error) {
	if query := c.request.URL.Query(); query.Has(name) {
		return parseInteger(name, query.Get(name), minimum, maximum)
	}
	return defaultValue, nil
}

// getQueryBoolean returns false if the request lacks the parameter name.
func (c *call) getQueryBoolean(name string) (bool, error) {
	query := c.request.URL.Query()
	if text := query.Get(name); query.Has(name) && text != "true" && text != "false" {
		return false, buildRequestError("%s is %.32q, expected true or false", name, text)
	}
	return query.Get(name) == "true", nil
}

// getTimeout returns the request's timeout_ms, or 0 if it has none.
func (c *call) getTimeout() (time.Duration, error) {
	milliseconds, err := c.getQueryInteger(timeoutParameter, 0, 1, uint64(maxTimeout.Milliseconds()))
	return time.Duration(milliseconds) * time.Millisecond, err
}

// callWithTimeout calls run with argument under the request's context and its timeout_ms.
func callWithTimeout[Argument, Result any](c *call, run func(context.Context, Argument) (Result, error), argument Argument) (Result, error) {
	ctx := c.request.Context()
	timeout, err := c.getTimeout()
	if err != nil {
		return *new(Result), err
	}
	if timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, timeout)
		defer cancel()
	}
	return run(ctx, argument)
}

// readBody returns a body of at most maxSize bytes. It refuses a larger Content-Length
// without reading, and reserves memory before it reads more than maxUnpooledSize.
func (c *call) readBody(maxSize int64) ([]byte, error) {
	size := c.request.ContentLength
	if err := c.checkBodySize(size, maxSize); err != nil {
		return nil, err
	} else if size < 0 {
		size = maxSize
	}
	var body bytes.Buffer
	body.Grow(int(min(size, maxUnpooledSize)) + bytes.MinRead)
	_, err := body.ReadFrom(io.LimitReader(c.request.Body, maxUnpooledSize+1))
	isLarge := c.request.ContentLength > maxUnreservedSize
	if err == nil && body.Len() > maxUnpooledSize && !isLarge {
		if err := c.reservePooledMemory(min(size, maxUnreservedSize)); err != nil {
			return nil, err
		}
		_, err = body.ReadFrom(io.LimitReader(c.request.Body, maxUnreservedSize+1-int64(body.Len())))
	}
	if err == nil && (isLarge || body.Len() > maxUnreservedSize) {
		if err := c.reserveMemory(max(size, c.minLargeBodySize)); err != nil {
			return nil, err
		}
		size = min(size, c.reserved.size)
		err = c.readLargeBody(&body, size+1)
	}
	if errors.Is(err, wallet.ErrBusy) || errors.Is(err, context.Canceled) {
		return nil, err
	} else if errors.Is(err, os.ErrDeadlineExceeded) {
		return nil, fmt.Errorf("read the body: %w after %d bytes", context.DeadlineExceeded, body.Len())
	} else if err != nil {
		return nil, buildRequestError("read the body: %v", err)
	}
	err = cmp.Or(c.checkRevocation(), c.checkBodySize(int64(body.Len()), maxSize))
	if err == nil && int64(body.Len()) > size {
		return nil, fmt.Errorf("%w: the body exceeds the %d bytes that were reserved before the memory limit rose; repeat the request", wallet.ErrBusy, size)
	}
	return body.Bytes(), err
}

// discardBody sends the written response, and then reads the rest of the body, without sending "100 Continue".
// Closing a connection with unread data resets it, and the client would then not see the response.
func (c *call) discardBody() {
	if http.NewResponseController(c.response).Flush() == nil {
		_, _ = io.CopyN(io.Discard, uploadReader{c, time.Now().Add(transferTimeout)}, maxDiscardedSize) // The connection closes in any case.
	}
}

func (c *call) checkBodySize(size, maxSize int64) error {
	if size > maxSize {
		return fmt.Errorf("%w: the body has more than %d bytes, the limit of this route", wallet.ErrTooLarge, maxSize)
	}
	return c.checkTextSize(size)
}

// uploadReader reads the body of a call that holds memory or was refused. It fails at deadline, or if one read takes longer than maxUploadStall.
type uploadReader struct {
	call     *call
	deadline time.Time
}

// Read implements io.Reader.
func (r uploadReader) Read(buffer []byte) (int, error) {
	// Setting a deadline fails only on a closed connection.
	connection := http.NewResponseController(r.call.response)
	_ = connection.SetReadDeadline(time.Now().Add(min(time.Until(r.deadline), maxUploadStall)))
	size, err := r.call.request.Body.Read(buffer[:min(len(buffer), maxUploadReadSize)])
	if errors.Is(err, io.EOF) {
		_ = connection.SetReadDeadline(time.Time{}) // Its expiry would cancel the request.
	}
	return size, err
}

// readJSON decodes the request's body into the struct at target. An empty body equals {}. It refuses an unknown or repeated field.
func (c *call) readJSON(maxSize int64, target any) error {
	body, err := c.readBody(maxSize)
	if err != nil {
		return err
	}
	return decodeJSON(body, target)
}

func decodeJSON(body []byte, target any) error {
	text := bytes.Trim(textinput.Decode(body), " \t\r\n")
	if len(text) == 0 {
		return nil
	} else if !utf8.Valid(text) {
		// The decoder would replace each invalid byte by 3, beyond the request's reserved memory.
		return buildRequestError("the body is not valid UTF-8")
	} else if len(body) > maxUnreservedSize && len(text) > len(body) {
		// No route takes that much text outside ASCII, and its copies would exceed the reserved memory.
		return buildRequestError("the body has %d bytes in UTF-16 and more in UTF-8, expected mostly ASCII", len(body))
	}
	fieldErrs, err := strictjson.UnmarshalStrict(text, target, strictjson.DisallowDuplicateFields, strictjson.DisallowUnknownFields)
	if fieldErr, ok := errors.AsType[strictjson.FieldError](cmp.Or(fieldErrs...)); ok {
		fieldErr.SetFieldPath(fmt.Sprintf("%.40s", fieldErr.FieldPath())) // Its message would quote the whole name, at up to 4 times its size.
	}
	if typeErr, ok := errors.AsType[*json.UnmarshalTypeError](err); ok && typeErr.Field != "" {
		kind := typeErr.Type.Kind()
		if typeErr.Type.Implements(reflect.TypeFor[encoding.TextUnmarshaler]()) {
			kind = reflect.String
		}
		return buildRequestError("field %q has a JSON %.32s, expected a value of type %s", typeErr.Field, typeErr.Value, kind)
	} else if ok {
		return buildRequestError("the body is a JSON %.32s, expected an object", typeErr.Value)
	} else if err = cmp.Or(err, cmp.Or(fieldErrs...)); err != nil {
		return buildRequestError("the body is not a JSON object of this route: %.60v", err)
	}
	return nil
}
