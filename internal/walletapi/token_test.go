package walletapi_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/lodestone/internal/walletapi"
)

func TestTokenFileContents(t *testing.T) {
	const token = "0123456789abcdefghijkl"
	for content, isValid := range map[string]bool{
		token: true, "\ufeff " + token + "\r\n": true, "\xff\xfe" + strings.Join(strings.Split(token+"\n", ""), "\x00") + "\x00": true,
		"": false, "\n": false, token[1:]: false, token + " " + token: false, strings.Repeat(token, 100): false,
	} {
		path := filepath.Join(t.TempDir(), "token")
		requireNoError(t, os.WriteFile(path, []byte(content), 0o600))
		actual, err := walletapi.LoadOrCreateToken(path)
		if isValid && (err != nil || actual != token) {
			t.Errorf("content %q gives %q, %v; expected the token", content, actual, err)
		}
		if !isValid && (!errors.Is(err, walletapi.ErrInvalidToken) || strings.Contains(err.Error(), token[1:])) {
			t.Errorf("content %q gives error %v, expected ErrInvalidToken without the token", content, err)
		}
	}
}

func TestTokenFileMayBeAMountedSecret(t *testing.T) {
	for mode, expectedError := range map[os.FileMode]error{0o400: nil, 0o440: nil, 0o660: nil, 0o444: walletapi.ErrInvalidToken} {
		path := filepath.Join(t.TempDir(), "token")
		requireNoError(t, errors.Join(os.WriteFile(path+".data", []byte("0123456789abcdefghijkl"), 0o600), os.Chmod(path+".data", mode), os.Symlink(path+".data", path)))
		if _, err := walletapi.LoadOrCreateToken(path); !errors.Is(err, expectedError) {
			t.Errorf("mode %04o gives error %v, expected %v", mode, err, expectedError)
		}
	}
}
