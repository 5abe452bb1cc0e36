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

	"lanternpost/internal/base/accept"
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

	seats            accept.Seats
	refused, in, out atomic.Uint64

	mu       sync.Mutex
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
	return Stats{Open: s.seats.Taken(), Refused: s.refused.Load(), DatagramsIn: s.in.Load(), DatagramsOut: s.out.Load()}
}

// Serve bridges tunnels until ctx ends, and then closes them and the listener.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	config, err := throwawayTLS()
	if err != nil {
		return errors.Join(err, listener.Close())
	}
	s.seats.Max, s.seats.OnFull = s.Max, func() { s.refused.Add(1) }
	return s.seats.Serve(ctx, listener, func(conn net.Conn) {
		source := accept.Source(conn)
		if !s.admit(source) {
			s.refused.Add(1)
			return
		}
		defer s.release(source)
		s.bridge(conn, accept.TLS(conn, config))
	})
}

func (s *Server) admit(source netip.Prefix) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.bySource[source] >= maxPerSource {
		return false
	}
	if s.bySource == nil {
		s.bySource = map[netip.Prefix]int{}
	}
	s.bySource[source]++
	return true
}

func (s *Server) release(source netip.Prefix) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.bySource[source]--; s.bySource[source] == 0 {
		delete(s.bySource, source)
	}
}

// bridge keeps a tunnel only while the relay answers it, so bytes that are not
// a link hold a place for handshakeTimeout at most.
func (s *Server) bridge(raw, conn net.Conn) {
	firstAnswer, frames := time.Now().Add(handshakeTimeout), newFrameReader(conn)
	_ = raw.SetDeadline(firstAnswer)
	if _, err := frames.Peek(1); err != nil {
		return
	}
	_ = raw.SetDeadline(time.Time{})
	relay, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(s.Relay))
	if err != nil {
		return
	}
	var inbound sync.WaitGroup
	inbound.Go(func() {
		defer relay.Close()
		for {
			datagram, err := readFrame(frames)
			if err != nil {
				return
			}
			s.in.Add(1)
			_, _ = relay.Write(datagram) // the link repairs a loss
		}
	})
	defer inbound.Wait()
	defer raw.Close()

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
