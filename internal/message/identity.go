// Package message is the end-to-end layer: the wire format that a source and an
// inbox speak inside TLS, and the source's side of a stream. docs/messages.md
// gives its rules, and FORMAT.md its encoding.
package message

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"hash"
	"io"
	"log/slog"
	"time"

	"lanternpost/internal/base/keys"
)

// Secret is a stream's identity. Whoever holds it can write to the stream and
// read its replies. It never prints.
type Secret [32]byte

// Format implements fmt.Formatter, and hides the secret.
func (Secret) Format(f fmt.State, _ rune) { _, _ = io.WriteString(f, "[secret]") }

// LogValue implements slog.LogValuer, and hides the secret.
func (Secret) LogValue() slog.Value { return slog.StringValue("[secret]") }

// Day counts days since 1970.
type Day uint32

const secondsADay = 24 * 60 * 60

// DayOf returns the day that t falls in.
func DayOf(t time.Time) Day { return Day(t.Unix() / secondsADay) }

// Start returns the day's first instant.
func (d Day) Start() time.Time { return time.Unix(int64(d)*secondsADay, 0).UTC() }

// StreamID is the name by which an inbox knows a stream.
type StreamID [16]byte

// SigningKey returns the key that signs a stream's hellos and its sealed tips.
func (s Secret) SigningKey() *keys.Identity {
	mac := hmac.New(sha256.New, s[:])
	mac.Write([]byte("lanternpost signing key 3")) // shorter than any input of a Chain
	return keys.FromSeed([32]byte(mac.Sum(nil)))
}

// IDOfKey returns the ID of the stream that signs with key.
func IDOfKey(key keys.ID) StreamID {
	digest := sha256.Sum256(append([]byte("lanternpost stream 3"), key[:]...))
	return StreamID(digest[:16])
}

// IDOf derives the name of a stream that version 1 or 2 began. expiry is zero for version 2.
func IDOf(secret Secret, expiry Day) StreamID {
	input := append([]byte("lanternpost stream 1"), secret[:]...)
	digest := sha256.Sum256(binary.BigEndian.AppendUint32(input, uint32(expiry)))
	return StreamID(digest[:16])
}

func (id StreamID) String() string { return hex.EncodeToString(id[:]) }

// MarshalText implements encoding.TextMarshaler.
func (id StreamID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// AppendText implements encoding.TextAppender.
func (id StreamID) AppendText(text []byte) ([]byte, error) { return hex.AppendEncode(text, id[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *StreamID) UnmarshalText(text []byte) error {
	raw, err := hex.AppendDecode(make([]byte, 0, len(id)), text)
	if err != nil || len(raw) != len(id) {
		return fmt.Errorf("%q is not a stream: want 32 hexadecimal digits", text)
	}
	*id = StreamID(raw)
	return nil
}

// AttachmentID names one attachment of a stream. Zero is the stream itself.
type AttachmentID [16]byte

// Hash stands for a message and for all those before it.
type Hash [16]byte

// Position is a point in a sequence. Number 0 is before the first.
type Position struct {
	Number uint64
	Hash   Hash
}

// Chain computes positions. It is keyed with the secret, so the hashes that an inbox
// stores confirm no guess at a deleted text. It is not safe for concurrent use.
type Chain struct {
	mac        hash.Hash
	attachment AttachmentID
	scratch    [sha256.Size]byte
}

// NewChain returns the chain of a stream, or of one of its attachments.
func NewChain(secret Secret, attachment AttachmentID) *Chain {
	return &Chain{mac: hmac.New(sha256.New, secret[:]), attachment: attachment}
}

// Next returns the position of body when it follows last.
func (c *Chain) Next(last Position, body []byte) Position {
	c.mac.Reset()
	c.mac.Write(append(append(c.scratch[:0], c.attachment[:]...), last.Hash[:]...))
	c.mac.Write(body)
	return Position{last.Number + 1, Hash(c.mac.Sum(c.scratch[:0]))}
}
