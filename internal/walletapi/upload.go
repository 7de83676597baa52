package walletapi

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"time"

	"filippo.io/age"

	"example.com/lodestone/wallet"
)

// maxContendedUploadTime is how long an upload to a host keeps its share of the memory while other tenants wait for it.
const maxContendedUploadTime = 2 * time.Second

var errUploadContended = errors.New("other requests wait for the memory of this upload")

// readLargeBody reads the rest of the body into body, until that has size bytes. c has reserved the memory for them.
func (c *call) readLargeBody(body *bytes.Buffer, size int64) error {
	upload := io.LimitReader(uploadReader{c, time.Now().Add(transferTimeout)}, size-int64(body.Len()))
	body.Grow(int(size) + bytes.MinRead)
	_, err := body.ReadFrom(contendedReader{upload, c, time.Now()})
	if !errors.Is(err, errUploadContended) {
		return err
	}
	file, removeFile, err := createTemporaryFile(c.options.Directory, "upload-*.tmp")
	if err != nil {
		c.options.Logger.Warn("a slow upload stays in memory, and delays other large requests", "error", err)
		_, err = body.ReadFrom(upload)
		return err
	}
	defer removeFile()
	return c.spoolUpload(file, body, upload)
}

// contendedReader is a Reader that fails with errUploadContended, and can then be resumed.
type contendedReader struct {
	io.Reader
	call      *call
	startTime time.Time
}

// Read implements io.Reader.
func (r contendedReader) Read(buffer []byte) (int, error) {
	if r.call.host != nil && r.call.budgetWaiterCount.Load() > 0 && time.Since(r.startTime) > maxContendedUploadTime {
		return 0, errUploadContended
	}
	return r.Reader.Read(buffer)
}

// spoolUpload moves body to file, and appends the rest of upload there without holding memory of the daemon's budget.
// It then reads all of it into body. A payment is a secret, so the file is encrypted under a key that is never stored.
// The call keeps its tenant's share, which so bounds the tenant's files too.
func (c *call) spoolUpload(file *os.File, body *bytes.Buffer, upload io.Reader) error {
	identity, err := age.GenerateHybridIdentity()
	if err != nil {
		return describeSpoolError(err)
	}
	spool, err := age.Encrypt(file, identity.Recipient())
	if err != nil {
		return describeSpoolError(err)
	}
	size, err := body.WriteTo(spool)
	if err != nil {
		return describeSpoolError(err)
	}
	*body = bytes.Buffer{}
	c.releaseBudget()
	restSize, err := io.Copy(spool, upload)
	if _, isFileError := errors.AsType[*os.PathError](err); isFileError {
		return describeSpoolError(err)
	} else if err != nil {
		return err
	}
	if err := spool.Close(); err != nil {
		return describeSpoolError(err)
	}
	if err := c.reacquireBudget(); err != nil {
		return err
	}
	plaintext, err := age.Decrypt(io.NewSectionReader(file, 0, math.MaxInt64), identity)
	if err == nil {
		body.Grow(int(size+restSize) + bytes.MinRead)
		_, err = body.ReadFrom(plaintext)
	}
	return describeSpoolError(err)
}

// describeSpoolError returns nil for a nil err.
func describeSpoolError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: the slow upload could not be moved to a file (%w); repeat the request", wallet.ErrBusy, err)
}

// createTemporaryFile is os.CreateTemp for a file that no killed daemon leaves behind. The caller must call remove.
func createTemporaryFile(directory, pattern string) (file *os.File, remove func(), err error) {
	file, err = os.CreateTemp(directory, pattern)
	if err != nil {
		return nil, nil, err
	}
	// Windows removes a file only after it is closed.
	isRemoved := os.Remove(file.Name()) == nil
	return file, func() {
		_ = file.Close()
		if !isRemoved {
			_ = os.Remove(file.Name())
		}
	}, nil
}
