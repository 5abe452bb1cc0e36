package postgres

import (
	"crypto/cipher"
	"crypto/rand"
	"errors"

	"golang.org/x/crypto/chacha20poly1305"
)

// sealVersion starts every sealed value. It is the store's first format with seals, which is how
// a program that knows only the earlier ones reads it, so such a program refuses the database.
const sealVersion = 3

var errSeal = errors.New("the database was sealed under another key, or has been changed by hand: " +
	"every inbox process needs the same identity.key, and the same store.key if there is one")

// sealer keeps values and news from the database, with XChaCha20-Poly1305. Its nonces are long
// enough to be random. A value is bound to its key, so that it cannot be moved to another.
type sealer struct{ aead cipher.AEAD }

func newSealer(key [32]byte) sealer {
	aead, _ := chacha20poly1305.NewX(key[:]) // the length is right
	return sealer{aead}
}

const sealHeader = 1 + chacha20poly1305.NonceSizeX

func (s sealer) seal(key, value []byte) []byte {
	sealed := make([]byte, sealHeader, sealHeader+len(value)+s.aead.Overhead())
	sealed[0] = sealVersion
	rand.Read(sealed[1:])
	return s.aead.Seal(sealed, sealed[1:], value, key)
}

// open returns a value that is not nil, in memory of its own.
func (s sealer) open(key, sealed []byte) ([]byte, error) {
	if len(sealed) < sealHeader || sealed[0] != sealVersion {
		return nil, errSeal
	}
	value, err := s.aead.Open([]byte{}, sealed[1:sealHeader], sealed[sealHeader:], key)
	if err != nil {
		return nil, errSeal
	}
	return value, nil
}
