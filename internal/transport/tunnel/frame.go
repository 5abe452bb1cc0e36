// Package tunnel carries a client's datagrams to its entry over TLS on TCP, for
// networks that block UDP. The entry listens on the same port number for both.
//
// The datagrams are link packets, already encrypted and authenticated against
// the entry's identity. TLS only gets them past firewalls, so the entry's
// certificate is a throwaway and the client does not check it.
package tunnel

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"time"
)

// A frame is a byte for its kind, a two-byte length and a body. A reader skips frames of kinds
// that it does not know, up to lastKind, so that later versions can add some. Higher bytes are
// refused, which ends a connection that speaks a text protocol.
const (
	kindDatagram, lastKind = 1, 15
	headerBytes            = 3
	maxDatagram            = 1500
)

const (
	handshakeTimeout = 10 * time.Second
	// writeTimeout ends a tunnel whose peer has stopped reading.
	writeTimeout = 20 * time.Second
	// idleTimeout ends a tunnel that delivers nothing. It outlasts the pause
	// between an idle link's packets.
	idleTimeout = 5 * time.Minute
)

var errBadFrame = errors.New("tunnel: bad frame")

func appendFrame(frames, datagram []byte) []byte {
	frames = binary.BigEndian.AppendUint16(append(frames, kindDatagram), uint16(len(datagram)))
	return append(frames, datagram...)
}

func newFrameReader(r io.Reader) *bufio.Reader {
	return bufio.NewReaderSize(r, headerBytes+maxDatagram)
}

// readFrame returns a datagram that is valid until r's next use.
func readFrame(r *bufio.Reader) ([]byte, error) {
	for {
		header, err := r.Peek(headerBytes)
		if err != nil {
			return nil, err
		}
		kind, size := header[0], int(binary.BigEndian.Uint16(header[1:]))
		if kind < kindDatagram || kind > lastKind || size == 0 || size > maxDatagram {
			return nil, errBadFrame
		}
		frame, err := r.Peek(headerBytes + size)
		if err != nil {
			return nil, err
		}
		if _, err = r.Discard(len(frame)); kind == kindDatagram {
			return frame[headerBytes:], err
		}
	}
}

func writeFrames(conn net.Conn, frames []byte) error {
	if err := conn.SetWriteDeadline(time.Now().Add(writeTimeout)); err != nil {
		return err
	}
	_, err := conn.Write(frames)
	return err
}
