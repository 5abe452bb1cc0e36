package tunnel

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"hash/maphash"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"lanternpost/internal/base/accept"
	"lanternpost/internal/transport/frame"
	"lanternpost/internal/transport/link"
	"lanternpost/internal/transport/pace"
	"lanternpost/internal/transport/tcp"
)

// maxPerSource is how many tunnels one IPv4 address or IPv6 /64 may always have. A crowd
// behind a carrier's NAT may have more, while half of the server's places stay free for others.
const maxPerSource = 64

// The relay sees every tunnel come from its own host, so the Hellos of one IPv4 address or IPv6 /48
// are limited here. The budgets are in a fixed table, so that they outlast the tunnels.
const helloRate, helloBurst, helloBudgets = 20, 2 * maxPerSource, 4096

// Server is an entry's end. It gives each tunnel a local UDP socket of its own,
// so the relay sees one more client address and needs no second kind of link.
type Server struct {
	// DialRelay opens a datagram socket to the relay.
	DialRelay func() (net.Conn, error)
	// Max bounds the open tunnels. Each takes two descriptors.
	Max int

	started                   time.Time
	seats                     accept.Seats
	refused, crowded, in, out atomic.Uint64
	served                    atomic.Uint64
	unrelayedIn, unrelayedOut atomic.Uint64

	mu       sync.Mutex
	bySource map[netip.Prefix]int // open tunnels
	seed     maphash.Seed
	padding  pace.Bucket
	hellos   [helloBudgets]pace.Bucket
}

// Stats counts a Server's tunnels.
type Stats struct {
	Open           int    `json:"open"`
	Refused        uint64 `json:"refused"`
	RefusedCrowded uint64 `json:"refused_crowded"` // because their address had too many; not among Refused
	DatagramsIn    uint64 `json:"datagrams_in"`
	DatagramsOut   uint64 `json:"datagrams_out"`
}

// Stats may be called at any time.
func (s *Server) Stats() Stats {
	return Stats{Open: s.seats.Taken(), Refused: s.refused.Load(), RefusedCrowded: s.crowded.Load(), DatagramsIn: s.in.Load(), DatagramsOut: s.out.Load()}
}

// Unrelayed returns the traffic that the relay never sees: every connection, and the bytes of handshakes and of dropped Hellos.
func (s *Server) Unrelayed() (connections, in, out uint64) {
	return s.served.Load() + s.refused.Load(), s.unrelayedIn.Load(), s.unrelayedOut.Load()
}

// Serve bridges tunnels until ctx ends, and then closes them and the listener.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	config, err := throwawayTLS()
	if err != nil {
		return errors.Join(err, listener.Close())
	}
	s.bySource, s.seed = map[netip.Prefix]int{}, maphash.MakeSeed()
	s.started = time.Now().Add(-time.Second) // a Bucket takes zero for never
	s.seats.Max, s.seats.OnFull = s.Max, func() { s.refused.Add(1) }
	return s.seats.Serve(ctx, listener, func(conn net.Conn) {
		s.served.Add(1)
		from := accept.Source(conn)
		if !s.admit(from) {
			s.crowded.Add(1)
			_, _ = conn.Write(crowdedAlert) // it fits any socket's buffer
			return
		}
		defer s.release(from)
		tcp.StopKeepAlives(conn)
		raw := &openingConn{Conn: conn, server: s}
		s.bridge(raw, accept.TLS(raw, config), from)
	})
}

// admit counts a tunnel, unless its source has all that it may.
func (s *Server) admit(from netip.Prefix) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.bySource[from] >= maxPerSource && s.seats.Taken() > s.Max/2 {
		return false
	}
	s.bySource[from]++
	return true
}

func (s *Server) release(from netip.Prefix) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.bySource[from]--
	if s.bySource[from] == 0 {
		delete(s.bySource, from)
	}
}

func (s *Server) allowHello(from netip.Prefix) bool {
	site := netip.PrefixFrom(from.Addr(), min(from.Bits(), 48)).Masked()
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.hellos[maphash.Comparable(s.seed, site.Addr().As16())%helloBudgets].Allow(time.Since(s.started), helloRate, helloBurst, 1)
}

// openingConn counts the bytes that come before a tunnel is open.
type openingConn struct {
	net.Conn
	server *Server
	open   bool
}

func (c *openingConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if !c.open {
		c.server.unrelayedIn.Add(uint64(n))
	}
	return n, err
}

func (c *openingConn) Write(p []byte) (int, error) {
	n, err := c.Conn.Write(p)
	if !c.open {
		c.server.unrelayedOut.Add(uint64(n))
	}
	return n, err
}

// bridge keeps a tunnel only while the relay answers it, so bytes that are not
// a link hold a place for no longer than a client gives its two handshakes.
func (s *Server) bridge(raw *openingConn, conn net.Conn, from netip.Prefix) {
	firstAnswer, frames := time.Now().Add(2*handshakeTimeout), frame.NewReader(conn)
	_ = raw.SetDeadline(firstAnswer)
	if _, err := frames.Peek(1); err != nil {
		return
	}
	raw.open = true
	_ = raw.SetDeadline(time.Time{})
	relay, err := s.DialRelay()
	if err != nil {
		return
	}
	var inbound sync.WaitGroup
	inbound.Go(func() {
		defer relay.Close()
		for {
			datagram, err := readFrame(frames, func(request []byte) { s.answerPadding(conn, request) })
			if err != nil {
				return
			}
			s.in.Add(1)
			if !link.IsHello(datagram) || s.allowHello(from) {
				_, _ = relay.Write(datagram) // the link repairs a loss
			} else {
				s.unrelayedIn.Add(uint64(len(datagram)))
			}
		}
	})
	defer inbound.Wait()
	defer raw.Close()

	datagram, framed := make([]byte, frame.MaxBody), []byte(nil)
	for deadline := firstAnswer; relay.SetReadDeadline(deadline) == nil; deadline = time.Now().Add(idleTimeout) {
		n, err := relay.Read(datagram)
		if err != nil {
			return
		}
		s.out.Add(1)
		framed = appendFrame(framed[:0], datagram[:n])
		if frame.Write(conn, framed) != nil {
			return
		}
	}
}

func throwawayTLS() (*tls.Config, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	template := &x509.Certificate{NotBefore: time.Now(), NotAfter: time.Now().AddDate(1, 0, 0)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, err
	}
	return &tls.Config{
		MinVersion:             tls.VersionTLS13,
		SessionTicketsDisabled: true,
		Certificates:           []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: key}},
	}, nil
}
