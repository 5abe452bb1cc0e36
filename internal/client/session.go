package client

import (
	"context"
	"slices"
	"time"

	"lanternpost/internal/consensus"
	"lanternpost/internal/keys"
	"lanternpost/internal/path"
	"lanternpost/internal/reason"
)

// pathLife is the least time for which a path serves new circuits. The mean is ten minutes.
const pathLife = 8 * time.Minute

// Session is one identity's circuits. They share a path, so that more streams do
// not mean more draws.
type Session struct {
	user       *User
	path       path.Path
	expires    time.Time
	exitFailed bool
	failed     []keys.ID // the latest few relays
	// Failures can be a way to steer, so redraws that they cause are rationed.
	middleRedraws, exitRedraws path.Budget
}

// DialOptions are a circuit's settings.
type DialOptions struct {
	// Impatient ends the circuit within seconds of its exit or entry falling silent.
	// It is for callers that can resume on another.
	Impatient bool
}

// NewSession returns a session whose circuits cannot be linked to another's beyond the entry.
func (u *User) NewSession() *Session { return &Session{user: u} }

// Dial starts a circuit to "host:port", and returns without waiting for it. What
// is written meanwhile rides with the build.
func (s *Session) Dial(ctx context.Context, address string, options DialOptions) (conn *Conn, err error) {
	err = s.user.current(ctx, func(doc *consensus.Document) error {
		g, err := s.choose(doc)
		if err == nil {
			conn, err = s.user.open(doc, g, s, s.path, address, options)
		}
		return err
	})
	return conn, err
}

// DialPath is Dial through a given path, whose relays are never replaced.
func (u *User) DialPath(ctx context.Context, p path.Path, address string) (conn *Conn, err error) {
	err = u.current(ctx, func(doc *consensus.Document) (err error) {
		i := slices.IndexFunc(u.guards, func(g *guard) bool { return g.ID == p.Entry.ID })
		if i < 0 { // it has expired already, so no session will use it
			i, u.guards = len(u.guards), append(u.guards, &guard{savedGuard: savedGuard{ID: p.Entry.ID}, user: u, relay: p.Entry})
		}
		conn, err = u.open(doc, u.guards[i], nil, p, address, DialOptions{})
		return err
	})
	return conn, err
}

// choose brings the session's path up to date, and returns its entry.
func (s *Session) choose(doc *consensus.Document) (*guard, error) {
	c := s.user.client
	g, err := s.user.entry(doc)
	if err != nil {
		return nil, err
	}
	now := c.directory.Now()
	usable := s.path.Entry.ID == g.ID && now.Before(s.expires) && doc.Lookup(s.path.Exit.ID) != nil
	if usable && (!s.exitFailed || !s.exitRedraws.Spend(now)) {
		return g, nil
	}
	p, err := path.Draw(doc, g.relay, c.random, s.failed...)
	if err != nil || len(p.Legs) < len(s.path.Legs) {
		if p, err = path.Draw(doc, g.relay, c.random); err != nil {
			return nil, &reason.Error{Code: reason.NoPath}
		}
	}
	if !usable {
		s.failed = nil
	}
	s.path, s.expires, s.exitFailed = p, now.Add(c.jitter(pathLife)), false
	return g, nil
}

func (s *Session) remember(failed keys.ID) {
	const most = 8
	if !slices.Contains(s.failed, failed) {
		s.failed = append(s.failed[max(len(s.failed)-most+1, 0):], failed)
	}
}

// blameExit makes the next circuit draw a new path, if exit is still this one's.
func (s *Session) blameExit(exit keys.ID) {
	if s.path.Exit.ID == exit {
		s.exitFailed = true
		s.remember(exit)
	}
}

// replaceMiddle puts another middle in one of p's slots, and reports whether it
// could. One redraw serves all the circuits that share the session's path.
func (s *Session) replaceMiddle(p *path.Path, slot int) bool {
	c, old := s.user.client, p.Legs[slot].Middle.ID
	shared := p.Exit.ID == s.path.Exit.ID && p.Entry.ID == s.path.Entry.ID && len(p.Legs) == len(s.path.Legs)
	if shared && s.path.Legs[slot].Middle.ID != old && place(p, slot, s.path.Legs[slot].Middle) {
		return true
	}
	s.remember(old)
	next, err := path.ReplaceMiddle(c.directory.Current(), *p, slot, c.random, s.failed...)
	if err != nil || !s.middleRedraws.Spend(c.directory.Now()) {
		return false
	}
	if shared && s.path.Legs[slot].Middle.ID == old {
		place(&s.path, slot, next)
	}
	return place(p, slot, next)
}

// place puts middle in a slot, unless it is related to one of p's other middles.
func place(p *path.Path, slot int, middle consensus.Relay) bool {
	for i, leg := range p.Legs {
		if i != slot && leg.Middle.Related(&middle) {
			return false
		}
	}
	p.Legs[slot].Middle = middle
	return true
}
