// Package wire is what a bridge and its client say to each other: frames that hold datagrams for several entries.
package wire

import (
	"bufio"
	"context"
	"encoding/binary"
	"io"
	"net"
	"net/netip"

	"lanternpost/internal/transport/frame"
)

// mostInWrite datagrams fit one TLS record.
const mostInWrite = 8

// Datagram is a link's packet, and the entry that it goes to or came from.
type Datagram struct {
	Entry netip.AddrPort
	Data  []byte
}

// Greet writes either end's first frame. A bridge's tells its client that it will be served.
func Greet(conn net.Conn) error {
	return frame.Write(conn, frame.Append(nil, frame.Greeting, []byte{0}))
}

// Send writes what comes from queue, until that closes, ctx ends or a write fails.
func Send(ctx context.Context, conn net.Conn, queue <-chan Datagram) {
	var out encoder
	for {
		select {
		case d, open := <-queue:
			if !open {
				return
			}
			out.add(d)
		case <-ctx.Done():
			return
		}
		for range min(len(queue), mostInWrite-1) {
			out.add(<-queue)
		}
		if frame.Write(conn, out.frames) != nil {
			return
		}
		out.frames = out.frames[:0]
	}
}

type encoder struct {
	entry  netip.AddrPort
	frames []byte
}

func (e *encoder) add(d Datagram) {
	if d.Entry != e.entry {
		e.entry = d.Entry
		e.frames = frame.Append(e.frames, frame.Peer, binary.BigEndian.AppendUint16(d.Entry.Addr().AsSlice(), d.Entry.Port()))
	}
	e.frames = frame.Append(e.frames, frame.Datagram, d.Data)
}

// Reader reads what Greet and Send have written.
type Reader struct {
	frames *bufio.Reader
	entry  netip.AddrPort
}

// NewReader buffers one frame.
func NewReader(r io.Reader) *Reader { return &Reader{frames: frame.NewReader(r)} }

// Greeting reads the peer's first frame.
func (r *Reader) Greeting() error {
	kind, _, err := frame.Read(r.frames)
	if err == nil && kind != frame.Greeting {
		return frame.ErrBad
	}
	return err
}

// Next returns a datagram that is valid until the next call.
func (r *Reader) Next() (Datagram, error) {
	for {
		kind, body, err := frame.Read(r.frames)
		switch {
		case err != nil:
			return Datagram{}, err
		case kind == frame.Datagram && !r.entry.IsValid():
			return Datagram{}, frame.ErrBad
		case kind == frame.Datagram:
			return Datagram{r.entry, body}, nil
		case kind == frame.Peer:
			portAt := max(len(body)-2, 0)
			addr, ok := netip.AddrFromSlice(body[:portAt])
			if !ok {
				return Datagram{}, frame.ErrBad
			}
			r.entry = netip.AddrPortFrom(addr, binary.BigEndian.Uint16(body[portAt:]))
		}
	}
}
