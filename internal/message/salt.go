package message

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
)

// Salt makes a message differ from an equal one in the same place, so that the inbox never takes it for a
// repeat of that. A retry must have the first try's salt. The zero Salt is that of every other message.
type Salt [len(AttachmentID{})]byte

// Chain returns the chain of a stream whose messages have this salt.
func (salt Salt) Chain(secret Secret) *Chain { return NewChain(secret, AttachmentID(salt)) }

// SetSalt applies to the messages that are sent without a key from now on.
func (s *Stream) SetSalt(salt Salt) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.chain = salt.Chain(s.state.Secret)
}

// NameOf returns the name of a message that is sent under a key, which is also its Salt.
func (s Secret) NameOf(key string, body []byte) Salt {
	mac := hmac.New(sha256.New, s[:])
	mac.Write([]byte("lanternpost message name 3")) // shorter than any input of a Chain
	mac = hmac.New(sha256.New, mac.Sum(nil))
	mac.Write(append(binary.BigEndian.AppendUint64(nil, uint64(len(key))), key...))
	mac.Write(body)
	return Salt(mac.Sum(nil))
}

// SendKeyed is Send for a message whose ID at the service follows from its key and body, whatever its number. An empty key is none.
func (s *Stream) SendKeyed(ctx context.Context, key string, body []byte) (*Delivery, error) {
	if len(body) > MaxSize {
		return nil, refused(ErrTooLarge)
	}
	var name Salt
	if body = bytes.Clone(body); key != "" {
		name = s.State().Secret.NameOf(key, body)
	}
	delivery, err := s.send(ctx, name, body)
	return delivery, s.Tell(err)
}
