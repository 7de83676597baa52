package fleet

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"

	"github.com/pelletier/go-toml/v2"

	"example.com/lodestone/internal/textinput"
	"example.com/lodestone/internal/vfs"
)

// MaxFileSize is the largest fleet, succession, server or key file, in bytes.
const MaxFileSize = 2 << 20

const (
	formatVersion = 1
	// chainedFleetVersion is that of a fleet file with successions.
	chainedFleetVersion = 2
	// operatorFleetVersion is that of a fleet file with operator keys.
	operatorFleetVersion = 3
	// valuedFleetVersion and valuedSuccessionVersion are those of a fleet file and a succession with value ranges.
	valuedFleetVersion      = 4
	valuedSuccessionVersion = 3
	// operatorKeyVersion is that of a server file or a succession with an operator key.
	operatorKeyVersion = 2

	formatFleet         = "lodestone-fleet"
	formatSuccession    = "lodestone-succession"
	formatServer        = "lodestone-server"
	formatIdentity      = "lodestone-private-identity"
	formatMintKey       = "lodestone-private-mint-key"
	formatMintPublicKey = "lodestone-public-mint-key"

	formatOperatorKey       = "lodestone-private-operator-key"
	formatOperatorPublicKey = "lodestone-public-operator-key"

	publicFileMode  = 0o644
	privateFileMode = 0o600
)

// latestVersions holds the formats that have several versions. A document has the lowest that can express it.
var latestVersions = map[string]int64{
	formatFleet: valuedFleetVersion, formatServer: operatorKeyVersion, formatSuccession: valuedSuccessionVersion,
}

// header starts every document.
type header struct {
	Format  string `toml:"format"`
	Version int    `toml:"version"`
}

func newHeader(format string) header { return header{format, formatVersion} }

type base64Key []byte

// MarshalText returns k in standard base64.
func (k base64Key) MarshalText() ([]byte, error) {
	return base64.StdEncoding.AppendEncode(nil, k), nil
}

// UnmarshalText decodes standard base64.
func (k *base64Key) UnmarshalText(text []byte) (err error) {
	*k, err = base64.StdEncoding.AppendDecode(nil, text)
	return err
}

func encodeDocument(document any) []byte {
	text, err := toml.Marshal(document)
	if err != nil {
		panic(err) // Documents hold only strings, integers and keys.
	}
	return text
}

var (
	// firstLinePattern matches the start of a line that holds a document's first statement, quoted or not.
	firstLinePattern = regexp.MustCompile(`(?m)(?:^|\r)[>\s\p{Z}\p{Cf}]*(?:\[\[servers|(?:format|version|id|sequence|mint_key)[\s\p{Z}]*=)`)
	// ignoredPattern matches comments, Markdown fences, mail quoting, white space and invisible characters. No value contains any of them.
	ignoredPattern    = regexp.MustCompile(`#[^\r\n]*|\x60{3}\w*|[>\s\p{Z}\p{Cf}]+`)
	statementPattern  = regexp.MustCompile(`\[\[(?:servers|successions)\]\]|[a-z_]+=(?:'[^']*'|"[^"]*"|\d+)`)
	statementsPattern = regexp.MustCompile(`\A(?:` + statementPattern.String() + `)+`)
	// nonProsePattern matches a remainder that starts with a malformed statement, or holds a second document.
	nonProsePattern  = regexp.MustCompile(`\A(?:[a-z_]+=|\[\[)|format=.lodestone-`)
	straightenQuotes = strings.NewReplacer("‘", "'", "’", "'", "“", `"`, "”", `"`).Replace
)

// extractStatements returns the statements of text, one to a line. That undoes line
// wrapping and quoting, and drops the prose before the first and after the last.
func extractStatements(text []byte) []byte {
	if location := firstLinePattern.FindIndex(text); location != nil {
		text = text[location[0]:]
	}
	text = ignoredPattern.ReplaceAll([]byte(straightenQuotes(string(text))), nil)
	if statements := statementsPattern.Find(text); statements != nil && !nonProsePattern.Match(text[len(statements):]) {
		text = statements
	}
	return statementPattern.ReplaceAll(text, []byte("$0\n"))
}

// decodeDocument decodes text into document, whose header must name format. Its
// errors never quote a value other than the header, because text may hold private keys.
func decodeDocument(text []byte, format string, document any) error {
	if len(text) > MaxFileSize {
		return fmt.Errorf("%w: more than %d bytes, expected a %s file", ErrInvalid, MaxFileSize, format)
	}
	text = extractStatements(textinput.Decode(text))
	var actual struct{ Format, Version any }
	if err := toml.Unmarshal(text, &actual); err != nil {
		return fmt.Errorf("%w: not TOML; the file is truncated or altered, or is not a %s file", ErrInvalid, format)
	}
	version, _ := actual.Version.(int64)
	latestVersion := max(latestVersions[format], formatVersion)
	switch {
	case actual.Format == nil || actual.Version == nil:
		return fmt.Errorf("%w: no format or version; the file is empty or truncated, or is not a %s file", ErrInvalid, format)
	case actual.Format != format:
		return fmt.Errorf("%w: format is %.40q, expected %q", ErrInvalid, fmt.Sprint(actual.Format), format)
	case version < formatVersion || version > latestVersion:
		return fmt.Errorf("%w: version is %.40s, expected a number from 1 to %d; "+
			"a later version needs a later lodestone",
			ErrInvalid, fmt.Sprintf("%#v", actual.Version), latestVersion)
	}
	err := toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(document)
	if unknown, isUnknown := errors.AsType[*toml.StrictMissingError](err); isUnknown {
		return fmt.Errorf("%w: unknown field %.40q; the file is altered", ErrInvalid, unknown.Errors[0].Key())
	}
	if err != nil {
		return fmt.Errorf("%w: a field has the wrong type or a key is not base64; the file is altered", ErrInvalid)
	}
	return nil
}

func loadFile[Value any](path string, parse func(text []byte) (Value, error)) (value Value, err error) {
	text, err := textinput.ReadFile(path, MaxFileSize)
	if err != nil {
		return value, err
	}
	if value, err = parse(text); err != nil {
		return value, fmt.Errorf("read %s: %w", path, err)
	}
	return value, nil
}

// createFile durably creates a file that must not exist. After an error or a crash, path is missing or complete.
func createFile(path string, text []byte, mode os.FileMode) error {
	temporaryPath := path + "." + rand.Text()[:8] + vfs.TemporarySuffix
	file, err := os.OpenFile(temporaryPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return err
	}
	_, err = file.Write(text)
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil {
		err = renameExclusively(temporaryPath, path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(temporaryPath))
	}
	return vfs.OS.SyncDirectory(filepath.Dir(path))
}

// renameExclusively renames oldPath unless newPath exists. That is atomic on a file system with hard links.
func renameExclusively(oldPath, newPath string) error {
	if vfs.OS.Link(oldPath, newPath) == nil {
		return os.Remove(oldPath)
	}
	if _, err := os.Lstat(newPath); !errors.Is(err, fs.ErrNotExist) {
		return cmp.Or[error](err, &fs.PathError{Op: "create", Path: newPath, Err: syscall.EEXIST})
	}
	return vfs.OS.Rename(oldPath, newPath)
}
