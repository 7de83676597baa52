package cli

import (
	"errors"
	"regexp"
	"slices"
)

// secretPattern matches the start of a payment, a backup or a private key file, and the base64 value of a key.
var secretPattern = regexp.MustCompile(
	`lodestone-[a-z-]+-\d+:[\w-]{24}|format = .lodestone-private-|(?:^|[\s="'])[A-Za-z0-9+/]{43}=`)

// passwordURLPattern matches a database's URL with a password.
var passwordURLPattern = regexp.MustCompile(`postgres(?:ql)?://\S*(?::\S*@|password=)`)

// redactError replaces the message of err if it quotes one of arguments that holds a secret. It keeps the exit code.
func redactError(err error, arguments []string) error {
	if slices.ContainsFunc(arguments, passwordURLPattern.MatchString) && passwordURLPattern.MatchString(err.Error()) {
		return WithExitCode(GetExitCode(err), errors.New(
			"an argument is a URL with a password, which other users of this machine can see; pass a file instead"))
	}
	if !slices.ContainsFunc(arguments, secretPattern.MatchString) || !secretPattern.MatchString(err.Error()) {
		return err
	}
	return WithExitCode(GetExitCode(err), errors.New("an argument is the text of a payment, backup or key, which other users of this machine can see; pass a file or an ID"))
}
