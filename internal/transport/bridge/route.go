package bridge

import (
	"errors"
	"fmt"
	"net/netip"
	"time"

	"lanternpost/internal/transport/tunnel"
)

// A bridge is doubted once no link has been answered through it for its patience. That outlasts the
// second in which a client whose entry has died tries another, and grows while all bridges seem to fail.
const firstPatience, longestPatience = 2 * time.Second, 16 * time.Second

var errNothingPasses = errors.New("no entry answers through it")

// Report takes what a link has seen, and returns a number that changes with the connection. A bridge is
// judged only by this, since it cannot forge an entry's answer. One that is doubted stays until another greets.
func (s *Socket) Report(_ netip.AddrPort, report tunnel.Report) (route int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.leaveIfChoked(s.conn, report)
	s.leaveIfSlow(s.conn, report)
	switch c := s.conn; {
	case c == nil || c.choked:
	case report.Silence == 0 && report.Received > 0:
		s.trust(c)
	case s.search == nil && min(report.Silence, time.Since(c.workedAt)) >= report.Allowance+doubled(max(firstPatience, c.opening), s.rounds(), longestPatience):
		s.passOver(c, errNothingPasses)
		s.beginSearch()
	}
	return max(s.route, 1) // the first connection changes no path
}

// trust needs mu.
func (s *Socket) trust(c *connection) {
	c.workedAt, s.next = time.Now(), c.way
	if s.search != nil || c.proven() {
		s.letdowns = 0
	}
	s.endSearch()
	for _, w := range s.ways {
		w.problem = nil
	}
}

// passOver makes the next search begin with the bridge after c's. It needs mu.
func (s *Socket) passOver(c *connection, why error) {
	s.ways[c.way].problem, s.next = why, (c.way+1)%len(s.ways)
	s.letdowns++
}

// rounds is how often each bridge has let the socket down lately. It needs mu.
func (s *Socket) rounds() int { return s.letdowns / len(s.ways) }

// Problem says how each bridge has failed, if all have since one last worked.
func (s *Socket) Problem() (problem error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, w := range s.ways {
		switch {
		case w.problem == nil:
			return nil
		case problem == nil:
			problem = fmt.Errorf("%w: bridge %d: %w", ErrBridge, w.number, w.problem)
		default:
			problem = fmt.Errorf("%w; bridge %d: %w", problem, w.number, w.problem)
		}
	}
	return problem
}

// Tunnelled reports whether a connection to a bridge is open.
func (s *Socket) Tunnelled() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.conn != nil
}

// HangUp closes the connection and stops trying, so that the radio can rest. The next datagram opens another.
func (s *Socket) HangUp() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.hangUp()
}

func (s *Socket) hangUp() {
	s.endSearch()
	if s.conn != nil {
		s.conn.cancel()
		s.conn = nil
	}
}

// Reset is told that the device may be on another network. Until Resume, datagrams are
// dropped, since they bear the ids that the bridge saw from the last address.
func (s *Socket) Reset() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.hangUp()
	s.letdowns, s.chokes, s.compared, s.muted = 0, 0, comparison{}, true
}

// Resume is told that the links have learnt of a move.
func (s *Socket) Resume() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.muted = false
}

// Introduce does nothing, since a bridge knows each entry by its first address.
func (*Socket) Introduce(_, _ netip.AddrPort) {}

// Tunnels reports that a byte stream carries every link.
func (*Socket) Tunnels(netip.AddrPort) bool { return true }
