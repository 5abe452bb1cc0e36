package console

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"lanternpost/internal/base/config"
)

var (
	errNoTerminal      = errors.New("a passphrase is needed, and there is no terminal to ask on: use --passphrase-file")
	errEmptyPassphrase = errors.New("the passphrase is empty")
)

// ReadPassphrase takes the one line of file, or asks if that is "".
func ReadPassphrase(ctx context.Context, file, prompt string) (passphrase string, err error) {
	switch {
	case file != "":
		passphrase, err = config.ReadText(file)
	case IsTerminal(os.Stderr):
		passphrase, err = AskSecret(ctx, prompt)
	default:
		err = errNoTerminal
	}
	passphrase = strings.TrimSpace(passphrase)
	switch {
	case err != nil:
		return "", err
	case passphrase == "":
		return "", errEmptyPassphrase
	case strings.ContainsAny(passphrase, "\r\n"):
		return "", fmt.Errorf("%s has several lines, and a passphrase is one", file)
	}
	return passphrase, nil
}

// DefaultPassphrase is NewPassphrase for a command that has --no-passphrase.
func DefaultPassphrase(ctx context.Context, file string) (string, error) {
	passphrase, err := NewPassphrase(ctx, file)
	if file == "" && (errors.Is(err, errNoTerminal) || errors.Is(err, errEmptyPassphrase)) {
		err = fmt.Errorf("%w. Only if whoever gets this disk may have the keys, give --no-passphrase", err)
	}
	return passphrase, err
}

// NewPassphrase asks twice, since a slip would lock its owner out for good.
func NewPassphrase(ctx context.Context, file string) (string, error) {
	passphrase, err := ReadPassphrase(ctx, file, "New passphrase (five or more random words are good): ")
	if err != nil || file != "" {
		return passphrase, err
	}
	again, err := ReadPassphrase(ctx, "", "Once more: ")
	if err == nil && again != passphrase {
		return "", errors.New("the two passphrases differ; nothing was done")
	}
	return again, err
}
