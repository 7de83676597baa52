//go:build unix

package pgstore

import (
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"example.com/lodestone/internal/rowstore"
)

func TestDistantServerIsUsed(t *testing.T) {
	server, config := createStore(t)
	config.URL = (&faultProxy{replyDelay: 400 * time.Millisecond}).start(t, server)
	s, err := config.openSession(t.Context())
	requireNoError(t, err)
	s.close()
	if s.connectDuration <= time.Second {
		t.Fatalf("the connection took %v, expected over 1s", s.connectDuration)
	}
}

func TestTermIgnoresAnOldPrimaryThatReturns(t *testing.T) {
	server, config := createStore(t)
	replica := server.StartReplica(false)
	server.Crash()
	replica.Promote()
	config.URL, config.IsMoved = server.GetURL(replica), true
	s := acquireStore(t, config)
	server.Start()
	endSessions(replica, "true")
	requireNoError(t, putValue(s, "part-a", "1"))
	requireValue(t, s, "part-b", "")
}

func TestSilentServerDoesNotHideTheNextOne(t *testing.T) {
	server, config := createStore(t)
	config.URL = buildURL(startListener(t, func(client net.Conn) { _, _ = io.Copy(io.Discard, client) }), getAddress(server))
	requireNoError(t, putValue(acquireStore(t, config), "part-a", "1"))
}

func TestPromotedReplicaPrecedesAnOldPrimary(t *testing.T) {
	server, config := createStore(t)
	replica := server.StartReplica(false)
	replica.Promote()
	config.URL = server.GetURL(replica)
	var results [2]attemptResult
	for index, port := range []int{server.Port, replica.Port} {
		s, err := config.connectTo(t.Context(), endpoint{"127.0.0.1", "127.0.0.1", uint16(port)}, longLease)
		requireNoError(t, err)
		s.close()
		results[index] = attemptResult{session: s, index: index}
	}
	if !results[1].isPreferredTo(results[0]) || results[0].isPreferredTo(results[1]) {
		t.Fatal("the old primary is preferred, expected the promoted replica")
	}
}

func TestWrongPasswordBehindAPoolerIsPermanent(t *testing.T) {
	for message, expected := range map[string]error{
		"SASL authentication failed": ErrConfig, "no such database: lodestone": ErrConfig,
		"no more connections allowed (max_client_conn)": rowstore.ErrUnavailable,
	} {
		config := buildConfig(t, buildURL(startListener(t, func(client net.Conn) {
			backend := pgproto3.NewBackend(client, client)
			_, _ = backend.ReceiveStartupMessage()
			backend.Send(&pgproto3.ErrorResponse{Severity: "FATAL", Code: "08P01", Message: message})
			_ = backend.Flush()
		})))
		_, err := config.openSession(t.Context())
		requireError(t, err, expected)
	}
}

func TestRefusalBesideAPassingFailureIsPassing(t *testing.T) {
	refusal, wrongPassword := &pgconn.PgError{Code: "28000"}, &pgconn.PgError{Code: "28P01"}
	requireError(t, classifyAttempts([]error{refusal, refusal}), ErrConfig)
	requireError(t, classifyAttempts([]error{io.EOF, wrongPassword}), ErrConfig)
	requireError(t, classifyAttempts([]error{errors.Join(errors.New("server refused TLS"), refusal)}), ErrConfig)
	requireError(t, classifyAttempts([]error{io.EOF, refusal}), rowstore.ErrUnavailable)
	requireError(t, classifyAttempts([]error{errors.Join(io.ErrUnexpectedEOF, refusal)}), rowstore.ErrUnavailable)
}
