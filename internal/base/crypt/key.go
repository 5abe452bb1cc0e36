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

// Key seals or opens texts in place. Its sealer must never repeat a counter.
// It is not safe for concurrent use.
type Key struct {
	secret Secret
	nonce  [12]byte    // here, so that it is not allocated for each text
	aead   cipher.AEAD // nil until its next use, after Shrink
}

// NewKey returns the key for secret.
func NewKey(secret Secret) Key { return Key{secret: secret} }

// Seal encrypts text and appends the tag, for which text should have capacity.
func (k *Key) Seal(counter uint64, text, header []byte) []byte {
	return k.ready(counter).Seal(text[:0], k.nonce[:], text, header)
}

// Open is the inverse of Seal. A failure destroys sealed.
func (k *Key) Open(counter uint64, sealed, header []byte) (text []byte, ok bool) {
	text, err := k.ready(counter).Open(sealed[:0], k.nonce[:], sealed, header)
	return text, err == nil
}

// Next returns the key that follows k in a one-way chain. It is Noise's REKEY,
// which takes the highest counter.
func (k *Key) Next() Key {
	return NewKey(Secret(k.Seal(math.MaxUint64, make([]byte, len(Secret{})), nil)))
}

// Shrink frees the expanded key, which is ten times the size of the rest, until
// its next use.
func (k *Key) Shrink() { k.aead = nil }

func (k *Key) ready(counter uint64) cipher.AEAD {
	if k.aead == nil {
		k.aead = must(cipher.NewGCM(must(aes.NewCipher(k.secret[:]))))
	}
	binary.BigEndian.PutUint64(k.nonce[4:], counter)
	return k.aead
}

// must is for errors that only a wrong constant can cause.
func must[T any](value T, err error) T {
	if err != nil {
		panic("crypt: " + err.Error())
	}
	return value
}
