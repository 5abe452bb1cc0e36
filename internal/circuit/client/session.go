package client

import (
	"context"
	"slices"

	"lanternpost/internal/base/clock"
	"lanternpost/internal/base/crypt"
	"lanternpost/internal/base/reason"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/directory/path"
)

// maxUntried bounds the draws that a user keeps for later.
const maxUntried = 64

// Session is one identity's circuits. They share a term, so that more streams do
// not mean more draws.
type Session struct {
	user *User
	term *term // nil until the first circuit
	// repairs replaces the middles of circuits that have outlasted their term.
	repairs *path.Term
}

// term is a path.Term, and what the client knows of its use.
type term struct {
	*path.Term
	session  *Session
	circuits int
	// tentativeUntil follows the exit's refusal for load. See Conn.tentative.
	tentativeUntil clock.Time
}

// DialOptions are a circuit's settings.
type DialOptions struct {
	// Impatient ends the circuit within seconds of its exit falling silent.
	// It is for callers that can resume on another.
	Impatient bool
}

// NewSession returns a session whose circuits cannot be linked to another's beyond the entry.
func (u *User) NewSession() *Session { return &Session{user: u} }

// Dial starts a circuit to "host:port", and returns without waiting for it. What
// is written meanwhile rides with the build.
func (s *Session) Dial(ctx context.Context, address string, options DialOptions) (conn *Conn, err error) {
	err = s.user.current(ctx, func(doc *consensus.Document) error {
		if !doc.Allows(address) {
			return &reason.Error{Code: reason.NotAllowed}
		}
		conn = &Conn{user: s.user, session: s, term: s.currentTerm(), address: address, impatient: options.Impatient}
		return conn.open()
	})
	if err != nil {
		return nil, err
	}
	return conn, nil
}

// DialPath is Dial through a given path, whose relays are never replaced. The circuit is
// Impatient, as a message stream's is. A leg with no middle stays down.
func (u *User) DialPath(ctx context.Context, p path.Path, address string) (conn *Conn, err error) {
	err = u.current(ctx, func(*consensus.Document) error {
		i := slices.IndexFunc(u.guards, func(g *guard) bool { return g.ID == p.Entry.ID })
		if i < 0 { // it is not kept, so no session will use it
			i, u.guards = len(u.guards), append(u.guards, &guard{savedGuard: savedGuard{ID: p.Entry.ID}, user: u, relay: p.Entry})
		}
		conn = &Conn{user: u, guard: u.guards[i], path: clonePath(p), address: address, impatient: true}
		return conn.open()
	})
	if err != nil {
		return nil, err
	}
	return conn, nil
}

// currentTerm returns the term for a new circuit, and counts that circuit.
func (s *Session) currentTerm() *term {
	u := s.user
	switch {
	case s.term != nil && s.term.session == s && !s.term.Over(u.client.directory.Now()):
	case len(u.untried) > 0:
		s.term = u.untried[0]
	default:
		s.term = &term{Term: path.NewTerm(path.NewSeed(crypt.NewSecret()))}
	}
	if slices.Contains(u.untried, s.term) {
		u.untried = without(u.untried, s.term)
		u.saveSoon()
	}
	s.term.session, s.repairs = s, s.term.Term
	s.term.circuits++
	return s.term
}

// release follows a circuit's end. A draw that has not been tried goes to whichever
// session dials next.
func (u *User) release(t *term) {
	t.circuits--
	if t.circuits == 0 && !t.Tried() && len(u.untried) < maxUntried {
		u.untried = append(u.untried, t)
		u.saveSoon()
	}
}

// choose gives a session's circuit its entry and its path, for one attempt.
func (c *Conn) choose(doc *consensus.Document) error {
	u := c.user
	g, err := u.entry(doc)
	if err != nil {
		return err
	}
	redraws := u.Redraws
	p, err := c.term.Path(doc, g.relay, c.client.directory.Now(), &u.Redraws)
	if redraws != u.Redraws {
		u.saveSoon()
	}
	if err != nil {
		return &reason.Error{Code: reason.NoPath}
	}
	c.guard, c.answerable, c.path = g, g, p
	return nil
}

// replaceMiddle puts another middle in a slot, and reports whether it could.
func (c *Conn) replaceMiddle(slot int, fault path.LegFault) bool {
	s, directory := c.session, c.client.directory
	if s == nil || directory.Overdue() {
		return false
	}
	now, repairs := directory.Now(), c.term.Term
	if repairs.Over(now) {
		if s.repairs.Over(now) {
			s.repairs = path.NewTerm(path.NewSeed(crypt.NewSecret()))
			s.repairs.Begin(now)
		}
		repairs = s.repairs
	}
	next, ok := repairs.ReplaceMiddle(directory.Current(), c.path, slot, fault, now, &c.user.Redraws)
	if ok {
		leg := &c.path.Legs[slot]
		leg.Middle, leg.Standby = next, leg.Standby || fault != path.Ineligible
		c.user.saveSoon()
	}
	return ok
}
