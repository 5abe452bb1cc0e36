package message

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"sync"
)

// Protocol values, which both ends must agree on.
const (
	Version = 3

	// MaxSize is the most bytes in one message or reply.
	MaxSize = 4 << 20
	// MaxNameSize is the most bytes in an attachment's name.
	MaxNameSize = 255
	// ChunkSize is the size of every chunk of an attachment but the last.
	ChunkSize = 64 << 10
	// ArrivalStep is the least that one KindArriving stands for.
	ArrivalStep = 16 << 10

	// A side sends a further message or reply only while those that are not yet
	// acknowledged are below both limits.
	WindowCount = 1024
	WindowBytes = 4 << 20
)

// WindowOpen reports whether another message may follow those unacknowledged.
func WindowOpen(count, bytes int) bool { return count < WindowCount && bytes < WindowBytes }

// Kind is the first byte of a frame.
type Kind uint8

// Frames from the source, and then those from the inbox.
const (
	KindHello Kind = iota + 1
	KindMessage
	KindProgress

	KindWelcome
	KindReceipt
	KindReply
	KindWithdrawn
	KindRefusal
	KindFile

	// KindPing asks the inbox for a sign of life, which KindPong is.
	KindPing
	KindPong

	// KindDigest comes from the inbox, just before a KindFile.
	KindDigest
	// KindArriving tells a source that the inbox has read another ArrivalStep, or more, of a message that is taking long.
	KindArriving

	// KindMark is a Replacement, which the inbox sends before whatever depends on it.
	KindMark
	// KindKey comes from the source, and gives its next message or piece a name.
	KindKey
	// KindTally is the Tally of the marks that follow it.
	KindTally
	// KindDamaged says that the inbox cannot read the next reply, for which the later ones wait.
	KindDamaged
	// KindSaved has an Entry for each message of the next receipt, but for one that the receipt holds. There may be several.
	KindSaved
)

// The frames of a transfer, beside the replies that hold a download's chunks.
const (
	KindPiece Kind = iota + 20
	KindFetch
	KindAnswer
)

// A source sends KindList, which any number of KindEntries answer, and then KindListed with a Scope.
const (
	KindList Kind = iota + 23
	KindEntries
	KindListed
)

// KindMasthead is a part of what a MastheadWatch has asked for.
const KindMasthead = KindListed + 1

// Known reports whether this version has the kind. A reader skips any other frame.
func (k Kind) Known() bool {
	return k >= KindHello && k <= KindSaved || k >= KindPiece && k <= KindMasthead || k == KindProbe
}

const (
	// HeaderSize is that of a frame's kind and length.
	HeaderSize = 4
	// HashSize is that of the hash that precedes a message's text.
	HashSize     = len(Hash{})
	positionSize = 8 + HashSize
	maxOtherSize = 4 << 10  // of a frame that is neither a message nor a reply
	recordSize   = 16 << 10 // the most that one TLS record holds
)

func (k Kind) maxSize() int {
	switch k {
	case KindMessage:
		return HashSize + MaxSize
	case KindReply:
		return positionSize + MaxSize
	case KindPiece:
		return binary.Size(Piece{}) + ChunkSize
	default:
		return maxOtherSize
	}
}

// ReadHeader reads the start of a frame, and returns the size of its body.
func ReadHeader(r io.Reader) (Kind, int, error) {
	var header [HeaderSize]byte
	if _, err := io.ReadFull(r, header[:]); err != nil {
		return 0, 0, err
	}
	kind, size := Kind(header[0]), int(binary.BigEndian.Uint32(header[:])&0xffffff)
	if size > kind.maxSize() {
		return 0, 0, ErrTooLarge
	}
	return kind, size, nil
}

// ReadFrame reads one frame. The body's memory grows with what has really
// arrived. Before each piece is allocated and read, piece is told its size, and
// may refuse it.
func ReadFrame(r io.Reader, piece func(size int) error) (Kind, []byte, error) {
	kind, size, err := ReadHeader(r)
	if err != nil {
		return 0, nil, err
	}
	body := []byte{}
	for len(body) < size {
		start, step := len(body), min(size-len(body), ChunkSize)
		if err := piece(step); err != nil {
			return 0, nil, err
		}
		if start+step > cap(body) {
			body = slices.Grow(body, min(size-start, max(step, start)))
		}
		body = body[:start+step]
		if _, err := io.ReadFull(r, body[start:]); err != nil {
			return 0, nil, err
		}
	}
	return kind, body, nil
}

// Frame is a frame to write. Its body is Fields, a struct of fixed size or nil,
// and then Payload.
type Frame struct {
	Kind    Kind
	Fields  any
	Payload []byte
	Follows int // bytes of the body that the caller writes itself, after Payload
}

var writers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, recordSize) }}

// WriteFrames writes frames in as few TLS records as they fit, but small ones apart from a large one or the steps that follow.
func WriteFrames(w io.Writer, frames ...Frame) error {
	buffer := writers.Get().(*bufio.Writer)
	defer writers.Put(buffer)
	defer buffer.Reset(nil)
	buffer.Reset(w)
	small := true
	for _, frame := range frames {
		if small && (len(frame.Payload) > buffer.Size() || frame.Kind == KindPiece || frame.Kind == KindFetch) { // bulk, which waits for a circuit's build
			small, _ = false, buffer.Flush()
		}
		head := append(buffer.AvailableBuffer(), make([]byte, HeaderSize)...)
		if frame.Fields != nil {
			head = Encode(head, frame.Fields)
		}
		binary.BigEndian.PutUint32(head, uint32(frame.Kind)<<24|uint32(len(head)-HeaderSize+len(frame.Payload)+frame.Follows))
		// Flush reports the first error of these two.
		_, _ = buffer.Write(head)
		_, _ = buffer.Write(frame.Payload)
	}
	return buffer.Flush()
}

// Encode appends fields, a value of fixed size, in network byte order.
func Encode(to []byte, fields any) []byte {
	to, err := binary.Append(to, binary.BigEndian, fields)
	if err != nil {
		panic("message: " + err.Error()) // only a type of no fixed size
	}
	return to
}

// Decode reads what Encode wrote from the front of body, and returns the rest.
func Decode[Fields any](body []byte) (fields Fields, payload []byte, err error) {
	size, err := binary.Decode(body, binary.BigEndian, &fields)
	if err != nil {
		return fields, nil, fmt.Errorf("%w: %T is cut short", ErrProtocol, fields)
	}
	return fields, body[size:], nil
}
