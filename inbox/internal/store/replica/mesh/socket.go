package mesh

import (
	"bufio"
	"io"
	"net"
	"sync"
	"time"
)

// socket lies beneath TLS, and lets a link's records share system calls. Each 16 KiB would otherwise cost a write and a read.
type socket struct {
	net.Conn
	in io.Reader

	mu     sync.Mutex // since TLS may write as it reads
	corked bool
	out    []byte
}

func newSocket(raw net.Conn) *socket { return &socket{Conn: raw, in: raw} }

// beginLink ends the handshake, before which a stranger could make it hold buffers.
func (s *socket) beginLink() {
	_ = s.SetDeadline(time.Time{})
	keepUnsentShort(s.Conn)
	s.in = bufio.NewReaderSize(impatient{s.Conn}, bufferBytes)
}

func (s *socket) Read(p []byte) (int, error) { return s.in.Read(p) }

func (s *socket) Write(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.corked {
		return s.Conn.Write(p)
	}
	s.out = append(s.out, p...)
	return len(p), nil
}

func (s *socket) cork() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.corked = true
}

// uncork sends all that was written since cork.
func (s *socket) uncork() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, err := s.Conn.Write(s.out)
	s.corked, s.out = false, s.out[:0]
	return err
}

// impatient fails a read once the far end has been quiet for too long.
type impatient struct{ net.Conn }

func (c impatient) Read(p []byte) (int, error) {
	_ = c.SetReadDeadline(time.Now().Add(maxQuiet))
	return c.Conn.Read(p)
}
