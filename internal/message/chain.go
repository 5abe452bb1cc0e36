package message

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"hash"
)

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

// Salt makes a message differ from an equal one in the same place, so that the inbox never takes it for a
// repeat of that. A retry must have the first try's salt. The zero Salt is that of every other message.
type Salt [len(AttachmentID{})]byte

// Chain returns the chain of a stream whose messages have this salt.
func (salt Salt) Chain(secret Secret) *Chain { return NewChain(secret, AttachmentID(salt)) }

// NameOf returns the name of a message that is sent under a key, which is also its Salt.
func (s Secret) NameOf(key string, body []byte) Salt {
	mac := hmac.New(sha256.New, s[:])
	mac.Write([]byte("lanternpost message name 3")) // shorter than any input of a Chain
	mac = hmac.New(sha256.New, mac.Sum(nil))
	mac.Write(append(binary.BigEndian.AppendUint64(nil, uint64(len(key))), key...))
	mac.Write(body)
	return Salt(mac.Sum(nil))
}
