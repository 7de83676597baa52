package walletstore

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"filippo.io/age"
	"golang.org/x/text/unicode/norm"

	"example.com/lodestone/internal/armor"
	"example.com/lodestone/internal/protocol/coin"
)

const (
	backupKind = "backup"
	// scryptWorkFactor is log2 of scrypt's N: 128 MiB of memory for each guess.
	scryptWorkFactor = 17
	// maxScryptWorkFactor bounds the memory that an untrusted backup can demand, at 1 GiB.
	maxScryptWorkFactor = 20
)

var (
	// ErrPassphraseRequired means that the data is encrypted and the passphrase is empty.
	ErrPassphraseRequired = errors.New("passphrase required")
	// ErrWrongPassphrase means that the passphrase does not decrypt the data.
	ErrWrongPassphrase = errors.New("wrong passphrase")
)

// Backup is everything that recreates a wallet. A wallet's key file is a Backup
// with only FleetID and Seed.
type Backup struct {
	FleetID coin.FleetID
	Seed    coin.Seed
	// FleetFile is the text of the fleet file. It may be empty.
	FleetFile []byte
	// Records is a result of [Store.Export]. It may be empty.
	Records []byte
}

// Encode returns b as a line of text, encrypted unless passphrase is empty.
func (b *Backup) Encode(passphrase string) ([]byte, error) {
	plaintext := append(appendBytes(bytes.Clone(b.Seed[:]), b.FleetFile), b.Records...)
	body := bytes.NewBuffer(bytes.Clone(b.FleetID[:]))
	if passphrase == "" {
		body.WriteByte(0)
		body.Write(plaintext)
	} else {
		body.WriteByte(1)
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
	isEncrypted := input.readByte()
	input.require(isEncrypted <= 1)
	if isEncrypted == 1 {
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
