// Package frame puts datagrams on a byte stream, for tunnels and bridges.
//
// A frame is a byte for its kind, a two-byte length and a body. A reader skips frames of kinds
// that it does not know, up to LastKind, so that later versions can add some. Higher bytes are
// refused, which ends a connection that speaks a text protocol.
package frame

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"time"
)

// Kind says what a frame holds.
type Kind byte

// The kinds of frame. A tunnel has only Datagram and Padding.
const (
	// Datagram holds a link's packet.
	Datagram Kind = 1
	// Peer holds an IP address and a port: the entry of the datagrams that follow it in its direction.
	Peer Kind = 2
	// Greeting is the first frame of a bridge and of its client. Its body means nothing yet.
	Greeting Kind = 3
	// Padding tests a tunnel. A client's begins with the length, in two bytes, of the one that it wants back.
	Padding  Kind = 4
	LastKind Kind = 15
)

// The sizes of a header and of the longest body. No body is empty.
const HeaderBytes, MaxBody = 3, 1500

// IdleTimeout ends a connection that delivers nothing. It outlasts the pause between an idle link's packets.
const IdleTimeout = 5 * time.Minute

// writeTimeout ends a connection whose peer has stopped reading.
const writeTimeout = 20 * time.Second

// ErrBad means that the bytes are not frames.
var ErrBad = errors.New("bad frame")

// Append adds a frame.
func Append(frames []byte, kind Kind, body []byte) []byte {
	return append(binary.BigEndian.AppendUint16(append(frames, byte(kind)), uint16(len(body))), body...)
}

// NewReader returns a reader for Read.
func NewReader(r io.Reader) *bufio.Reader { return bufio.NewReaderSize(r, HeaderBytes+MaxBody) }

// Read returns the next frame, whose body is valid until r's next use.
func Read(r *bufio.Reader) (Kind, []byte, error) {
	header, err := r.Peek(HeaderBytes)
	if err != nil {
		return 0, nil, err
	}
	kind, size := Kind(header[0]), int(binary.BigEndian.Uint16(header[1:]))
	if kind < Datagram || kind > LastKind || size == 0 || size > MaxBody {
		return 0, nil, ErrBad
	}
	whole, err := r.Peek(HeaderBytes + size)
	if err != nil {
		return 0, nil, err
	}
	_, err = r.Discard(len(whole))
	return kind, whole[HeaderBytes:], err
}

// Write sends frames, and fails if the peer has stopped reading.
func Write(conn net.Conn, frames []byte) error {
	if err := conn.SetWriteDeadline(time.Now().Add(writeTimeout)); err != nil {
		return err
	}
	_, err := conn.Write(frames)
	return err
}
