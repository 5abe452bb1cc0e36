package consensus

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"time"

	"lanternpost/internal/base/keys"
)

const (
	formatVersion    = 1
	signaturePurpose = "lanternpost consensus 1"
	headerSize       = 1 + 8 + 8 + 4 + 2*sha256.Size
	signatureSize    = 1 + ed25519.SignatureSize

	// MaxSignedHeaderSize bounds an encoded SignedHeader.
	MaxSignedHeaderSize = headerSize + (2*MaxAuthorities/3+1)*signatureSize
)

// ErrUnsigned means that a quorum of the authorities did not sign a header.
var ErrUnsigned = errors.New("consensus is not signed by a quorum of the authorities")

// Hash is a SHA-256 digest. Its text form is hexadecimal.
type Hash [sha256.Size]byte

func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// Quorum returns how many of n authorities must sign: 2f+1 of 3f+1.
func Quorum(n int) int { return 2*n/3 + 1 }

// Faulty returns f, how many of n authorities may lie.
func Faulty(n int) int { return (n - 1) / 3 }

// Header is what authorities sign. It proves an epoch without the document.
type Header struct {
	Epoch  uint64
	Start  time.Time
	Length time.Duration
	Parent Hash
	Body   Hash
}

// Header returns the document's header.
func (d *Document) Header() Header {
	d.headerOnce.Do(func() {
		d.header = Header{d.Epoch, d.Start, d.Length, d.Parent, d.bodyHash()}
	})
	return d.header
}

// Hash identifies the document. It equals its header's hash.
func (d *Document) Hash() Hash { return d.Header().Hash() }

// Hash identifies the header and, through it, the document.
func (h Header) Hash() Hash { return sha256.Sum256(h.encode()) }

// Sign returns one authority's signature.
func (h Header) Sign(authority *keys.Identity) []byte {
	return authority.Sign(signaturePurpose, h.encode())
}

// SignedBy reports whether signature is that authority's, over this header.
func (h Header) SignedBy(authority keys.ID, signature []byte) bool {
	return authority.Verify(signaturePurpose, h.encode(), signature)
}

func (h Header) encode() []byte {
	return append(appendPreamble(make([]byte, 0, headerSize), h.Epoch, h.Start, h.Length, h.Parent), h.Body[:]...)
}

func appendPreamble(b []byte, epoch uint64, start time.Time, length time.Duration, parent Hash) []byte {
	b = append(b, formatVersion)
	b = binary.BigEndian.AppendUint64(b, epoch)
	b = binary.BigEndian.AppendUint64(b, uint64(start.UnixMilli()))
	b = binary.BigEndian.AppendUint32(b, uint32(length.Milliseconds()))
	return append(b, parent[:]...)
}

// SignedHeader is a header with the signatures of a quorum or more.
type SignedHeader struct {
	Header
	signatures []byte // each the first byte of its signer's ID, then the signature
}

// Assemble gathers as many valid signatures as fit, or returns ErrUnsigned.
func Assemble(h Header, authorities []Authority, signatures map[keys.ID][]byte) (SignedHeader, error) {
	signed := SignedHeader{Header: h}
	for _, id := range distinctIDs(authorities) {
		if headerSize+len(signed.signatures) < MaxSignedHeaderSize && h.SignedBy(id, signatures[id]) {
			signed.signatures = append(append(signed.signatures, id[0]), signatures[id]...)
		}
	}
	if len(signed.signatures) < Quorum(len(authorities))*signatureSize {
		return SignedHeader{}, ErrUnsigned
	}
	return signed, nil
}

// Verify checks that a quorum of the authorities signed the header. It ignores
// other signatures, so that a list with one replaced authority still works.
// A document is genuine if its Hash equals a verified header's.
func (s SignedHeader) Verify(authorities []Authority) error {
	missing := Quorum(len(authorities))
	for _, id := range distinctIDs(authorities) {
		for item := range slices.Chunk(s.signatures, signatureSize) {
			if item[0] == id[0] && s.SignedBy(id, item[1:]) {
				missing--
				break
			}
		}
		if missing == 0 {
			return nil
		}
	}
	return ErrUnsigned
}

func distinctIDs(authorities []Authority) []keys.ID {
	ids := make([]keys.ID, len(authorities))
	for i, a := range authorities {
		ids[i] = a.ID
	}
	slices.SortFunc(ids, func(a, b keys.ID) int { return bytes.Compare(a[:], b[:]) })
	return slices.Compact(ids)
}

// Encode returns at most MaxSignedHeaderSize bytes.
func (s SignedHeader) Encode() []byte { return append(s.encode(), s.signatures...) }

// DecodeSignedHeader parses a signed header. It does not verify it.
func DecodeSignedHeader(data []byte) (SignedHeader, error) {
	r := reader{rest: data}
	s := SignedHeader{Header: r.preamble(formatVersion)}
	s.Body = Hash(r.take(sha256.Size))
	if r.err == nil && (len(data) > MaxSignedHeaderSize || len(r.rest)%signatureSize != 0) {
		r.fail("wrong length")
	}
	if r.err != nil {
		return SignedHeader{}, fmt.Errorf("signed header: %w", r.err)
	}
	s.signatures = bytes.Clone(r.rest)
	return s, nil
}
