package walletapi

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"regexp"
	"runtime"
	"strings"

	"example.com/lodestone/internal/textinput"
	"example.com/lodestone/internal/vfs"
)

const maxTokenFileSize = 1024

// ErrInvalidToken reports a token file that is malformed or accessible to other users.
var ErrInvalidToken = errors.New("invalid token file")

var tokenPattern = regexp.MustCompile(`^[[:graph:]]{22,256}$`)

// LoadOrCreateToken returns the token in the file at path. If the file is missing,
// it writes a random token there with mode 0600. A byte order mark and surrounding
// white space are ignored. No error contains the token.
func LoadOrCreateToken(path string) (string, error) {
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		token := rand.Text()
		return token, vfs.WriteFile(vfs.OS, path, []byte(token+"\n"))
	} else if err != nil {
		return "", err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return "", err
	}
	content, err := textinput.Read(file, maxTokenFileSize)
	if err != nil {
		return "", err
	}
	// A mounted secret or volume grants its access to a group. Windows has access control lists instead of permission bits.
	if mode := info.Mode().Perm(); mode&0o007 != 0 && runtime.GOOS != "windows" {
		return "", fmt.Errorf("%w: %s has mode %04o, expected no access for other users; "+
			"delete it to get a new token, run chmod 600 on it, or mount it with mode 0440", ErrInvalidToken, path, mode)
	}
	token := strings.TrimSpace(string(content))
	if !tokenPattern.MatchString(token) {
		return "", fmt.Errorf("%w: %s must hold 22 to 256 ASCII characters without spaces; name a new file to get a random token", ErrInvalidToken, path)
	}
	return token, nil
}
