package consensus

import (
	"crypto/sha256"
	"iter"
	"slices"
)

// A prekey has its version and its inbox, an expiry, the ML-KEM half of its key, and the rest.
const (
	expiryAt, expirySize = 33, 8
	restAt               = StemSize + expirySize

	// StemSize is the length of a Stem.
	StemSize = expiryAt + 1184
)

// Stem is the part that all of an inbox's lasting prekeys share, which is nine tenths of each.
// A document only names it, and a reader fetches it once.
type Stem [StemSize]byte

// StemName starts a stem's SHA-256. A false stem of the same name would fail the prekey's signature.
type StemName [8]byte

// StemOf takes a well-formed prekey.
func StemOf(prekey []byte) *Stem {
	return (*Stem)(slices.Concat(prekey[:expiryAt], prekey[expiryAt+expirySize:restAt]))
}

// Name returns what documents call the stem.
func (s *Stem) Name() StemName {
	digest := sha256.Sum256(s[:])
	return StemName(digest[:])
}

// shorten returns a prekey with a name in place of its stem.
func shorten(prekey []byte) string {
	name := StemOf(prekey).Name()
	return string(slices.Concat(name[:], prekey[expiryAt:expiryAt+expirySize], prekey[restAt:]))
}

// Complete returns the prekey of which ShortPrekeys yielded this remainder.
func (s *Stem) Complete(remainder string) []byte {
	return slices.Concat(s[:expiryAt], []byte(remainder[:expirySize]), s[expiryAt:], []byte(remainder[expirySize:]))
}

// ShortPrekeys yields the name of each one's stem, and the remainder.
func (d *Document) ShortPrekeys() iter.Seq2[StemName, string] {
	const nameSize, keyAndSignature = len(StemName{}), 32 + 64
	return func(yield func(StemName, string) bool) {
		for tag, value := range d.Additions.All() {
			if tag == tagShortPrekey && len(value) >= nameSize+expirySize+keyAndSignature && !yield(StemName([]byte(value[:nameSize])), value[nameSize:]) {
				return
			}
		}
	}
}
