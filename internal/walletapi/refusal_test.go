package walletapi_test

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
)

func TestRefusalPrecedesALargeBodyAndDoesNotResetIt(t *testing.T) {
	const bodySize = 32 << 20
	h := startTestHost(t)
	h.tokens["bob"], h.tokens["carol"] = "wrong", "wrong"
	extraHeaders := map[string]string{"carol": "Expect: 100-continue\r\n"}
	for walletID, expectedStatus := range map[string]int{"alice": http.StatusBadRequest, "bob": http.StatusUnauthorized, "carol": http.StatusUnauthorized} {
		connection := h.openConnection()
		h.startRequest(connection, walletID, "POST /v1/receive", fmt.Sprintf("%sContent-Length: %d\r\n\r\n", extraHeaders[walletID], bodySize))
		_, err := io.ReadAll(readResponse(t, connection, expectedStatus))
		requireNoError(t, err)
		if _, err := io.WriteString(connection, strings.Repeat(" ", bodySize)); err != nil {
			t.Errorf("the upload after status %d fails with %v, expected no error", expectedStatus, err)
		}
		if remainder, err := io.ReadAll(connection); len(remainder) > 0 || err != nil {
			t.Errorf("%q and error %v follow status %d, expected an orderly close", remainder, err, expectedStatus)
		}
	}
}

func TestRefusalOfAClosingRequestAwaitsItsSmallBody(t *testing.T) {
	const bodySize = 60 << 10
	h := startTestHost(t)
	for _, header := range []string{"Connection: close", "Expect: 100-continue"} {
		connection := h.openConnection()
		h.startRequest(connection, "alice", "POST /v1/receive", fmt.Sprintf("%s\r\nContent-Length: %d\r\n\r\n", header, bodySize))
		_, err := io.ReadAll(readResponse(t, connection, http.StatusBadRequest))
		requireNoError(t, err)
		for sentSize := 0; sentSize < bodySize && err == nil; sentSize++ {
			_, err = io.WriteString(connection, " ")
		}
		if err == nil {
			_, err = io.ReadAll(connection)
		}
		if err != nil {
			t.Errorf("%s: the upload fails with %v, expected an orderly close", header, err)
		}
	}
}
