package message

import (
	"context"
	"net"
	"strings"
)

// dial opens a circuit to the inbox. Until an inbox that is moving has answered at its
// new place, every other try goes to the former one.
func (s *Stream) dial(ctx context.Context) (net.Conn, error) {
	s.mu.Lock()
	hostPort := s.state.Inbox.HostPort
	if s.tryFormer && s.state.Former != "" {
		hostPort = s.state.Former
	}
	s.dialed, s.tryFormer = hostPort, !s.tryFormer
	s.mu.Unlock()
	return s.dialAt(ctx, hostPort)
}

// follow is called with the lock held, at a connection's first welcome. It takes the
// inbox's key and place from there. An earlier key is no longer accepted after that.
func (s *Stream) follow(secure secureConn, moveTo string) {
	if secure != nil {
		s.state.Inbox.Key = KeyOf(secure.ConnectionState().PeerCertificates[0])
	}
	s.state.Inbox.HostPort, s.state.Former, s.tryFormer = s.dialed, "", false
	if moveTo := strings.ToLower(moveTo); moveTo != s.dialed && CheckHostPort(moveTo) == nil {
		s.state.Inbox.HostPort, s.state.Former = moveTo, s.dialed
	}
}
