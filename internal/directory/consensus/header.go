package consensus

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"time"

	"lanternpost/internal/base/keys"
)

const (
	// frameVersion is that of headers and differences, which never change: additions go into documents.
	frameVersion = 1
	// documentVersion is the one that is written. Documents of versions 1 and 2 may still be in force, or stored.
	documentVersion = 3

	signaturePurpose = "lanternpost consensus 1"
	headerSize       = 1 + 8 + 8 + 4 + 2*sha256.Size

	// MaxSignedHeaderSize bounds an encoded SignedHeader.
	MaxSignedHeaderSize = headerSize + maxSignatures*signatureSize
)

// ErrUnsigned means that a quorum of the authorities did not sign a header.
var ErrUnsigned = errors.New("consensus is not signed by a quorum of the authorities")

// Hash is a SHA-256 digest. Its text form is hexadecimal.
type Hash [sha256.Size]byte

func (h Hash) String() string { return hex.EncodeToString(h[:]) }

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

func (h Header) statement() statement { return statement{signaturePurpose, h.encode()} }

// Sign returns one authority's signature.
func (h Header) Sign(authority *keys.Identity) []byte { return h.statement().sign(authority) }

// SignedBy reports whether signature is that authority's, over this header.
func (h Header) SignedBy(authority keys.ID, signature []byte) bool {
	return h.statement().signedBy(authority, signature)
}

func (h Header) encode() []byte {
	return append(appendPreamble(make([]byte, 0, headerSize), frameVersion, h.Epoch, h.Start, h.Length, h.Parent), h.Body[:]...)
}

func appendPreamble(b []byte, version byte, epoch uint64, start time.Time, length time.Duration, parent Hash) []byte {
	b = append(b, version)
	b = binary.BigEndian.AppendUint64(b, epoch)
	b = binary.BigEndian.AppendUint64(b, uint64(start.UnixMilli()))
	b = binary.BigEndian.AppendUint32(b, uint32(length.Milliseconds()))
	return append(b, parent[:]...)
}

// SignedHeader is a header with the signatures of a quorum or more.
type SignedHeader struct {
	Header
	signatures []byte
}

// Assemble gathers as many valid signatures as fit, or returns ErrUnsigned.
func Assemble(h Header, authorities []Authority, signatures map[keys.ID][]byte) (SignedHeader, error) {
	joined, err := h.statement().gather(authorities, signatures)
	if err != nil {
		return SignedHeader{}, err
	}
	return SignedHeader{h, joined}, nil
}

// Verify checks that a quorum of the authorities signed the header. It ignores
// other signatures, so that a list with one replaced authority still works.
// A document is genuine if its Hash equals a verified header's.
func (s SignedHeader) Verify(authorities []Authority) error {
	return s.statement().verify(authorities, s.signatures)
}

// Signers returns how many of some distinct keys signed the header.
func (s SignedHeader) Signers(ids []keys.ID) int {
	return s.statement().signers(ids, s.signatures, len(ids))
}

// Encode returns at most MaxSignedHeaderSize bytes.
func (s SignedHeader) Encode() []byte { return append(s.encode(), s.signatures...) }

// DecodeSignedHeader parses a signed header. It does not verify it.
func DecodeSignedHeader(data []byte) (SignedHeader, error) {
	r := reader{rest: data}
	r.version(frameVersion)
	s := SignedHeader{Header: r.preamble()}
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
