package conversation

import (
	"crypto/cipher"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"strings"

	"golang.org/x/crypto/argon2"
	"golang.org/x/crypto/chacha20poly1305"
	"golang.org/x/text/unicode/norm"

	"lanternpost/internal/base/config"
)

// The Argon2id costs that RFC 9106 recommends where memory is limited.
const argonPasses, argonKiB, argonThreads = 3, 64 << 10, 4

// paddedSize hides the length of the inbox's address, and whether a few sends are unfinished.
const paddedSize = 1024

// ErrWrongPassphrase means that a locked file did not open.
var ErrWrongPassphrase = errors.New("the passphrase is wrong, or the file is damaged")

// Key locks a file, with XChaCha20-Poly1305.
type Key struct {
	salt string
	aead cipher.AEAD
}

// NewKey derives a key from a passphrase and a fresh salt.
func NewKey(passphrase string) *Key { return deriveKey(passphrase, rand.Text()) }

// deriveKey normalises the passphrase, since keyboards spell accents and spaces in several ways.
func deriveKey(passphrase, salt string) *Key {
	key := argon2.IDKey([]byte(norm.NFKC.String(strings.TrimSpace(passphrase))), []byte(salt), argonPasses, argonKiB, argonThreads, chacha20poly1305.KeySize)
	aead, _ := chacha20poly1305.NewX(key) // the size is right
	return &Key{salt, aead}
}

// seal returns the locked document that holds an unlocked one.
func (k *Key) seal(unlocked []byte, version int, owner string) ([]byte, error) {
	sealed := k.encrypt(append(unlocked, strings.Repeat("\n", paddedSize-len(unlocked)%paddedSize)...))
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

func (k *Key) encrypt(plain []byte) []byte {
	nonce := make([]byte, chacha20poly1305.NonceSizeX)
	rand.Read(nonce)
	return k.aead.Seal(nonce, nonce, plain, nil)
}

func (k *Key) decrypt(sealed []byte) ([]byte, error) {
	if len(sealed) < chacha20poly1305.NonceSizeX {
		return nil, config.ErrDamagedLedger
	}
	plain, err := k.aead.Open(nil, sealed[:chacha20poly1305.NonceSizeX], sealed[chacha20poly1305.NonceSizeX:], nil)
	if err != nil {
		return nil, ErrWrongPassphrase
	}
	return plain, nil
}
