package message

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"io"
	"net"
	"runtime"
	"time"

	"lanternpost/internal/base/accept"
	"lanternpost/internal/base/keys"
)

// Server is the inbox's side of the encryption.
type Server struct {
	// Alone says that no other process serves the inbox, and so none holds a prekey of it.
	Alone bool
	Process

	plain     *tls.Config
	early     *tls.Config // says that early data is taken
	prekeys   prekeyRing
	turnstile chan struct{}
}

// NewServer takes what ServerTLS does, and the clock by which to date prekeys.
func NewServer(identity *keys.Identity, now func() time.Time, succession ...[]byte) (*Server, error) {
	plain, err := ServerTLS(identity, succession...)
	if err != nil {
		return nil, err
	}
	s := &Server{plain: plain, prekeys: prekeyRing{identity: identity, succession: succession, now: now}, turnstile: make(chan struct{}, runtime.NumCPU())}
	s.early = s.announcing(earlyProtocol)
	return s, nil
}

// Close erases the prekeys.
func (s *Server) Close() { s.prekeys.erase(func(*heldPrekey) bool { return true }) }

// Prekey returns the one that is on offer, encoded.
func (s *Server) Prekey() ([]byte, error) { return s.prekeys.offer(s.Process, false) }

// Accept secures a connection. The first Read must return before any Write, and Close
// must follow that of raw. After a request for the prekey, it returns io.EOF.
func (s *Server) Accept(raw net.Conn) (net.Conn, error) {
	first := make([]byte, 1)
	if _, err := io.ReadFull(raw, first); err != nil {
		return nil, err
	}
	s.awaitTurn()
	switch first[0] {
	case opensLastingRequest:
		if _, err := io.ReadFull(raw, make([]byte, len(lastingRequest)-1)); err != nil {
			return nil, err
		}
		fallthrough
	case opensPrekeyRequest:
		prekey, err := s.prekeys.offer(s.Process, first[0] == opensLastingRequest)
		if err == nil {
			_, err = raw.Write(prekey)
		}
		return nil, cmp.Or(err, io.EOF)
	case opensEarlyData:
		return s.acceptEarly(raw)
	}
	return accept.TLS(readingFrom{raw, io.MultiReader(bytes.NewReader(first), raw)}, s.plain), nil
}

// awaitTurn lets a few handshakes begin each time that all other work has had a turn. When
// thousands come at once, the first are then served while the rest wait, and so are those who
// are connected. Otherwise every one of them would finish last.
func (s *Server) awaitTurn() {
	s.turnstile <- struct{}{}
	runtime.Gosched()
	<-s.turnstile
}

// Queueing reports whether handshakes are waiting for their turn.
func (s *Server) Queueing() bool { return len(s.turnstile) > 0 }

// readingFrom is a connection with another reader.
type readingFrom struct {
	net.Conn
	reader io.Reader
}

func (c readingFrom) Read(p []byte) (int, error) { return c.reader.Read(p) }
