// Package crypt adapts standard primitives to links and circuits: AES-256-GCM
// under explicit counters, replay windows, HKDF and Noise handshakes.
package crypt

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"math"

	"lanternpost/internal/base/warm"
)

// TagSize is what sealing adds to a text.
const TagSize = 16

// Secret is 256 bits of key material. It never prints.
type Secret [32]byte

// NewSecret draws a secret.
func NewSecret() (s Secret) {
	rand.Read(s[:])
	return s
}

// Derive returns the secret that s and label determine (HKDF-Expand, SHA-256).
func (s Secret) Derive(label string) Secret {
	return Secret(must(hkdf.Expand(sha256.New, s[:], label, len(s))))
}

// Format implements fmt.Formatter, and hides the secret.
func (Secret) Format(f fmt.State, _ rune) { _, _ = io.WriteString(f, "[secret]") }

// Cipher is an expanded Key, which any goroutine may use. Two that are equal have the same secret.
type Cipher struct{ aead cipher.AEAD }

// Nonce is where one goroutine's nonces are made, so that none is allocated.
type Nonce [12]byte

func (n *Nonce) of(counter uint64) []byte {
	binary.BigEndian.PutUint64(n[4:], counter)
	return n[:]
}

// IsZero reports whether c is no cipher.
func (c Cipher) IsZero() bool { return c.aead == nil }

// Warm brings the expanded key into the cache.
func (c Cipher) Warm(r *warm.Reader) { r.Pointee(c.aead) }

// Seal encrypts text into room, which may be text itself, and appends the tag.
func (c Cipher) Seal(nonce *Nonce, counter uint64, room, text, header []byte) []byte {
	return c.aead.Seal(room[:0], nonce.of(counter), text, header)
}

// Open is the inverse of Seal. A failure destroys what was in room.
func (c Cipher) Open(nonce *Nonce, counter uint64, room, sealed, header []byte) (text []byte, ok bool) {
	text, err := c.aead.Open(room[:0], nonce.of(counter), sealed, header)
	return text, err == nil
}

// Key seals or opens texts in place. Its sealer must never use a counter for two texts.
// It is not safe for concurrent use.
type Key struct {
	cipher Cipher // zero until its next use, after Shrink
	secret Secret
	nonce  Nonce
}

// NewKey returns the key for secret.
func NewKey(secret Secret) Key { return Key{secret: secret} }

// Seal encrypts text and appends the tag, for which text should have capacity.
func (k *Key) Seal(counter uint64, text, header []byte) []byte {
	return k.Cipher().Seal(&k.nonce, counter, text, text, header)
}

// Open is the inverse of Seal. A failure destroys sealed.
func (k *Key) Open(counter uint64, sealed, header []byte) (text []byte, ok bool) {
	return k.Cipher().Open(&k.nonce, counter, sealed, sealed, header)
}

// Next returns the key that follows k in a one-way chain. It is Noise's REKEY,
// which takes the highest counter.
func (k *Key) Next() Key {
	return NewKey(Secret(k.Seal(math.MaxUint64, make([]byte, len(Secret{})), nil)))
}

// Warm is Cipher.Warm, unless the key has shrunk.
func (k *Key) Warm(r *warm.Reader) { k.cipher.Warm(r) }

// Shrink frees the expanded key, which is ten times the size of the rest, until
// its next use.
func (k *Key) Shrink() { k.cipher = Cipher{} }

// Cipher returns the same one until Shrink.
func (k *Key) Cipher() Cipher {
	if k.cipher.IsZero() {
		k.cipher.aead = must(cipher.NewGCM(must(aes.NewCipher(k.secret[:]))))
	}
	return k.cipher
}

// must is for errors that only a wrong constant can cause.
func must[T any](value T, err error) T {
	if err != nil {
		panic("crypt: " + err.Error())
	}
	return value
}
