package drill

import (
	"slices"
	"time"

	"lanternpost/internal/base/clock"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/transport/link"
	"lanternpost/internal/transport/pace"
)

// foundingCalls is how many drills one authority may call in a second, before the relay has a consensus.
const foundingCalls = 2

// caller is an authority, with its latest call.
type caller struct {
	link   *link.Link // that the call came by, and the count goes back by
	id     uint64
	start  clock.Time
	parts  map[uint16][32]byte // the digest of each, by its first pair
	budget pace.Bucket
}

// caller returns the authority that has this link key, or nil.
func (p *Participant) caller(key [32]byte) *caller {
	if current := p.directory.Authorities(); !slices.Equal(current, p.authorities) {
		p.authorities, p.callers = current, map[[32]byte]*caller{}
		for _, a := range current {
			if key, err := a.ID.LinkKey(); err == nil {
				p.callers[key] = &caller{}
			}
		}
	}
	return p.callers[key]
}

// needed is how many authorities must send the same call. One of them is then honest, and calls only the
// one drill of an epoch that all plan alike. Before the first consensus there is no such plan, and no user to disturb.
func (p *Participant) needed() int {
	if p.directory.Current() == nil {
		return 1
	}
	return max(consensus.Faulty(len(p.callers))+1, min(len(p.callers), 2))
}

// note takes a part of a call. A call can be delayed on its way but never come early, so of two starts it keeps the earlier.
func (c *caller) note(l *link.Link, part part, start clock.Time) {
	if c.parts == nil || c.id != part.ID {
		c.id, c.start, c.parts = part.ID, start, map[uint16][32]byte{}
	}
	c.link, c.start, c.parts[part.first] = l, min(c.start, start), part.digest
}

// agreedStart returns the start that enough authorities give a drill, if they have all sent this part of its call.
// It is the latest of the earliest ones, so liars cannot bring it before every honest authority's.
func (p *Participant) agreedStart(part part) (start clock.Time, agreed bool) {
	var starts []time.Duration
	for _, c := range p.callers {
		if c.id == part.ID && c.parts[part.first] == part.digest && p.endpoint.Now() < c.start+part.Length {
			starts = append(starts, c.start)
		}
	}
	if len(starts) < p.needed() {
		return 0, false
	}
	slices.Sort(starts)
	return starts[p.needed()-1], true
}
