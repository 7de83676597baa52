package walletapi

import (
	"cmp"
	"context"
	"io"
	"net/http"
	"strconv"
	"strings"
	"unicode/utf8"

	"example.com/lodestone/wallet"
)

const (
	backupPath      = "/v1/backup"
	encryptedHeader = "Lodestone-Encrypted"
	// backupMemorySize covers the 128 MiB that deriving a backup's key takes.
	backupMemorySize = (128 << 20) / memoryAmplification
	// A running backup holds its buffers, of downloadBaseSize, and the coins of one wallet at a time.
	downloadBaseSize, downloadSizePerCoin = 3 << 19, 128
)

type backupRequest struct {
	Passphrase  string `json:"passphrase"`
	SeedOnly    bool   `json:"seed_only"`
	SkipDamaged bool   `json:"skip_damaged"`
}

// backupSource is a wallet or a host.
type backupSource interface {
	WriteBackup(ctx context.Context, output io.Writer, options wallet.BackupOptions) error
}

// readBackupRequest refuses U+FFFD in the passphrase, because the decoders put it in place of invalid text.
func (c *call) readBackupRequest() (body backupRequest, err error) {
	if err = c.readJSON(maxBodySize, &body); err == nil && strings.ContainsRune(body.Passphrase, utf8.RuneError) {
		err = buildRequestError("passphrase is not valid Unicode text; encode the body as UTF-8")
	}
	return body, err
}

func (c *call) serveBackup() error {
	body, err := c.readBackupRequest()
	if err != nil {
		return err
	}
	// A token alone must never decrypt a wallet, or test guesses of its passphrase.
	if c.options.Passphrase != "" && body.Passphrase != "" {
		return buildRequestError("passphrase is set, but the daemon encrypts every backup under its own")
	}
	return c.streamBackup(c.backend, wallet.BackupOptions{
		Passphrase: cmp.Or(c.options.Passphrase, body.Passphrase), SeedOnly: body.SeedOnly, SkipDamaged: body.SkipDamaged,
	})
}

// reserveBackup reserves the memory of a download, and that of its key's derivation.
func (c *call) reserveBackup(options wallet.BackupOptions) error {
	if err := c.reservePooledMemory(c.computeDownloadSize(options)); err != nil || options.Passphrase == "" {
		return err
	}
	return c.reserveMemory(backupMemorySize)
}

// computeDownloadSize returns maxBudgetSize if the size is unknown: with SkipDamaged, which holds a whole history.
func (c *call) computeDownloadSize(options wallet.BackupOptions) int64 {
	if options.SeedOnly {
		return 0
	} else if options.SkipDamaged {
		return maxBudgetSize
	}
	var balance wallet.Balance
	if c.host != nil {
		balance = c.host.CountCoins()
	} else if c.wallet != nil {
		balance = c.wallet.CountCoins()
	}
	return downloadBaseSize + int64(countCoins(balance))*downloadSizePerCoin
}

func (c *call) streamBackup(source backupSource, options wallet.BackupOptions) error {
	if err := c.reserveBackup(options); err != nil {
		return err
	}
	c.response.Header().Set("Content-Type", "text/plain")
	c.response.Header().Set(encryptedHeader, strconv.FormatBool(options.Passphrase != ""))
	if !c.request.ProtoAtLeast(1, 1) {
		source = spooledBackup{source, c.options.Directory, c.response.Header()}
	}
	output := &streamWriter{call: c}
	err := source.WriteBackup(c.request.Context(), output, options)
	if err != nil {
		c.options.Logger.Warn("backup aborted", "error", err)
	}
	if err != nil && output.hasWritten {
		panic(http.ErrAbortHandler) // Without the last chunk or the announced length, the client cannot take the part for the whole.
	}
	return err
}

// spooledBackup finishes the backup of source in a temporary file of directory, and sets Content-Length in header before it writes.
// HTTP/1.0 has no chunks, so only that length distinguishes a whole response from an aborted one.
type spooledBackup struct {
	source    backupSource
	directory string
	header    http.Header
}

// WriteBackup implements backupSource.
func (b spooledBackup) WriteBackup(ctx context.Context, output io.Writer, options wallet.BackupOptions) error {
	file, removeFile, err := createTemporaryFile(b.directory, "backup-*.tmp")
	if err != nil {
		return err
	}
	defer removeFile()
	if err := b.source.WriteBackup(ctx, file, options); err != nil {
		return err
	}
	size, err := file.Seek(0, io.SeekCurrent)
	if err != nil {
		return err
	}
	b.header.Set("Content-Length", strconv.FormatInt(size, 10))
	if _, err = io.Copy(output, io.NewSectionReader(file, 0, size)); err != nil {
		b.header.Del("Content-Length") // An error response has another length.
	}
	return err
}

// streamWriter gives each write its own deadline. The key is derived before the first, so a slow client delays no large request.
type streamWriter struct {
	*call
	hasWritten bool
}

// Write implements io.Writer.
func (w *streamWriter) Write(data []byte) (int, error) {
	w.hasWritten = true
	w.releaseMemory()
	setWriteDeadline(w.response)
	return w.response.Write(data)
}
