package walletstore

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"iter"

	"filippo.io/age"
	"golang.org/x/text/unicode/norm"

	"example.com/lodestone/internal/armor"
	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
)

const (
	backupKind = "backup"
	// scryptWorkFactor is log2 of scrypt's N: 128 MiB of memory for each guess.
	scryptWorkFactor = 17
	// maxScryptWorkFactor bounds the memory that an untrusted backup can demand, at 1 GiB.
	maxScryptWorkFactor = 20
)

// Flags of a backup.
const (
	backupIsEncrypted = 1 << iota
	backupHasLabels
	backupFlagLimit
)

var (
	// ErrPassphraseRequired means that the data is encrypted and the passphrase is empty.
	ErrPassphraseRequired = errors.New("passphrase required")
	// ErrWrongPassphrase means that the passphrase does not decrypt the data.
	ErrWrongPassphrase = errors.New("wrong passphrase")
)

// Backup is everything that recreates a wallet. A wallet's key file is a Backup
// with only FleetID, Seed and HasLabels.
type Backup struct {
	FleetID coin.FleetID
	Seed    coin.Seed
	// HasLabels means that no coin of Seed has the zero memo, so that a restore can skip those.
	HasLabels bool
	// FleetFile is the text of the fleet file. It may be empty.
	FleetFile []byte
	// Records is a result of [Store.Export]. It may be empty.
	Records []byte
}

// Encode returns b as a line of text, encrypted unless passphrase is empty.
func (b *Backup) Encode(passphrase string) ([]byte, error) {
	plaintext := append(appendBytes(bytes.Clone(b.Seed[:]), b.FleetFile), b.Records...)
	body := bytes.NewBuffer(bytes.Clone(b.FleetID[:]))
	var flags byte
	if b.HasLabels {
		flags = backupHasLabels
	}
	if passphrase == "" {
		body.WriteByte(flags)
		body.Write(plaintext)
	} else {
		body.WriteByte(flags | backupIsEncrypted)
		if err := encrypt(body, plaintext, passphrase); err != nil {
			return nil, err
		}
	}
	text := append(armor.Encode(backupKind, body.Bytes()), '\n')
	if len(text) > armor.MaxTextSize {
		return nil, fmt.Errorf("%w: the backup has %d bytes, expected at most %d; back up the seed only", armor.ErrTooLarge, len(text), armor.MaxTextSize)
	}
	return text, nil
}

// ListEntries yields the entries of b.Records.
func (b *Backup) ListEntries() iter.Seq[client.Entry] { return listEntries([][]byte{b.Records}) }

// AddEntries appends entries to b.Records.
func (b *Backup) AddEntries(entries []client.Entry) {
	for index := range entries {
		b.Records = AppendEntry(append(b.Records, recordEntry), &entries[index])
	}
}

// ParseBackup decodes a result of [Backup.Encode]. It ignores passphrase unless
// text is encrypted. Besides the errors of [armor.Decode] it returns
// [ErrPassphraseRequired] or [ErrWrongPassphrase].
func ParseBackup(text []byte, passphrase string) (*Backup, error) {
	body, err := armor.Decode(backupKind, text)
	if err != nil {
		return nil, err
	}
	var backup Backup
	input := decoder{data: body}
	input.readFull(backup.FleetID[:])
	flags := input.readByte()
	input.require(flags < backupFlagLimit)
	if backup.HasLabels = flags&backupHasLabels != 0; flags&backupIsEncrypted != 0 {
		if input.data, err = decrypt(input.data, passphrase); err != nil {
			return nil, err
		}
	}
	input.readFull(backup.Seed[:])
	backup.FleetFile, backup.Records = input.readBytes(), input.data
	if input.err != nil || newState().replay(backup.Records) != nil {
		return nil, fmt.Errorf("%w: the content of the backup is invalid", armor.ErrMalformed)
	}
	return &backup, nil
}

func encrypt(output io.Writer, plaintext []byte, passphrase string) error {
	recipient, err := age.NewScryptRecipient(norm.NFC.String(passphrase))
	if err != nil {
		return err
	}
	recipient.SetWorkFactor(scryptWorkFactor)
	writer, err := age.Encrypt(output, recipient)
	if err != nil {
		return err
	}
	_, err = writer.Write(plaintext)
	return errors.Join(err, writer.Close())
}

func decrypt(ciphertext []byte, passphrase string) ([]byte, error) {
	if passphrase == "" {
		return nil, ErrPassphraseRequired
	}
	identity, err := age.NewScryptIdentity(norm.NFC.String(passphrase))
	if err != nil {
		return nil, err
	}
	identity.SetMaxWorkFactor(maxScryptWorkFactor)
	var plaintext []byte
	reader, err := age.Decrypt(bytes.NewReader(ciphertext), identity)
	if _, isMismatch := errors.AsType[*age.NoIdentityMatchError](err); isMismatch {
		return nil, ErrWrongPassphrase
	}
	if err == nil {
		plaintext, err = io.ReadAll(reader)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: the encrypted part of the backup is invalid", armor.ErrMalformed)
	}
	return plaintext, nil
}
