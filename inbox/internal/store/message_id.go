package store

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"

	"lanternpost/internal/message"
)

// MessageID names a message or an attachment, where a Place names one saving of it. If a restore
// loses it and its source's retry saves it again, it has the same ID. Its text form is hexadecimal.
type MessageID [16]byte

// newMessageID depends on nothing of the store's, since that may have started again from empty. The
// position is the message's own, or that of an attachment's last chunk.
func newMessageID(stream message.StreamID, attachment message.AttachmentID, last message.Position) MessageID {
	sum := sha256.Sum256(in(tableLog).id(stream).id(attachment).number(last.Number).id(last.Hash))
	return MessageID(sum[:])
}

// idIn returns a message's ID. One with a name keeps it under any number.
func (i Incoming) idIn(stream message.StreamID) MessageID {
	if i.Name != [16]byte{} {
		return newMessageID(stream, i.Name, message.Position{}) // no attachment ends at zero
	}
	return newMessageID(stream, message.AttachmentID{}, i.Position)
}

// id returns an entry's ID. One that was saved without any goes by its place.
func (r entryRecord) id(place Place) MessageID {
	if r.ID != (MessageID{}) {
		return r.ID
	}
	return IDByPlace(r.Stream, place)
}

// IDByPlace returns the ID of a message that an earlier release saved.
func IDByPlace(stream message.StreamID, place Place) MessageID {
	return newMessageID(stream, message.AttachmentID{}, message.Position{Number: uint64(place)})
}

func (id MessageID) String() string { return hex.EncodeToString(id[:]) }

// MarshalText implements encoding.TextMarshaler.
func (id MessageID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// AppendText implements encoding.TextAppender.
func (id MessageID) AppendText(text []byte) ([]byte, error) {
	return hex.AppendEncode(text, id[:]), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *MessageID) UnmarshalText(text []byte) error {
	if (*message.StreamID)(id).UnmarshalText(text) != nil {
		return fmt.Errorf("%q is not a message's id: want 32 hexadecimal digits", text)
	}
	return nil
}
