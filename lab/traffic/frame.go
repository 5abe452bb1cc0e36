// Package traffic plays a scenario's messages through a network to a sink,
// and checks every byte at both ends.
package traffic

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"math/rand/v2"
	"sync"
)

// A frame is a header and then length bytes of content. A message and its answer
// (the receipt and reply) have the same stream and seq. Messages count from 1.
type header struct{ stream, seq, length uint32 }

const (
	headerSize = 12

	helloSeq    = 0              // an empty message that proves a stream is open
	progressSeq = math.MaxUint32 // from the sink: a long message is still arriving
)

// direction keeps an answer's content different from its message's.
type direction byte

const (
	toSink direction = iota
	fromSink
)

var errCorrupt = errors.New("corrupt frame")

type chunk [32 << 10]byte

var chunks = sync.Pool{New: func() any { return new(chunk) }}

func (h header) put(b []byte) {
	binary.BigEndian.PutUint32(b, h.stream)
	binary.BigEndian.PutUint32(b[4:], h.seq)
	binary.BigEndian.PutUint32(b[8:], h.length)
}

// content returns the incompressible bytes that belong to a frame.
func (h header) content(d direction) *rand.ChaCha8 {
	var seed [32]byte
	h.put(seed[:])
	seed[headerSize] = byte(d)
	return rand.NewChaCha8(seed)
}

// writeFrame writes a frame; a small one goes out in a single write.
func writeFrame(w io.Writer, h header, d direction) error {
	buf := chunks.Get().(*chunk)
	defer chunks.Put(buf)
	h.put(buf[:])
	content := h.content(d)
	for left, used := int(h.length), headerSize; left > 0 || used > 0; used = 0 {
		n := min(left, len(buf)-used)
		_, _ = content.Read(buf[used : used+n])
		if _, err := w.Write(buf[:used+n]); err != nil {
			return err
		}
		left -= n
	}
	return nil
}

func readHeader(r io.Reader) (header, error) {
	var b [headerSize]byte
	_, err := io.ReadFull(r, b[:])
	return header{binary.BigEndian.Uint32(b[:]), binary.BigEndian.Uint32(b[4:]), binary.BigEndian.Uint32(b[8:])}, err
}

// readContent reads and checks a frame's content, calling partial whenever some
// of it has come and more is to come.
func readContent(r io.Reader, h header, d direction, partial func()) error {
	buf := chunks.Get().(*chunk)
	defer chunks.Put(buf)
	got, want := buf[:len(buf)/2], buf[len(buf)/2:]
	content := h.content(d)
	for left := int(h.length); left > 0; {
		n, err := io.ReadAtLeast(r, got[:min(left, len(got))], 1)
		if err != nil {
			return err
		}
		_, _ = content.Read(want[:n])
		if !bytes.Equal(got[:n], want[:n]) {
			return errCorrupt
		}
		left -= n
		if left > 0 {
			partial()
		}
	}
	return nil
}
