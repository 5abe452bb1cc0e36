// Package reporter opens and answers sealed tips on a reporter's own machine. It trusts nothing that the inbox says.
package reporter

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"

	"lanternpost/inbox"
	"lanternpost/internal/base/config"
	"lanternpost/internal/seal"
)

// The files in a reporter's folder, beside the card.
const (
	KeyFile   = "reporter.key"
	TokenFile = "inbox.token"
)

// Init makes a reporter's key in dir, and returns the path of its card. Run again, it keeps the key and writes the card anew.
func Init(dir, name string) (cardPath string, _ error) {
	made, err := seal.NewKey(name)
	if err != nil {
		return "", err
	} else if err := config.WriteNew(filepath.Join(dir, KeyFile), []byte(made.Export()), 0o600); err != nil && !errors.Is(err, fs.ErrExist) {
		return "", err
	}
	key, err := LoadKey(dir)
	if err != nil {
		return "", err
	}
	card := key.Card()
	if card.Name != made.Card().Name {
		return "", fmt.Errorf("%s already holds the key of %s: name another folder with --dir", dir, card.Name)
	}
	cardPath = filepath.Join(dir, card.Name+".card")
	return cardPath, config.WriteAtomic(cardPath, []byte(card.String()+"\n"), 0o644)
}

// LoadKey reads what Init has made.
func LoadKey(dir string) (*seal.Key, error) {
	key, err := load(filepath.Join(dir, KeyFile), seal.ParseKey)
	if errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%s holds no %s: name its folder with --dir, or make one with `lanternpost reporter init NAME`", dir, KeyFile)
	}
	return key, err
}

// LoadCard reads a card's file.
func LoadCard(path string) (seal.Card, error) { return load(path, seal.ParseCard) }

// TokenText returns what a token's file holds.
func TokenText(address, secret string) string { return address + "\n" + secret + "\n" }

// Connect returns a Remote for the token in dir. It sends nothing yet.
func Connect(dir string) (*inbox.Remote, error) {
	remote, err := load(filepath.Join(dir, TokenFile), parseToken)
	if errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%s holds no %s: the inbox's operator makes one with `lanternpost inbox token add NAME`", dir, TokenFile)
	}
	return remote, err
}

// Readdress gives the token in dir the address with the inbox's new key.
func Readdress(dir, address string) error {
	return config.UpdateSecret(filepath.Join(dir, TokenFile), func(text []byte) ([]byte, error) {
		words := strings.Fields(string(text))
		if len(words) != 2 {
			return nil, errNoToken
		}
		return []byte(TokenText(address, words[1])), nil
	})
}

var errNoToken = errors.New("not a token, which has KEY@HOST:PORT on one line and a secret on the next")

// parseToken shows none of the text in its error.
func parseToken(text string) (*inbox.Remote, error) {
	if words := strings.Fields(text); len(words) == 2 {
		if remote, err := inbox.NewPinnedRemote(words[0], strings.ToUpper(words[1])); err == nil {
			return remote, nil
		}
	}
	return nil, errNoToken
}

func load[T any](path string, parse func(string) (T, error)) (parsed T, _ error) {
	text, err := config.ReadText(path)
	if err != nil {
		return parsed, err
	} else if parsed, err = parse(text); err != nil {
		return parsed, fmt.Errorf("%s: %w", path, err)
	}
	return parsed, nil
}
