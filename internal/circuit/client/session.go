package client

import (
	"context"
	"slices"

	"lanternpost/internal/base/clock"
	"lanternpost/internal/base/crypt"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/base/reason"
	"lanternpost/internal/circuit/onion"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/directory/path"
)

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
	// passedOver is an entry that has failed one of the term's circuits, or that the term spares.
	passedOver keys.ID
	// onTrial says that a circuit has failed, and none has worked since.
	onTrial bool
	// tentativeUntil follows a refusal for load. See Conn.tentative.
	tentativeUntil clock.Time
	second         *term // see forFiles
}

// NewSession returns a session whose circuits cannot be linked to another's beyond the entry.
func (u *User) NewSession() *Session { return &Session{user: u} }

// Dial starts a circuit to "host:port", and returns without waiting for it. What
// is written meanwhile rides with the build.
func (s *Session) Dial(ctx context.Context, address string) (conn *Conn, err error) {
	err = s.user.current(ctx, func(doc *consensus.Document) error {
		if conn, err = s.newConn(ctx, doc, address); err != nil {
			return err
		}
		return conn.open()
	})
	if err != nil {
		return nil, err
	}
	return conn, nil
}

// newConn returns a circuit that has its term, and is not yet open.
func (s *Session) newConn(ctx context.Context, doc *consensus.Document, address string) (*Conn, error) {
	if !doc.Allows(address) || len(address) > onion.MaxDestination {
		return nil, &reason.Error{Code: reason.NotAllowed}
	}
	conn := &Conn{client: s.user.client, user: s.user, session: s, address: address, inherits: ctx.Value(handoverKey{}) != nil}
	if before := s.predecessor(ctx); before != nil && before.passesTermOn() {
		conn.term, conn.spares, conn.persists = before.term, before.spares, before.address == address
	} else {
		conn.term, conn.spares = s.termFor(ctx, doc), new([]*Conn)
	}
	return conn, nil
}

// predecessor returns the circuit whose Succession ctx is, or nil.
func (s *Session) predecessor(ctx context.Context) *Conn {
	if before, ok := ctx.Value(predecessorKey{}).(*Conn); ok && before.session != nil {
		return before
	}
	return nil
}

// DialPath is Dial through a given path, whose relays are never replaced. A leg with no middle stays down.
func (u *User) DialPath(ctx context.Context, p path.Path, address string) (conn *Conn, err error) {
	err = u.current(ctx, func(*consensus.Document) error {
		i := slices.IndexFunc(u.guards, func(g *guard) bool { return g.ID == p.Entry.ID })
		if i < 0 {
			i, u.guards = len(u.guards), append(u.guards, u.passingGuard(p.Entry))
		}
		conn = &Conn{client: u.client, user: u, guard: u.guards[i], path: clonePath(p), address: address}
		return conn.open()
	})
	if err != nil {
		return nil, err
	}
	return conn, nil
}

// passesTermOn reports whether a successor keeps the circuit's term. An exit that refuses for load cannot hold it for ever.
func (c *Conn) passesTermOn() bool {
	refused := !c.accepted && c.restarts > 0 || c.lastEnd == reason.Overloaded
	return !refused || !c.term.Over(c.client.directory.Now())
}

// currentTerm returns the term for new traffic. No draw is ever handed to another session.
func (s *Session) currentTerm(doc *consensus.Document) *term {
	u := s.user
	if now := u.client.directory.Now(); s.term == nil || s.term.Over(now) {
		s.term = &term{Term: path.NewTerm(path.NewSeed(crypt.NewSecret()), now)}
		s.repairs = s.term.Term
		if listed := u.listedGuards(doc); sparesFirst(listed) || len(listed) > 0 && u.takeDetour() {
			s.term.passedOver = listed[0].ID
		}
	}
	return s.term
}

// choose gives a session's circuit its entry and its path, for one attempt.
func (c *Conn) choose(doc *consensus.Document) error {
	u := c.user
	g, err := u.entry(doc, c.term.passedOver)
	if err != nil {
		return err
	}
	redraws := u.Redraws
	p, err := c.term.Path(doc, g.relay, u.pair(doc), c.client.directory.Now(), &u.Redraws)
	if redraws != u.Redraws {
		u.saveSoon()
	}
	if err != nil {
		return &reason.Error{Code: reason.NoPath}
	}
	if p.Exit.ID != c.path.Exit.ID {
		c.exitFull, c.fullFor = false, 0
	}
	c.guard, c.firstGuard, c.path, c.pinned = g, g, p, c.term.onTrial
	c.term.Entered(&g.relay)
	return nil
}

// replaceMiddle puts another middle in a slot, and reports whether it could.
func (c *Conn) replaceMiddle(slot int, fault path.LegFault) bool {
	s, directory := c.session, c.client.directory
	if s == nil || c.client.overdue() {
		return false
	}
	now, repairs := directory.Now(), c.term.Term
	if repairs.Over(now) {
		if s.repairs == nil || s.repairs.Over(now) {
			s.repairs = path.NewTerm(path.NewSeed(crypt.NewSecret()), now)
		}
		repairs = s.repairs
	}
	doc := directory.Current()
	next, ok := repairs.ReplaceMiddle(doc, c.path, c.user.pair(doc), slot, fault, now, &c.user.Redraws)
	if ok {
		leg := &c.path.Legs[slot]
		c.path.FormerMiddles.Add(&leg.Middle)
		leg.Middle, leg.Standby = next, leg.Standby || fault.Forced()
		c.user.saveSoon()
	}
	return ok
}
