package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strings"
	"syscall"

	"github.com/spf13/pflag"
)

// secretPattern matches the start of a payment, a backup or a private key file, and the base64 value of a key.
var secretPattern = regexp.MustCompile(
	`lodestone-[a-z-]+-\d+:[\w-]{24}|format = .lodestone-private-|(?:^|[\s="'])[A-Za-z0-9+/]{43}=`)

// passwordURLPattern matches a database's URL with a password.
var passwordURLPattern = regexp.MustCompile(`postgres(?:ql)?://\S*(?::\S*@|password=)`)

// secretFileFlagPattern matches the flags whose file holds a secret that has no prefix to recognize.
var secretFileFlagPattern = regexp.MustCompile(`(?:passphrase|password|token|secret)-file$`)

// findMisplacedSecret returns the name of such a flag whose value message quotes and that is no file, or "".
func findMisplacedSecret(flags *pflag.FlagSet, message string) (name string) {
	flags.Visit(func(flag *pflag.Flag) {
		value := flag.Value.String()
		if !secretFileFlagPattern.MatchString(flag.Name) || value == "" || !strings.Contains(message, value) {
			return
		}
		if _, err := os.Lstat(value); errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENAMETOOLONG) {
			name = flag.Name
		}
	})
	return name
}

// redactError replaces the message of err if it quotes one of arguments that holds a secret. It keeps the exit code.
func redactError(err error, flags *pflag.FlagSet, arguments []string) error {
	if name := findMisplacedSecret(flags, err.Error()); name != "" && errors.As(err, new(*fs.PathError)) {
		return WithExitCode(GetExitCode(err), fmt.Errorf(
			"--%s names no file that can be opened; pass a file with the secret, not the secret itself", name))
	}
	if slices.ContainsFunc(arguments, passwordURLPattern.MatchString) && passwordURLPattern.MatchString(err.Error()) {
		return WithExitCode(GetExitCode(err), errors.New(
			"an argument is a URL with a password, which other users of this machine can see; pass a file instead"))
	}
	if !slices.ContainsFunc(arguments, secretPattern.MatchString) || !secretPattern.MatchString(err.Error()) {
		return err
	}
	return WithExitCode(GetExitCode(err), errors.New("an argument is the text of a payment, backup or key, which other users of this machine can see; pass a file or an ID"))
}
