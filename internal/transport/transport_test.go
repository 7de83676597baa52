package transport

import (
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

const testTimeout = 20 * time.Second

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout after %v waiting until %s", testTimeout, description)
		}
	}
}

func receiveValue[Value any](t testing.TB, values <-chan Value) (value Value) {
	t.Helper()
	select {
	case value = <-values:
	case <-time.After(testTimeout):
		t.Fatalf("timeout after %v waiting for a message", testTimeout)
	}
	return value
}

func dialTestStream(t testing.TB, address string) net.Conn {
	t.Helper()
	return dialTestStreamFrom(t, nil, address)
}

// dialTestStreamFrom connects from source, or from any address if source is nil.
func dialTestStreamFrom(t testing.TB, source net.IP, address string) net.Conn {
	t.Helper()
	dialer := net.Dialer{Timeout: testTimeout}
	if source != nil {
		dialer.LocalAddr = &net.TCPAddr{IP: source}
	}
	connection, err := dialer.DialContext(t.Context(), "tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = connection.Close() })
	_ = connection.SetDeadline(time.Now().Add(testTimeout))
	return connection
}

// requireEcho sends a request on connection and reads its echo.
func requireEcho(t testing.TB, connection net.Conn) {
	t.Helper()
	request := appendMessage(nil, []byte("a length that is no wire version"))
	_, _ = connection.Write(request)
	if _, err := io.ReadFull(connection, request); err != nil {
		t.Fatalf("no reply to %s: %v", connection.LocalAddr(), err)
	}
}

func TestBackoffCountsTheTimeOfTheAttempt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, attemptDuration := range []time.Duration{0, dialTimeout} {
			delay, attemptedAt := backoff{retryCount: 10}, readClock()
			time.Sleep(attemptDuration)
			delay.wait(t.Context(), attemptedAt)
			if actual, minimum, maximum := readClock()-attemptedAt, max(attemptDuration, maxBackoff/2), max(attemptDuration, maxBackoff); actual < minimum || actual > maximum {
				t.Errorf("an attempt of %v is repeated after %v, expected from %v to %v", attemptDuration, actual, minimum, maximum)
			}
		}
	})
}
