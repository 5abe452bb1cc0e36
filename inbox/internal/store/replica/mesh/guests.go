package mesh

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"net"
	"sync"
	"syscall"
	"time"

	"lanternpost/internal/base/keys"
)

// MaxGuests is how many connections a user of [Mesh.Guests] may keep open without taking a machine's seat.
const MaxGuests = MaxMachines

// guestTerms are in the hello of a caller that holds the machines' key, and is none of them.
var guestTerms = [32]byte{'g', 'u', 'e', 's', 't'}

// Visit makes a connection to a machine a guest's. Each end shows that it holds the machines' key.
func Visit(ctx context.Context, raw net.Conn, key *keys.Identity) (net.Conn, error) {
	config, err := tlsConfig(key)
	if err != nil {
		return nil, err
	}
	conn := tls.Client(raw, config)
	if err := conn.HandshakeContext(ctx); err != nil {
		return nil, err
	}
	return conn, binary.Write(conn, binary.BigEndian, hello{Terms: guestTerms})
}

// Guests returns the connections that were made by [Visit]. Those that nobody accepts are closed.
func (m *Mesh) Guests() net.Listener { return m.guests }

type guests struct {
	arrivals chan net.Conn
	open     context.Context
	shut     context.CancelFunc
}

func newGuests() *guests {
	g := &guests{arrivals: make(chan net.Conn)}
	g.open, g.shut = context.WithCancel(context.Background())
	return g
}

func (g *guests) Addr() net.Addr { return new(net.TCPAddr) }

func (g *guests) Close() error {
	g.shut()
	return nil
}

func (g *guests) Accept() (net.Conn, error) {
	select {
	case conn := <-g.arrivals:
		return conn, nil
	case <-g.open.Done():
		return nil, net.ErrClosed
	}
}

// host returns once the connection is done with.
func (g *guests) host(raw, secured net.Conn) {
	_ = raw.SetDeadline(time.Time{})
	left := make(chan struct{})
	select {
	case g.arrivals <- &guest{secured, raw, sync.OnceFunc(func() { close(left) })}:
		<-left
	case <-time.After(openTimeout):
	}
}

type guest struct {
	net.Conn
	raw   net.Conn
	leave func()
}

// Close does not wait to say goodbye in TLS, since the caller may have stopped reading.
func (g *guest) Close() error {
	defer g.leave()
	return g.raw.Close()
}

// SyscallConn lets a server see whether the caller has hung up.
func (g *guest) SyscallConn() (syscall.RawConn, error) {
	if socket, ok := g.raw.(syscall.Conn); ok {
		return socket.SyscallConn()
	}
	return nil, errors.ErrUnsupported
}
