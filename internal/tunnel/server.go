package tunnel

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"lanternpost/internal/accept"
)

// maxPerSource bounds the tunnels from one IPv4 address or IPv6 /64. It allows
// for an office behind one address.
const maxPerSource = 64

// Server is an entry's end. It gives each tunnel a local UDP socket of its own,
// so the relay sees one more client address and needs no second kind of link.
type Server struct {
	// Relay is the relay's UDP address on this machine.
	Relay netip.AddrPort
	// Max bounds the open tunnels. Each takes two descriptors.
	Max int

	refused, in, out atomic.Uint64

	mu       sync.Mutex
	open     int
	bySource map[netip.Prefix]int
}

// Stats counts a Server's tunnels.
type Stats struct {
	Open         int    `json:"open"`
	Refused      uint64 `json:"refused"`
	DatagramsIn  uint64 `json:"datagrams_in"`
	DatagramsOut uint64 `json:"datagrams_out"`
}

// Stats may be called at any time.
func (s *Server) Stats() Stats {
	s.mu.Lock()
	defer s.mu.Unlock()
	return Stats{Open: s.open, Refused: s.refused.Load(), DatagramsIn: s.in.Load(), DatagramsOut: s.out.Load()}
}

// Serve bridges tunnels until ctx ends, and then closes them and the listener.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	config, err := throwawayTLS()
	if err != nil {
		return errors.Join(err, listener.Close())
	}
	return accept.Serve(ctx, listener, func(conn net.Conn) {
		source := sourceOf(conn)
		if !s.admit(source) {
			s.refused.Add(1)
			return
		}
		defer s.release(source)
		s.bridge(tls.Server(conn, config))
	})
}

func sourceOf(conn net.Conn) netip.Prefix {
	addr := conn.RemoteAddr().(*net.TCPAddr).AddrPort().Addr().Unmap()
	source, _ := addr.Prefix(min(addr.BitLen(), 64))
	return source
}

func (s *Server) admit(source netip.Prefix) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.open >= s.Max || s.bySource[source] >= maxPerSource {
		return false
	}
	if s.bySource == nil {
		s.bySource = map[netip.Prefix]int{}
	}
	s.open++
	s.bySource[source]++
	return true
}

func (s *Server) release(source netip.Prefix) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.open--
	if s.bySource[source]--; s.bySource[source] == 0 {
		delete(s.bySource, source)
	}
}

// bridge keeps a tunnel only while the relay answers it, so bytes that are not
// a link hold a place for handshakeTimeout at most.
func (s *Server) bridge(conn *tls.Conn) {
	firstAnswer := time.Now().Add(handshakeTimeout)
	if conn.SetDeadline(firstAnswer) != nil || conn.Handshake() != nil || conn.SetDeadline(time.Time{}) != nil {
		return
	}
	relay, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(s.Relay))
	if err != nil {
		return
	}
	var inbound sync.WaitGroup
	inbound.Go(func() {
		defer relay.Close()
		for frames := newFrameReader(conn); ; {
			datagram, err := readFrame(frames)
			if err != nil {
				return
			}
			s.in.Add(1)
			_, _ = relay.Write(datagram) // the link repairs a loss
		}
	})
	defer inbound.Wait()
	defer conn.NetConn().Close()

	datagram, frame := make([]byte, maxDatagram), []byte(nil)
	for deadline := firstAnswer; relay.SetReadDeadline(deadline) == nil; deadline = time.Now().Add(idleTimeout) {
		n, err := relay.Read(datagram)
		if err != nil {
			return
		}
		s.out.Add(1)
		if frame = appendFrame(frame[:0], datagram[:n]); writeFrames(conn, frame) != nil {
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
