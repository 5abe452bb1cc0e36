// Package passlock locks secrets under a passphrase, with Argon2id and XChaCha20-Poly1305.
package passlock

import (
	"crypto/cipher"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"strings"

	"golang.org/x/crypto/argon2"
	"golang.org/x/crypto/chacha20poly1305"
	"golang.org/x/text/unicode/norm"
)

// The Argon2id costs that RFC 9106 recommends where memory is limited.
const argonPasses, argonKiB, argonThreads = 3, 64 << 10, 4

// lockedWord starts a locked text.
const lockedWord = "LOCKED-1"

// ErrWrong means that something locked did not open.
var ErrWrong = errors.New("the passphrase is wrong, or the file is damaged")

// Key is what a passphrase and a salt give.
type Key struct{ aead cipher.AEAD }

// Stretch normalises the passphrase, since keyboards spell accents and spaces in several ways.
func Stretch(passphrase, salt string) [chacha20poly1305.KeySize]byte {
	key := argon2.IDKey([]byte(norm.NFKC.String(strings.TrimSpace(passphrase))), []byte(salt), argonPasses, argonKiB, argonThreads, chacha20poly1305.KeySize)
	return [chacha20poly1305.KeySize]byte(key)
}

// Derive returns the key for a passphrase.
func Derive(passphrase, salt string) Key {
	key := Stretch(passphrase, salt)
	aead, _ := chacha20poly1305.NewX(key[:]) // the size is right
	return Key{aead}
}

// Encrypt puts a random nonce first.
func (k Key) Encrypt(plain []byte) []byte {
	nonce := make([]byte, chacha20poly1305.NonceSizeX)
	rand.Read(nonce)
	return k.aead.Seal(nonce, nonce, plain, nil)
}

// Decrypt is the inverse of Encrypt.
func (k Key) Decrypt(sealed []byte) ([]byte, error) {
	if len(sealed) < chacha20poly1305.NonceSizeX {
		return nil, ErrWrong
	}
	plain, err := k.aead.Open(nil, sealed[:chacha20poly1305.NonceSizeX], sealed[chacha20poly1305.NonceSizeX:], nil)
	if err != nil {
		return nil, ErrWrong
	}
	return plain, nil
}

// Lock returns a text with its salt. For the passphrase "" it leaves the text as it is.
func Lock(text, passphrase string) string {
	if passphrase == "" {
		return text
	}
	salt := rand.Text()
	return lockedWord + " " + salt + " " + base64.StdEncoding.EncodeToString(Derive(passphrase, salt).Encrypt([]byte(text))) + "\n"
}

// Unlock is the inverse of Lock, even if the text was wrapped. It asks only if the text is locked.
func Unlock(text string, ask func() (string, error)) (string, error) {
	words := strings.Fields(text)
	if len(words) < 3 || words[0] != lockedWord {
		return text, nil
	}
	sealed, err := base64.StdEncoding.DecodeString(strings.Join(words[2:], ""))
	if err != nil {
		return "", ErrWrong
	}
	passphrase, err := ask()
	if err != nil {
		return "", err
	}
	plain, err := Derive(passphrase, words[1]).Decrypt(sealed)
	return string(plain), err
}
