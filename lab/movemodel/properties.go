package main

import "slices"

type verdict string

const (
	holds      verdict = ""
	twoLeaders verdict = "a term has two leaders"
	lost       verdict = "a confirmed entry is lost or changed"
	stale      verdict = "a leader can answer a read without a confirmed entry"
	stuck      verdict = "all run, and can never commit again"
	unhealed   verdict = "a pair cannot go on, or finish moving the third, while that seat's machines are dead"
	halts      verdict = "one death in a succession stops the group"
)

// judge returns the first property that s breaks. A mutant's check asks only for the one that it should break.
func (c *check) judge(s *state) verdict {
	asked := func(v verdict) bool { return c.want == holds || c.want == v }
	switch {
	case asked(twoLeaders) && s.twice && !c.memories: // which can fork a term
		return twoLeaders
	case asked(lost) && s.losesData():
		return lost
	case asked(stale) && c.readsStale(s):
		return stale
	case asked(stuck) && !c.heals(*s, noSeat):
		return stuck
	case asked(unhealed) && c.strandsPair(s):
		return unhealed
	case asked(halts) && c.unharmed && !c.bearsEachDeath(s):
		return halts
	}
	return holds
}

// losesData reports that a confirmed entry was contradicted, is on no disk of the latest roster, or is missing from a later leader.
func (s *state) losesData() bool {
	kept := false
	for i := range s.count() {
		if n := &s.node[i]; n.log.holds(s.saved) {
			kept = kept || s.sits(i, s.latest)
		} else if n.role == leader && n.term > s.saved.tip().term() {
			return true
		}
	}
	return s.undone || !kept
}

// readsStale reports that a leader which lacks a commit has a peer that would confirm its read.
func (c *check) readsStale(s *state) bool {
	for i := range s.count() {
		if n := &s.node[i]; n.done && n.stance == in && !n.log.holds(s.saved) {
			for _, j := range s.peers(i) {
				p := &s.node[j]
				if c.linked(s, i, j) && c.isFull(s, j) && p.term <= n.term && (p.log.tip().term() < n.term || n.log.holds(p.log)) {
					return true
				}
			}
		}
	}
	return false
}

// strandsPair kills whoever has the seat that two of the latest roster do without, if neither has gone back.
func (c *check) strandsPair(s *state) bool {
	for seat, o := range others {
		a, b := s.tenant(o[0], s.latest), s.tenant(o[1], s.latest)
		fit := func(i, partner int) bool {
			return s.node[i].leavesOut(seat) && c.counts(s, i) && s.faults[i] == 0 && !s.isMoving(i, partner) && !s.isLeaver(partner, s.node[i].roster) && s.node[i].roster >= joined(partner)
		}
		if fit(a, b) && fit(b, a) && !c.heals(*s, seat) {
			return true
		}
	}
	return false
}

// heals reports whether, once faults stop, all but the machines of a dead seat can elect a leader, finish any move, and commit.
func (c *check) heals(s state, dead int) bool {
	up := make([]int, 0, seats)
	for seat := range seats {
		if i := s.tenant(seat, s.latest); seat != dead {
			if up = append(up, i); s.node[i].stance == absent {
				s.node[i] = node{roster: s.latest, stance: waiting}
			} else if s.node[i].roster < s.latest {
				c.adopt(&s, i, s.latest)
			}
		}
	}
	if s.introduced = s.latest; dead == noSeat {
		c.regroup(&s, up)
	}
	return slices.ContainsFunc(up, func(i int) bool {
		next := s
		return c.leadAndCommit(&next, i, up) && (next.latest == s.latest || c.heals(next, dead))
	})
}

// regroup has all three answer each other anew. If just one makes way, the others pair.
func (c *check) regroup(s *state, all []int) {
	for _, i := range all {
		s.node[i].goOut()
	}
	for _, i := range slices.Concat(all, all) { // some must wait for others
		for _, j := range s.peers(i) {
			if s.node[i].stance != in {
				c.admit(s, i, j)
			}
		}
	}
	var aside, staying []int
	for _, i := range all {
		if c.makesWay(s, i) {
			aside = append(aside, i)
		} else {
			staying = append(staying, i)
		}
	}
	for _, i := range aside {
		s.node[i].goOut()
	}
	if len(aside) == 1 {
		c.pair(s, staying[0], staying[1])
	}
}

// leadAndCommit uses a term past any bound, since a candidate can always take a new one.
func (c *check) leadAndCommit(s *state, i int, up []int) bool {
	if slices.ContainsFunc(up, func(j int) bool { return j != i && c.release(s, i, j) }) {
		return true
	}
	term := max(maxTerms, s.saved.tip().term(), s.node[i].term) + 1
	for _, j := range up {
		if j != i {
			c.ask(s, i, j, term)
		}
	}
	if s.node[i].term != term || !c.hasWon(s, i) {
		return false
	}
	s.propose(i, inPair, noSeat)
	for _, j := range up {
		if j != i {
			c.send(s, i, j, s.node[i].log)
		}
	}
	for _, j := range up {
		if s.isMoving(i, j) {
			c.tell(s, i, j)
		}
	}
	if !c.mayCommit(s, i) {
		return false
	}
	c.commit(s, i)
	return !s.undone
}
