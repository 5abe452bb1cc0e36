// Package keys holds the long-term identity of a relay, an authority or an inbox.
package keys

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha512"
	"encoding/hex"
	"fmt"
	"io"
	"log/slog"
	"strings"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
)

// ID is an identity's Ed25519 public key. Its text form is hexadecimal.
type ID [ed25519.PublicKeySize]byte

// ParseID reads an ID's text form, in either letter case.
func ParseID(text string) (ID, error) {
	raw, err := hex.DecodeString(strings.TrimSpace(text))
	if err != nil || len(raw) != len(ID{}) {
		return ID{}, fmt.Errorf("%q is not a public key: want 64 hexadecimal digits", text)
	}
	return ID(raw), nil
}

func (id ID) String() string { return hex.EncodeToString(id[:]) }

// MarshalText implements encoding.TextMarshaler.
func (id ID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *ID) UnmarshalText(text []byte) (err error) {
	*id, err = ParseID(string(text))
	return err
}

// Verify reports whether signature is this identity's, over message, for purpose.
func (id ID) Verify(purpose string, message, signature []byte) bool {
	return ed25519.VerifyWithOptions(id[:], message, signature, &ed25519.Options{Context: purpose}) == nil
}

// LinkKey returns the X25519 form of the ID, which authenticates the identity's
// links. Deriving it saves the consensus 32 bytes a relay.
func (id ID) LinkKey() ([32]byte, error) {
	point, err := new(edwards25519.Point).SetBytes(id[:])
	if err != nil {
		return [32]byte{}, fmt.Errorf("not an Ed25519 public key: %w", err)
	}
	return [32]byte(point.BytesMontgomery()), nil
}

// WithLinkKey returns the only IDs that can have this link key. They differ in the sign of
// x, which the X25519 form leaves out. The map is that of RFC 7748: y = (u-1)/(u+1).
func WithLinkKey(key [32]byte) [2]ID {
	u, _ := new(field.Element).SetBytes(key[:]) // it has the right length
	one := new(field.Element).One()
	var y, divisor field.Element
	y.Multiply(y.Subtract(u, one), divisor.Invert(divisor.Add(u, one)))
	ids := [2]ID{ID(y.Bytes()), ID(y.Bytes())}
	ids[1][len(ID{})-1] |= 0x80
	return ids
}

// Identity is a private key. It never prints.
type Identity struct{ private ed25519.PrivateKey }

// Generate makes a new identity.
func Generate() *Identity {
	var seed [ed25519.SeedSize]byte
	rand.Read(seed[:])
	return FromSeed(seed)
}

// FromSeed returns the identity that seed determines.
func FromSeed(seed [ed25519.SeedSize]byte) *Identity {
	return &Identity{ed25519.NewKeyFromSeed(seed[:])}
}

// ID returns the public half.
func (i *Identity) ID() ID { return ID(i.private[ed25519.SeedSize:]) }

// Ed25519 returns the key for libraries that sign by themselves.
func (i *Identity) Ed25519() ed25519.PrivateKey { return i.private }

// Sign signs message with Ed25519ctx, so that it verifies for purpose alone.
func (i *Identity) Sign(purpose string, message []byte) []byte {
	signature, err := i.private.Sign(nil, message, &ed25519.Options{Context: purpose})
	if err != nil {
		panic("keys: " + err.Error()) // only a purpose over 255 bytes
	}
	return signature
}

// LinkSecret returns the X25519 private key that belongs to ID().LinkKey().
func (i *Identity) LinkSecret() [32]byte {
	digest := sha512.Sum512(i.private.Seed())
	return [32]byte(digest[:32])
}

// Format implements fmt.Formatter, and hides the key.
func (Identity) Format(f fmt.State, _ rune) { _, _ = io.WriteString(f, "[private key]") }

// LogValue implements slog.LogValuer, and hides the key.
func (Identity) LogValue() slog.Value { return slog.StringValue("[private key]") }
