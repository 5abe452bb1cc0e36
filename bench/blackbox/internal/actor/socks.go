package actor

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"strconv"
	"sync"
	"syscall"
	"time"

	"lanternpost/lab/journal"
	"lanternpost/lab/scenario"
	"lanternpost/lab/traffic"
)

// terms open a connection. Both ends derive its bytes from them.
type terms struct {
	ID, Up, Down uint64
	Piece        uint64 // bytes in one write
	Gap          time.Duration
}

func (t terms) name() string { return strconv.FormatUint(t.ID, 16) }

// isTLS reports whether what was read as terms began a TLS handshake.
func (t terms) isTLS() bool { return t.ID>>40 == 0x160301 }

// Programs are a proxy's users. Each makes one connection after another.
type Programs struct {
	Proxy       string
	Destination netip.AddrPort
	Chats, Bulk int
	Seed        string
	Until       time.Time
}

// Run dials until p.Until, and returns once every connection has ended.
func (p Programs) Run(ctx context.Context, log journal.Log) {
	ctx, stop := context.WithDeadline(ctx, p.Until)
	defer stop()
	var programs sync.WaitGroup
	for i := range p.Chats + p.Bulk {
		programs.Go(func() {
			rng := rand.New(noise(p.Seed, i))
			for pause(ctx, 300*time.Millisecond) {
				t := terms{ID: rng.Uint64(), Up: logNormal(rng, 1500), Down: logNormal(rng, 1500), Piece: 300, Gap: 300 * time.Millisecond}
				if i < p.Bulk {
					t.Up, t.Down, t.Piece, t.Gap = logNormal(rng, 100_000), logNormal(rng, 400_000), 32<<10, 0
				}
				p.connect(log, fmt.Sprint("user", i), t)
			}
		})
	}
	programs.Wait()
}

func (p Programs) connect(log journal.Log, username string, t terms) {
	conn, err := net.DialTCP("tcp", nil, net.TCPAddrFromAddrPort(netip.MustParseAddrPort(p.Proxy)))
	if err != nil {
		return // The proxy is down.
	}
	defer conn.Close()
	// A program that is killed must reset, or the proxy rightly passes on a clean end.
	_ = conn.SetLinger(0)
	defer func() { _ = conn.SetLinger(-1) }()
	log.Add(journal.Event{Kind: journal.Dialled, Stream: t.name()})
	if cause := p.request(conn, username, t); cause != "" {
		log.Add(journal.Event{Kind: journal.Declined, Stream: t.name(), Text: cause})
		return
	}
	log.Add(journal.Event{Kind: journal.Connected, Stream: t.name()})
	log.Add(t.exchange(conn, journal.UserEnd))
}

// request speaks SOCKS5, with the terms as early data. It returns why it failed, or nothing.
func (p Programs) request(conn net.Conn, username string, t terms) string {
	ctx := context.Background()
	proxy, err := traffic.SOCKS(func(int) (net.Conn, error) { return conn, nil })(ctx, scenario.Stream{User: username}, 0, p.Destination)
	if err == nil {
		err = binary.Write(proxy, binary.BigEndian, t)
	}
	if err == nil {
		err = proxy.Established(ctx)
	}
	if _, broken := errors.AsType[*net.OpError](err); broken || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return "no reply"
	} else if err != nil {
		return err.Error()
	}
	return ""
}

// Destination serves the far end of Programs' connections, until the listener is closed.
func Destination(listener *net.TCPListener, log journal.Log) {
	for {
		conn, err := listener.AcceptTCP()
		if err != nil {
			return
		}
		go func() {
			defer conn.Close()
			var t terms
			if binary.Read(conn, binary.BigEndian, &t) != nil {
				return
			}
			accepted := journal.Event{Kind: journal.Accepted, Stream: t.name(), Peer: conn.RemoteAddr().(*net.TCPAddr).IP.String()}
			if t.isTLS() {
				accepted.Stream = journal.PrekeyRequest
				log.Add(accepted)
				return
			}
			log.Add(accepted)
			log.Add(t.exchange(conn, journal.ServiceEnd))
		}()
	}
}

// exchange writes one direction while it reads and compares the other.
func (t terms) exchange(conn *net.TCPConn, end journal.Kind) journal.Event {
	out, in, outSize, inSize := noise(t.ID, "up"), noise(t.ID, "down"), t.Up, t.Down
	if end == journal.ServiceEnd {
		out, in, outSize, inSize = in, out, inSize, outSize
	}
	written := make(chan error, 1)
	go func() { written <- t.write(conn, out, outSize) }()

	e := journal.Event{Kind: end, Stream: t.name(), Number: inSize, Ending: journal.Clean}
	got, want := make([]byte, 32<<10), make([]byte, 32<<10)
	var err error
	for err == nil {
		var n int
		n, err = conn.Read(got)
		_, _ = in.Read(want[:n]) // never fails
		e.Size += uint64(n)
		if !bytes.Equal(got[:n], want[:n]) {
			e.Ending = journal.Garbled
			return e
		}
	}
	// The kernel reports a reset once. If the writer gets it, the reader sees an ordinary end.
	if writeErr := <-written; errors.Is(writeErr, syscall.ECONNRESET) || writeErr != nil && e.Size == inSize {
		err = writeErr
	}
	if !errors.Is(err, io.EOF) {
		e.Ending, e.Text = journal.Broken, err.Error()
	}
	return e
}

func (t terms) write(conn *net.TCPConn, source io.Reader, size uint64) error {
	for size > 0 {
		piece := min(size, t.Piece)
		if _, err := io.CopyN(struct{ io.Writer }{conn}, source, int64(piece)); err != nil {
			return err
		}
		size -= piece
		time.Sleep(t.Gap)
	}
	return conn.CloseWrite()
}
