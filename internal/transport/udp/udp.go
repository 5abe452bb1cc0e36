// Package udp moves datagrams in batches.
package udp

import (
	"net/netip"
	"time"
)

// Datagram is one packet and the peer that it came from or goes to.
type Datagram struct {
	Addr netip.AddrPort
	Data []byte
	// Local is the host's own address that a datagram came to, or should leave from. It
	// is zero if that is unknown, or the system's to choose.
	Local netip.Addr
	// Arrived is when a datagram that was read reached the host, or zero if that is
	// unknown. It tells a late reader from a slow link.
	Arrived time.Time
	// Train lets a datagram that is written be handed to the system as one with its neighbours
	// of the same size and address.
	Train bool
	// Fits says that the path needs no fragments. It is a hint that saves system calls.
	Fits bool
	// Interface, unless it is zero, is the index of the only one by which a datagram may leave. Only Linux heeds it.
	Interface uint32
}

// Socket is what links run over: a kernel socket, or something that wraps one.
type Socket interface {
	// Read waits for at least one datagram, and returns how many of batch it
	// filled. It reads into each Data's full capacity and reslices it. If the
	// deadline passes with nothing to read it returns os.ErrDeadlineExceeded, and
	// after Close, net.ErrClosed. One goroutine reads.
	Read(batch []Datagram) (int, error)
	// Write sends the datagrams without waiting for the network, drops any that
	// it cannot send, and keeps no reference to them. Calls may overlap on a kernel socket.
	Write(batch []Datagram)
	// SetReadDeadline also applies to a Read in progress. Any goroutine may call it.
	SetReadDeadline(time.Time) error
	// Polling reports whether the reader is too busy to wait for datagrams, and returns every
	// few milliseconds anyway. It is a hint to leave work to it. Any goroutine may call it.
	Polling() bool
	LocalAddr() netip.AddrPort
	Close() error
}
