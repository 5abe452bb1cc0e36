package client

import (
	"context"
	"slices"
	"time"

	"lanternpost/internal/base/clock"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/base/reason"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/directory/path"
)

// pathLife is the least time for which a path serves new circuits. The mean is ten minutes.
const pathLife = 8 * time.Minute

// Session is one identity's circuits. They share a path, so that more streams do
// not mean more draws.
type Session struct {
	user *User
	// Each entry keeps its path, or one could get a fresh draw by falling silent for a moment.
	drawn     []*drawn
	waryUntil clock.Time
	failed    []keys.ID // the latest few relays
	// Failures can be a way to steer, so redraws that they cause are rationed.
	middleRedraws, exitRedraws path.Budget
}

// drawn is a path for new circuits.
type drawn struct {
	path.Path
	expires    time.Time
	exitFailed bool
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
		g, p, err := s.choose(doc)
		if err == nil {
			conn, err = s.user.open(doc, g, s, p, address, options)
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

// choose returns the entry and the path for a new circuit.
func (s *Session) choose(doc *consensus.Document) (*guard, path.Path, error) {
	c := s.user.client
	g, err := s.user.entry(doc)
	if err != nil {
		return nil, path.Path{}, err
	}
	now := c.directory.Now()
	s.drawn = slices.DeleteFunc(s.drawn, func(d *drawn) bool { return now.After(d.expires) || doc.Lookup(d.Exit.ID) == nil })
	d := s.through(g.ID)
	if d != nil && (!d.exitFailed || !s.exitRedraws.Spend(now)) {
		return g, d.Path, nil
	}
	if len(s.drawn) == 0 {
		s.failed = nil
	}
	p, err := path.Draw(doc, g.relay, c.random, s.failed...)
	if err != nil || d != nil && len(p.Legs) < len(d.Legs) {
		if p, err = path.Draw(doc, g.relay, c.random); err != nil {
			return nil, p, &reason.Error{Code: reason.NoPath}
		}
	}
	if d == nil {
		d = new(drawn)
		s.drawn = append(s.drawn, d)
	}
	*d = drawn{Path: p, expires: now.Add(c.jitter(pathLife))}
	return g, p, nil
}

func (s *Session) through(entry keys.ID) *drawn {
	for _, d := range s.drawn {
		if d.Entry.ID == entry {
			return d
		}
	}
	return nil
}

// origin returns the path that p was copied from, or nil if that has been redrawn.
func (s *Session) origin(p *path.Path) *drawn {
	if d := s.through(p.Entry.ID); d != nil && d.Exit.ID == p.Exit.ID && len(d.Legs) == len(p.Legs) {
		return d
	}
	return nil
}

func (s *Session) remember(failed keys.ID) {
	const most = 8
	if !slices.Contains(s.failed, failed) {
		s.failed = append(s.failed[max(len(s.failed)-most+1, 0):], failed)
	}
}

// blameExit makes the next circuit draw a new path, if p is still the session's.
func (s *Session) blameExit(p *path.Path) {
	if d := s.origin(p); d != nil {
		d.exitFailed = true
		s.remember(p.Exit.ID)
	}
}

// replaceMiddle puts another middle in one of p's slots, and reports whether it
// could. One redraw serves all the circuits that share the session's path.
func (s *Session) replaceMiddle(p *path.Path, slot int) bool {
	c, old := s.user.client, p.Legs[slot].Middle.ID
	shared := s.origin(p)
	if shared != nil && shared.Legs[slot].Middle.ID != old && place(p, slot, shared.Legs[slot].Middle) {
		return true
	}
	s.remember(old)
	next, err := path.ReplaceMiddle(c.directory.Current(), *p, slot, c.random, s.failed...)
	if err != nil || !s.middleRedraws.Spend(c.directory.Now()) {
		return false
	}
	if shared != nil && shared.Legs[slot].Middle.ID == old {
		place(&shared.Path, slot, next)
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
