package walletstore

import (
	"bufio"
	"bytes"
	"cmp"
	"compress/gzip"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"strings"

	"filippo.io/age"
	"golang.org/x/text/unicode/norm"

	"example.com/lodestone/internal/armor"
	"example.com/lodestone/internal/migrate/walletformat"
	"example.com/lodestone/internal/protocol/coin"
)

const (
	// scryptWorkFactor is log2 of scrypt's N: 128 MiB of memory for each guess.
	scryptWorkFactor = 17
	// maxScryptWorkFactor bounds the memory that an untrusted backup can demand, at 1 GiB.
	maxScryptWorkFactor = 20
	// maxFieldSize bounds one record or fleet file. An operation on 5 million coins fits.
	maxFieldSize = 64 << 20
)

// The flags of a backup. The values are part of the stored format.
const (
	backupIsEncrypted = 1 << iota
	backupHasLabels
	backupHasStream
	backupIsHost
	// backupIsCurrent means that the records of the stream have the current format.
	backupIsCurrent
	backupFlagLimit
)

var (
	// ErrPassphraseRequired means that the data is encrypted and the passphrase is empty.
	ErrPassphraseRequired = errors.New("passphrase required")
	// ErrWrongPassphrase means that the passphrase does not decrypt the data.
	ErrWrongPassphrase = errors.New("wrong passphrase")

	errInvalidContent = fmt.Errorf("%w: the content of the backup is invalid, or some of its lines are missing", armor.ErrMalformed)
)

// Key is the content of a key file.
type Key struct {
	FleetID coin.FleetID
	Seed    coin.Seed
	// HasLabels means that every coin that Seed ever owned carries its label, so a restore needs no full scan.
	HasLabels bool
	// IsHost means that Seed owns no coins, but derives the seeds of a host's wallets.
	IsHost bool
}

// Backup is everything that recreates a directory. Only one from [Store.Export], [Database.Export]
// or [ReadBackup] has coins and a history. A key file is a Backup with only a Key.
type Backup struct {
	Key
	// FleetFile is the text of the fleet file. It may be empty.
	FleetFile []byte
	// IsRestore makes [Create] give each wallet an unfinished restore. It is not encoded.
	IsRestore bool

	records records
	// workFactor replaces scryptWorkFactor unless it is 0.
	workFactor int
}

// listRecords returns the content of b, which for a Key alone is one empty wallet, or a host without any.
func (b *Backup) listRecords() records {
	if b.records != nil {
		return b.records
	}
	return func(yield func(record, error) bool) {
		if !b.IsHost {
			yield(record{identity: &Identity{Seed: b.Seed, HasLabels: b.HasLabels}}, nil)
		}
	}
}

func (b *Backup) checkKind(isHostExpected bool) error {
	if names := map[bool]string{false: "one wallet", true: "a host"}; b.IsHost != isHostExpected {
		return fmt.Errorf("%w: the backup or key is of %s, expected %s", armor.ErrMalformed, names[b.IsHost], names[isHostExpected])
	}
	return nil
}

// Encode returns what [Backup.Write] writes.
func (b *Backup) Encode(passphrase string) ([]byte, error) {
	var text bytes.Buffer
	if err := b.Write(&text, passphrase); err != nil {
		return nil, err
	}
	return text.Bytes(), nil
}

// Write writes b to output as lines of text, encrypted unless passphrase is empty.
// [Create] refuses the text that a failed call leaves.
func (b *Backup) Write(output io.Writer, passphrase string) error {
	flags := encodeFlag(passphrase != "", backupIsEncrypted) | encodeFlag(b.HasLabels, backupHasLabels) |
		encodeFlag(b.records != nil, backupHasStream|backupIsCurrent) | encodeFlag(b.IsHost, backupIsHost)
	parts := &partWriter{output: output, version: armor.FirstVersion, part: append(bytes.Clone(b.FleetID[:]), flags)}
	if b.records != nil {
		parts.version = contentVersion
	}
	if passphrase == "" {
		return writeAndClose(parts, b.writePlaintext)
	}
	recipient, err := age.NewScryptRecipient(NormalizePassphrase(passphrase))
	if err != nil {
		return err
	}
	recipient.SetWorkFactor(cmp.Or(b.workFactor, scryptWorkFactor))
	return writeAndClose(parts, func(output io.Writer) error {
		encrypted, err := startEncryption(output, recipient)
		if err != nil {
			return err
		}
		return writeAndClose(encrypted, b.writePlaintext)
	})
}

// writeAndClose closes output only after a complete write, since that marks its content as whole.
func writeAndClose(output io.WriteCloser, write func(io.Writer) error) error {
	if err := write(output); err != nil {
		return err
	}
	return output.Close()
}

func (b *Backup) writePlaintext(output io.Writer) error {
	if _, err := output.Write(appendBytes(bytes.Clone(b.Seed[:]), b.FleetFile)); err != nil || b.records == nil {
		return err
	}
	compressed, err := gzip.NewWriterLevel(output, gzip.BestSpeed)
	if err != nil {
		return err
	}
	return writeAndClose(compressed, func(output io.Writer) error {
		var encoded, field []byte
		for item, err := range b.records {
			if err == nil {
				encoded = appendRecord(encoded[:0], item)
				field = appendBytes(field[:0], encoded)
				_, err = output.Write(field)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// ParseBackup is [ReadBackup] of text.
func ParseBackup(text []byte, passphrase string) (*Backup, error) {
	return ReadBackup(bytes.NewReader(text), passphrase)
}

// ReadBackup reads the start of a result of [Backup.Write], and leaves the rest of input to
// [Create]. It ignores passphrase unless the backup is encrypted. Besides the errors of input
// and of [armor.Decode] it returns [ErrPassphraseRequired] or [ErrWrongPassphrase].
func ReadBackup(input io.Reader, passphrase string) (*Backup, error) {
	parts := newPartReader(input)
	backup, err := readBackup(parts, passphrase)
	if err != nil && !errors.Is(err, ErrPassphraseRequired) && !errors.Is(err, ErrWrongPassphrase) {
		return nil, parts.explainFailure()
	}
	return backup, err
}

func readBackup(parts *partReader, passphrase string) (*Backup, error) {
	var start [len(coin.FleetID{}) + 1]byte
	_, err := io.ReadFull(parts, start[:])
	flags := start[len(start)-1]
	if err != nil || flags >= backupFlagLimit {
		return nil, errInvalidContent
	}
	var body io.Reader = parts
	if flags&backupIsEncrypted != 0 {
		if body, err = decrypt(parts, passphrase); err != nil {
			return nil, err
		}
	}
	backup := &Backup{Key: Key{FleetID: coin.FleetID(start[:]), HasLabels: flags&backupHasLabels != 0, IsHost: flags&backupIsHost != 0}}
	plaintext := bufio.NewReader(body)
	if _, err := io.ReadFull(plaintext, backup.Seed[:]); err != nil {
		return nil, err
	}
	if backup.FleetFile, err = readField(plaintext); err != nil {
		return nil, err
	}
	backup.records, err = readContent(backup.Key, flags, plaintext, parts)
	return backup, err
}

// readContent returns the records in content, which comes from parts, or nil if it is empty. They can be listed once.
func readContent(key Key, flags byte, content io.Reader, parts *partReader) (records, error) {
	explainFailure := func(error) error { return parts.explainFailure() }
	if flags&backupHasStream == 0 {
		uncompressed, err := io.ReadAll(io.LimitReader(content, armor.MaxTextSize))
		if err != nil || len(uncompressed) == 0 {
			return nil, err
		}
		earlier, err := newEarlierReader(key).ParseUncompressedBackup(uncompressed)
		return convertRecords(earlier, explainFailure), err
	}
	decompressed, err := gzip.NewReader(content)
	if err != nil {
		return nil, err
	}
	fields := listFields(bufio.NewReader(decompressed))
	if flags&backupIsCurrent == 0 {
		return convertRecords(newEarlierReader(key).ParseBackupStream(fields), explainFailure), nil
	}
	return func(yield func(record, error) bool) {
		for field, err := range fields {
			input := decoder{data: field}
			item := input.readRecord()
			if err != nil || input.err != nil || len(input.data) > 0 {
				yield(record{}, parts.explainFailure())
				return
			}
			if !yield(item, nil) {
				return
			}
		}
	}, nil
}

// listFields yields the results of readField up to the end of input.
func listFields(input *bufio.Reader) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		for {
			field, err := readField(input)
			if errors.Is(err, io.EOF) || !yield(field, err) {
				return
			}
		}
	}
}

// readField reads a length and that many bytes. It returns io.EOF only before the length.
func readField(input *bufio.Reader) ([]byte, error) {
	size, err := binary.ReadUvarint(input)
	if err != nil {
		return nil, err
	}
	if size > maxFieldSize {
		return nil, errInvalidContent
	}
	field := make([]byte, size)
	if _, err := io.ReadFull(input, field); err != nil {
		return nil, errInvalidContent
	}
	return field, nil
}

// NormalizePassphrase returns passphrase in NFC and, unless nothing else remains, without the
// line ends around it, which neither a prompt nor a passphrase file can supply.
func NormalizePassphrase(passphrase string) string {
	return norm.NFC.String(cmp.Or(strings.Trim(passphrase, "\r\n"), passphrase))
}

func decrypt(ciphertext io.Reader, passphrase string) (io.Reader, error) {
	if passphrase == "" {
		return nil, ErrPassphraseRequired
	}
	var identities []age.Identity
	candidates := []string{NormalizePassphrase(passphrase), walletformat.NormalizePassphrase(passphrase)}
	for _, candidate := range slices.Compact(candidates) {
		identity, err := age.NewScryptIdentity(candidate)
		if err != nil {
			return nil, err
		}
		identity.SetMaxWorkFactor(maxScryptWorkFactor)
		identities = append(identities, identity)
	}
	plaintext, err := age.Decrypt(ciphertext, identities...)
	if _, isMismatch := errors.AsType[*age.NoIdentityMatchError](err); isMismatch {
		return nil, ErrWrongPassphrase
	}
	return plaintext, err
}
