package walletstore

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"

	"example.com/lodestone/internal/armor"
	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
)

// buildMerchantBackup returns a wallet with 1,000 coins and operationCount keyed receives.
func buildMerchantBackup(operationCount int) *Backup {
	backup := sampleBackup
	var entries []client.Entry
	for id := range coin.ID(1000) {
		entries = append(entries, buildSaved(id))
	}
	backup.records = func(yield func(record, error) bool) {
		yieldWallet(yield, Identity{Seed: backup.Seed}, entries, func(yield func(*Operation, error) bool) {
			for index := range operationCount {
				key, id := fmt.Sprint("order-", index), 1_700_000_000_000_000+uint64(index)*8641
				digest := sha256.Sum256([]byte(key))
				operation := &Operation{ID: id, Kind: KindReceive, Time: time.UnixMicro(int64(id)), Key: key, RequestDigest: digest[:16], BalanceChange: 1}
				if operation.AddCoin(OperationCoin{Version: buildVersion(coin.ID(index), 1), Status: StatusSaved}); !yield(operation, nil) {
					return
				}
			}
		})
	}
	return &backup
}

func restoreText(t testing.TB, config Config, text []byte) error {
	backup, err := ParseBackup(text, config.Passphrase)
	if err != nil {
		return err
	}
	return Create(t.Context(), config, backup)
}

// writerFunc adapts a function to io.Writer.
type writerFunc func([]byte) (int, error)

func (write writerFunc) Write(data []byte) (int, error) { return write(data) }

func TestBackupOfSeveralLinesIsOneInstantAndDoesNotBlockCommits(t *testing.T) {
	config := buildConfig(t)
	requireSuccess(t, Create(t.Context(), config, buildMerchantBackup(45_000)))
	store := openStore(t, config)
	storeOperation(t, store, KindSend, "unclaimed", buildVersion(1, 1))
	expected := listOperations(t, store)
	var text []byte
	requireSuccess(t, store.Export(t.Context(), false).Write(writerFunc(func(line []byte) (int, error) {
		if text == nil {
			requireSuccess(t, appendEntries(store, client.Entry{Kind: client.EntrySpent, Version: buildVersion(1, 1), HeldGeneration: 1}))
			storeOperation(t, store, KindSend, "later", buildVersion(2, 1))
		}
		text = append(text, line...)
		return len(line), nil
	}), ""))
	lines := slices.Collect(bytes.Lines(text))
	if len(lines) != 2 || len(lines[1]) < 100_000 {
		t.Fatalf("%d lines of %d bytes, expected 2, so that the commits ran within the listing", len(lines), len(text))
	}

	var mailed []byte
	for _, line := range lines {
		mailed = append(append(mailed, "\r\n> "...), bytes.Join(slices.Collect(slices.Chunk(line, 72)), []byte("\r\n> "))...)
	}
	mailed, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().Bytes(mailed)
	restoredConfig := buildConfig(t)
	requireSuccess(t, err, restoreText(t, restoredConfig, mailed))
	restored := openStore(t, restoredConfig)
	balance := replayEntries(&restored.Seed, slices.Values(readEntries(t, restored))).GetBalance()
	if !reflect.DeepEqual(listOperations(t, restored), expected) || balance.Owned != 999 || balance.Sent != 1 || findByKey(t, restored, "order-44999") == nil {
		t.Errorf("balance %+v, expected the coins, history and keys from before the backup", balance)
	}

	requireSuccess(t, restoreText(t, buildConfig(t), slices.Concat(text, []byte("On Monday, the owner wrote:\n> "), text)))
	requireSuccess(t, restoreText(t, buildConfig(t), slices.Concat(lines[0], lines[1][:5], []byte("\n> "), lines[1][5:])))

	for name, damaged := range map[string][]byte{"last line missing": lines[0], "first line missing": lines[1], "cut": text[:len(text)-10], "swapped": slices.Concat(lines[1], lines[0]), "empty": nil} {
		config := buildConfig(t)
		if err := restoreText(t, config, damaged); !errors.Is(err, armor.ErrMalformed) {
			t.Errorf("%s: error %v, expected ErrMalformed", name, err)
		}
		if files, _ := os.ReadDir(config.Directory); len(files) > 1 {
			t.Errorf("%s: the directory holds %v, expected at most the lock file", name, files)
		}
	}
}

func TestBackupMatchesGoldenVector(t *testing.T) {
	const keyText = "lodestone-backup-1:AAAANwEAAAAAAAAAAAAAAAAAAAAAMDEyMzQ1Njc4OWFiY2RlZjAxMjM0NTY3ODlhYmNkZWYFZmxlZXSGJQaHZj_gLw\n"
	if text, err := sampleBackup.Encode(""); err != nil || string(text) != keyText {
		t.Errorf("text is %s with error %v, expected %s", text, err, keyText)
	}
	config := buildConfig(t)
	requireSuccess(t, restoreText(t, config, readFile(t, "testdata/version2/wallet.backup")))
	requireSampleWallet(t, openStore(t, config))
}

// Earlier releases read only version 1, and call content that they cannot parse invalid.
func TestBackupWithContentHasAVersionThatEarlierReadersRefuse(t *testing.T) {
	text, err := buildMerchantBackup(1).Encode("")
	requireSuccess(t, err, restoreText(t, buildConfig(t), text))
	_, earlierErr := armor.Decode(backupKind, text)
	laterErr := restoreText(t, buildConfig(t), armor.EncodeVersion(backupKind, contentVersion+1, nil))
	for expected, err := range map[string]error{"is 2, expected 1": earlierErr, "is 3, expected 2": laterErr} {
		if err == nil || !strings.Contains(err.Error(), "version "+expected+"; upgrade lodestone") {
			t.Errorf("error %v, expected that the version %s", err, expected)
		}
	}
}

// FuzzRestoreBackup fuzzes the body, which the checksum would otherwise shield.
func FuzzRestoreBackup(f *testing.F) {
	for _, path := range []string{"testdata/version1.backup", "testdata/version2/wallet.backup"} {
		body, err := armor.Decode(backupKind, readFile(f, path))
		requireSuccess(f, err)
		f.Add(body)
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		config := buildConfig(t)
		if err := restoreText(t, config, armor.Encode(backupKind, body)); err == nil {
			if _, _, err := readAll(t, config); err != nil {
				t.Fatalf("the restored wallet does not open: %v", err)
			}
		}
	})
}

// An earlier release encrypted testdata/line-end.key under a passphrase with its line end.
func TestLineEndIsNoPartOfANewPassphrase(t *testing.T) {
	const passphrase = "correct horse\r\n"
	earlier, err := ParseBackup(readFile(t, "testdata/line-end.key"), passphrase)
	requireSuccess(t, err)
	text, err := earlier.Encode(passphrase)
	requireSuccess(t, err)
	for _, supplied := range []string{passphrase, "correct horse"} {
		_, err = ParseBackup(text, supplied)
		requireSuccess(t, err)
	}
}

func TestBackupInAMailIgnoresFragments(t *testing.T) {
	text, err := buildMerchantBackup(3).Encode("")
	requireSuccess(t, err)
	mail := fmt.Appendf(nil, "Subject: %s...\nPaste the line after lodestone-backup-2: below.\n%s", text[:60], text)
	config := buildConfig(t)
	requireSuccess(t, restoreText(t, config, mail))
	if count := len(listOperations(t, openStore(t, config))); count != 3 {
		t.Errorf("%d operations, expected 3", count)
	}
	if err := restoreText(t, buildConfig(t), text[:60]); err == nil || !strings.Contains(err.Error(), "truncated") {
		t.Errorf("a fragment alone gives error %v, expected that it is truncated", err)
	}
}
