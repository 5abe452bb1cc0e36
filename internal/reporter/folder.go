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
	"lanternpost/internal/base/passlock"
	"lanternpost/internal/seal"
)

// The files in a reporter's folder, beside the card.
const (
	KeyFile   = "reporter.key"
	TokenFile = "inbox.token"

	colleaguesFile = "colleagues.txt"
	formerFile     = "former-colleagues.txt"
	indexFile      = "index.age"
	filesFolder    = "files"
	spoolFiles     = ".reply-*"
)

// Passphrase gives that of a locked key. With isNew it chooses one, and "" leaves the key unlocked. It may be nil if nothing is locked.
type Passphrase func(isNew bool) (string, error)

func (ask Passphrase) get(isNew bool) (string, error) {
	if ask == nil {
		return "", nil
	}
	return ask(isNew)
}

// keepOrWrite returns the key at path, and first writes a made one there if there is none.
func keepOrWrite[K interface{ Export() string }](path string, made K, parse func(string) (K, error), ask Passphrase) (K, error) {
	if config.IsMissing(path) {
		passphrase, err := ask.get(true)
		if err == nil {
			err = config.WriteNew(path, []byte(passlock.Lock(made.Export(), passphrase)), 0o600)
		}
		if !errors.Is(err, fs.ErrExist) {
			return made, err
		}
	}
	return loadLocked(path, parse, ask)
}

func loadLocked[K any](path string, parse func(string) (K, error), ask Passphrase) (K, error) {
	return loadWith(config.ReadSecret, path, func(text string) (none K, _ error) {
		text, err := passlock.Unlock(text, func() (string, error) { return ask.get(false) })
		if err != nil {
			return none, err
		}
		return parse(text)
	})
}

// Relock gives the key at path a new passphrase, and overwrites its former file.
func Relock(path string, ask Passphrase) error {
	text, err := loadLocked(path, func(text string) (string, error) { return text, nil }, ask)
	if err != nil {
		return err
	}
	passphrase, err := ask.get(true)
	if err != nil {
		return err
	}
	locked := []byte(passlock.Lock(text, passphrase))
	err = config.UpdateSecret(path, func([]byte) ([]byte, error) { return locked, nil })
	if errors.Is(err, config.ErrTookEffect) {
		return fmt.Errorf("the passphrase has changed, but the disk has then failed and may go back to the old file, so keep both: %w", err)
	}
	return err
}

// Init makes a reporter's key in dir, and returns the path of its card. Run again, it keeps the key and writes the card anew.
func Init(dir, name string, ask Passphrase) (cardPath string, _ error) {
	made, err := seal.NewKey(name)
	if err != nil {
		return "", err
	}
	key, err := keepOrWrite(filepath.Join(dir, KeyFile), made, seal.ParseKey, ask)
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
func LoadKey(dir string, ask Passphrase) (*seal.Key, error) {
	key, err := loadLocked(filepath.Join(dir, KeyFile), seal.ParseKey, ask)
	if err != nil && config.IsMissing(filepath.Join(dir, KeyFile)) {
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
	remote, err := loadWith(config.ReadSecret, filepath.Join(dir, TokenFile), parseToken)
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

func load[T any](path string, parse func(string) (T, error)) (T, error) {
	return loadWith(config.ReadText, path, parse)
}

func loadWith[T any](read func(string) (string, error), path string, parse func(string) (T, error)) (parsed T, _ error) {
	text, err := read(path)
	if err != nil {
		return parsed, err
	} else if parsed, err = parse(text); err != nil {
		return parsed, fmt.Errorf("%s: %w", path, err)
	}
	return parsed, nil
}
