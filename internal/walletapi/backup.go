package walletapi

import (
	"cmp"
	"context"
	"io"
	"net/http"
	"strconv"

	"example.com/lodestone/wallet"
)

const (
	backupPath      = "/v1/backup"
	encryptedHeader = "Lodestone-Encrypted"
	// backupMemorySize covers the 128 MiB that deriving a backup's key takes.
	backupMemorySize = (128 << 20) / memoryAmplification
)

type backupRequest struct {
	Passphrase string `json:"passphrase"`
	SeedOnly   bool   `json:"seed_only"`
}

// backupSource is a wallet or a host.
type backupSource interface {
	WriteBackup(ctx context.Context, output io.Writer, options wallet.BackupOptions) error
}

func (c *call) serveBackup() error {
	var body backupRequest
	if err := c.readJSON(maxBodySize, &body); err != nil {
		return err
	}
	return c.streamRequestedBackup(c.backend, body)
}

// streamRequestedBackup never lets a token alone decrypt a wallet, or test guesses of its passphrase.
func (c *call) streamRequestedBackup(source backupSource, body backupRequest) error {
	if c.options.Passphrase != "" && body.Passphrase != "" {
		return buildRequestError("passphrase is set, but the daemon encrypts every backup under its own")
	}
	return c.streamBackup(source, wallet.BackupOptions{Passphrase: cmp.Or(c.options.Passphrase, body.Passphrase), SeedOnly: body.SeedOnly})
}

func (c *call) streamBackup(source backupSource, options wallet.BackupOptions) error {
	if err := c.reserveMemory(backupMemorySize); err != nil {
		return err
	}
	c.response.Header().Set("Content-Type", "text/plain")
	c.response.Header().Set(encryptedHeader, strconv.FormatBool(options.Passphrase != ""))
	output := &streamWriter{response: c.response}
	err := source.WriteBackup(c.request.Context(), output, options)
	if err != nil && output.hasWritten {
		c.options.Logger.Warn("backup aborted", "error", err)
		panic(http.ErrAbortHandler) // Without the last chunk, the client cannot take the part for the whole.
	}
	return err
}

// streamWriter gives each write its own deadline.
type streamWriter struct {
	response   http.ResponseWriter
	hasWritten bool
}

// Write implements io.Writer.
func (w *streamWriter) Write(data []byte) (int, error) {
	w.hasWritten = true
	setWriteDeadline(w.response)
	return w.response.Write(data)
}
