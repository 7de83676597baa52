package walletapi

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"

	"example.com/lodestone/wallet"
)

// stubBackend writes one line of a backup, and then returns err.
type stubBackend struct {
	backend
	err error
}

func (b stubBackend) WriteBackup(_ context.Context, output io.Writer, _ wallet.BackupOptions) error {
	_, err := io.WriteString(output, "first line\n")
	return errors.Join(err, b.err)
}

func requestBackupWithoutChunks(t *testing.T, backupErr error, body string) (*httptest.ResponseRecorder, error) {
	response, request := httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, backupPath, strings.NewReader(body))
	request.ProtoMinor = 0
	c := &call{service: newService(Options{Directory: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}), response: response, request: request}
	c.backend = stubBackend{err: backupErr}
	err := c.serveBackup()
	if files, _ := os.ReadDir(c.options.Directory); len(files) > 0 {
		t.Errorf("the backup left the files %v, expected none", files)
	}
	return response, err
}

func TestBackupWithoutChunksHasItsLengthOrFails(t *testing.T) {
	response, err := requestBackupWithoutChunks(t, nil, "")
	if length := response.Header().Get("Content-Length"); err != nil || length != "11" || response.Body.String() != "first line\n" {
		t.Errorf("the body is %q with Content-Length %q and error %v, expected the line and its length", response.Body, length, err)
	}
	response, err = requestBackupWithoutChunks(t, wallet.ErrCorrupt, "")
	if !errors.Is(err, wallet.ErrCorrupt) || response.Body.Len() > 0 {
		t.Errorf("the body is %q with error %v, expected only the error of the backup", response.Body, err)
	}
}

func TestBackupRefusesAPassphraseThatIsNotUnicode(t *testing.T) {
	for passphrase, expectedErr := range map[string]error{"Größe": nil, `\ud83d\udd11`: nil, "Gr\xf6\xdfe": wallet.ErrInvalidRequest, `\ud83d`: wallet.ErrInvalidRequest} {
		if _, err := requestBackupWithoutChunks(t, nil, `{"passphrase":"`+passphrase+`"}`); !errors.Is(err, expectedErr) {
			t.Errorf("passphrase %q gives error %v, expected %v", passphrase, err, expectedErr)
		}
	}
}

// observedWriter calls observe before each write.
type observedWriter struct {
	http.ResponseWriter
	observe func()
}

func (w observedWriter) Write(data []byte) (int, error) {
	w.observe()
	return w.ResponseWriter.Write(data)
}

func TestDownloadOfABackupHoldsNoReservation(t *testing.T) {
	for _, passphrase := range []string{"", "passphrase"} {
		c := &call{service: newService(Options{}), request: httptest.NewRequest(http.MethodPost, backupPath, nil)}
		reservedSize := int64(-1)
		c.response = observedWriter{httptest.NewRecorder(), func() { reservedSize = c.reserved.size }}
		if err := c.streamBackup(stubBackend{}, wallet.BackupOptions{Passphrase: passphrase}); err != nil || reservedSize != 0 {
			t.Errorf("with passphrase %q, the download held %d bytes and returned %v; expected 0 and no error", passphrase, reservedSize, err)
		}
	}
}
