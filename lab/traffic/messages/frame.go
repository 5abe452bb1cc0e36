package messages

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"lanternpost/lab/history"
	"lanternpost/lab/journal"
)

// Frame starts each message, file and reply. The rest of the body follows from it, so the
// other end can check every byte.
type Frame struct {
	journal.Tag
	ReplyBytes uint32 // in a reply, isReply
	// ReplyAt counts from time zero. In a message it is the earliest time for its reply, and in a reply when it was posted.
	ReplyAt time.Duration
}

const isReply = 1<<32 - 1

// content returns the start of a body, and the key stream that makes the size bytes after it.
func (f Frame) content(size int) (start []byte, rest cipher.Stream) {
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], uint64(f.Stream))
	for i, word := range []uint32{f.Number, f.Reply, f.ReplyBytes, uint32(f.ReplyAt.Milliseconds()), uint32(size)} {
		binary.BigEndian.PutUint32(seed[8+4*i:], word)
	}
	key, _ := aes.NewCipher(seed[:]) // fails only for a key of another size
	return seed[:FrameBytes], cipher.NewCTR(key, zeros[:aes.BlockSize])
}

// Body returns the frame, and size bytes that follow from it.
func (f Frame) Body(size int) []byte { return f.bodyIn(nil, size) }

// bodyIn uses room if that is large enough.
func (f Frame) bodyIn(room []byte, size int) []byte {
	start, rest := f.content(size)
	body := slices.Grow(room[:0], FrameBytes+size)[:FrameBytes+size]
	for chunk := range slices.Chunk(body[copy(body, start):], len(zeros)) {
		rest.XORKeyStream(chunk, zeros[:len(chunk)])
	}
	return body
}

// Answer returns the reply that a message asks for, to be posted at a time from zero.
func (f Frame) Answer(at time.Duration) []byte {
	return Frame{f.Tag, isReply, max(at, 0)}.Body(int(f.ReplyBytes))
}

var (
	zeros   [4 << 10]byte
	scratch = sync.Pool{New: func() any { return new([len(zeros)]byte) }}
)

// ParseFrame returns a body's frame, and whether all the rest is what follows from it.
func ParseFrame(body []byte) (f Frame, intact bool) {
	if len(body) < FrameBytes {
		return Frame{}, false
	}
	word := func(i int) uint32 { return binary.BigEndian.Uint32(body[8+4*i:]) }
	f.Tag = journal.Tag{Stream: history.StreamID(binary.BigEndian.Uint64(body)), Number: word(0), Reply: word(1)}
	f.ReplyBytes, f.ReplyAt = word(2), time.Duration(word(3))*time.Millisecond
	start, rest := f.content(len(body) - FrameBytes)
	want := scratch.Get().(*[len(zeros)]byte)
	defer scratch.Put(want)
	for chunk := range slices.Chunk(body[FrameBytes:], len(want)) {
		if rest.XORKeyStream(want[:], zeros[:len(chunk)]); !bytes.Equal(chunk, want[:len(chunk)]) {
			return f, false
		}
	}
	return f, bytes.HasPrefix(body, start)
}
