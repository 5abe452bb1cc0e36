package conversation

import (
	"crypto/rand"
	"encoding/base64"
	"strings"

	"golang.org/x/crypto/chacha20poly1305"

	"lanternpost/internal/base/config"
	"lanternpost/internal/base/passlock"
)

// paddedSize hides the length of the inbox's address, and whether a few sends are unfinished.
const paddedSize = 1024

// ErrWrongPassphrase means that a locked file did not open.
var ErrWrongPassphrase = passlock.ErrWrong

// Key locks a file.
type Key struct {
	salt string
	lock passlock.Key
}

// NewKey derives a key from a passphrase and a fresh salt.
func NewKey(passphrase string) *Key { return deriveKey(passphrase, rand.Text()) }

func deriveKey(passphrase, salt string) *Key { return &Key{salt, passlock.Derive(passphrase, salt)} }

// seal returns the locked document that holds an unlocked one.
func (k *Key) seal(unlocked []byte, version int, owner string) ([]byte, error) {
	sealed := k.lock.Encrypt(append(unlocked, strings.Repeat("\n", paddedSize-len(unlocked)%paddedSize)...))
	return config.Encode(document{Version: version, Salt: k.salt, Owner: owner, Sealed: base64.StdEncoding.EncodeToString(sealed)})
}

func (k *Key) open(locked document) (document, error) {
	sealed, err := base64.StdEncoding.DecodeString(locked.Sealed)
	if err != nil {
		return document{}, config.ErrDamagedLedger
	}
	unlocked, err := k.decrypt(sealed)
	if err != nil {
		return document{}, err
	}
	return parseDocument(string(unlocked))
}

func (k *Key) decrypt(sealed []byte) ([]byte, error) {
	if len(sealed) < chacha20poly1305.NonceSizeX {
		return nil, config.ErrDamagedLedger
	}
	return k.lock.Decrypt(sealed)
}
