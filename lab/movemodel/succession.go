package main

import "slices"

// The rules S1 to S4, by which a leaver that runs hands its seat to the newcomer.

// age is how far a newcomer's first process has come.
type age uint8

const (
	old    age = iota // it has been in, has restarted, or has run for a lease
	young             // it may inherit
	unborn            // its machine has yet to learn of the roster
)

func (n *node) start() { n.age = min(n.age, young) }

// basis is why a leaver was in as it retired.
type basis uint8

const (
	none basis = iota
	leased
	paired
)

// will is what a leaver tells its successor.
type will struct {
	end      tip
	term     uint8
	basis    basis
	lapsed   bool
	gone     bool // the process that made it has ended
	released bool // the leaver has made the roster, and no commit has
}

func (l entries) hasWarning() bool { return l&0x0404040404040404 != 0 }

func (c *check) warnings(l entries) int { return int(flag64(l.hasWarning())) }

// expects returns the seat of a succession that may be under way, or noSeat.
func (n *node) expects() int {
	if move := n.unfinished(); move.kind() == succeeds {
		return move.seat()
	} else if last := n.log.tip(); last.kind() == warning && n.log.moves() == int(n.roster) {
		return last.seat()
	}
	return noSeat
}

// areWarned is S1: the other stayer has acknowledged leader i's warning. Its disk may have gone bad since.
func (c *check) areWarned(s *state, i int) bool {
	log := s.node[i].log
	j := s.tenant(seats-s.seat(i)-log.tip().seat(), s.node[i].roster)
	return s.node[j].log.holds(log) || s.faults[j] != 0 || c.mutant == unwarned
}

// mayGoOn is S2: i expects no succession, or the newcomer's machine says that it knows of none.
func (c *check) mayGoOn(s *state, i int) bool {
	n := &s.node[i]
	if seat := n.expects(); seat == noSeat || n.roster == s.latest || s.moved[n.roster].seat() != seat {
		return true
	}
	heir := seats + int(n.roster)
	return s.node[heir].age == unborn || s.node[heir].stance == absent && s.faults[heir] != 0
}

func (c *check) mayPair(s *state, i, j int) bool {
	may := func(i, j int) bool {
		return s.node[i].stance == in && (s.node[i].expects() != s.seat(j) || c.mayGoOn(s, i) || c.mutant == pairUnasked)
	}
	return may(i, j) && may(j, i)
}

// hasHeirsLease reports whether a newcomer that runs renews node i's lease, while two that have an earlier roster do without i.
func (s *state) hasHeirsLease(i int, roster uint8) bool {
	heir := seats + int(roster)
	return s.node[i].roster > roster && i != heir && s.node[heir].stance != absent && s.node[heir].age != unborn && s.moved[roster].kind() == succeeds
}

// release is S3: a stayer whose partner is the leaver has that retire, since nothing can be committed.
func (c *check) release(s *state, i, j int) bool {
	n, p, third := &s.node[i], &s.node[j], s.third(i, j)
	end := n.log.tip()
	outranked := c.misses(end, p.log.tip()) || c.misses(end, p.floors[0]) || c.misses(end, p.floors[1]) || c.misses(end, p.heardOf) || p.term != end.term()
	if !c.isFull(s, i) || !s.isMoving(i, j) || s.shuns(i, j) || !n.leavesOut(third) || !p.leavesOut(third) || n.roster != p.roster ||
		outranked && c.mutant != releaseForAny || c.mutant == neverRelease {
		return false
	}
	version := n.roster
	s.wills[version].released = s.wills[version].released || s.latest == version
	s.seatAll(n.log, version)
	c.adopt(s, j, version+1)
	return true
}

// bequeath is the start of S4.
func (c *check) bequeath(s *state, i int) {
	n := &s.node[i]
	if n.stance != in || c.mutant == noWill {
		return
	}
	w := &s.wills[n.roster]
	w.end, w.term, w.basis, w.lapsed, w.gone = max(n.log.tip(), n.heardOf, n.floors[1]), n.term, leased, false, false
	if n.leftOut != 0 {
		w.basis = paired
	}
}

// inherit is the end of S4: newcomer i comes in on a will, and the answer of one stayer that has stayed in, and lacks nothing.
func (c *check) inherit(s *state, i, j int) bool {
	n, p, w := &s.node[i], &s.node[j], s.wills[i-seats]
	if w.basis == none || w.lapsed || n.stance == in || n.age == old && c.mutant != inheritAgain || !s.isNewcomer(i) || p.roster != n.roster ||
		p.stance == absent || p.leavesOut(s.seat(i)) || (!p.stayed || !c.isFull(s, j)) && c.mutant != anyStayer {
		return false
	}
	n.answers[s.third(i, j)] |= admitted
	if n.term, n.voted = max(n.term, w.term), true; c.mutant != willNoFloor {
		n.floors[1] = max(n.floors[0], n.floors[1], w.end)
	}
	c.admit(s, i, j)
	return true
}

func (w *walker) inheriting(i int) {
	for _, j := range w.from.peers(i) {
		if i >= seats && w.inherit(&w.next, i, j) {
			w.took("inherits beside %[2]c", i, j, 0)
		}
	}
}

// endWills follows a pair that does without a seat. A lease has passed since either of the two heard from that.
func (c *check) endWills(s *state, seat int) {
	for k := range s.latest {
		if heir := &s.node[seats+k]; s.moved[k].seat() == seat && c.mutant != endlessWill {
			if s.wills[k].lapsed = s.wills[k].lapsed || s.wills[k].basis == leased; heir.age == young {
				heir.age = old
			}
		}
	}
}

// endProcess follows a leaver's start on another disk. Only a newcomer that has run can have had its will.
func (s *state) endProcess(i int) {
	for k := range s.latest {
		if w := &s.wills[k]; w.basis != none && s.sits(i, k) && !s.sits(i, k+1) {
			w.gone, w.lapsed = true, w.lapsed || s.node[seats+k].age == unborn
		}
	}
}

// isSuccession reports whether node i has its seat just before or just after a roster, by a succession.
func (s *state) isSuccession(i int, roster uint8) bool {
	return roster > 0 && s.moved[roster-1].kind() == succeeds && s.sits(i, roster-1) ||
		roster < s.latest && s.moved[roster].kind() == succeeds && s.sits(i, roster+1)
}

// hasFaultyDouble reports whether the other end of a succession may have given leases of which node i knows nothing.
func (s *state) hasFaultyDouble(i int) bool {
	for k := range s.count() {
		if k != i && s.seat(k) == s.seat(i) && s.faults[k] == wentBack && s.isSuccession(k, s.node[i].roster) {
			return true
		}
	}
	return false
}

// isNotary reports whether a leaver has made a roster that only one stayer's log leads to, and its successor has yet to learn of it.
func (s *state) isNotary(i int) bool {
	for k := range s.latest {
		if s.wills[k].released && s.node[seats+k].age == unborn && s.sits(i, k) && !s.sits(i, k+1) {
			return true
		}
	}
	return false
}

// isSpared reports whether a node's disk of some roster counts as no fault.
func (s *state) isSpared(i int, roster uint8) bool { return s.isLeaver(i, roster) && !s.isNotary(i) }

// goingBackInASuccession has a newcomer forget that it has run, or a leaver that its will has lapsed.
func (w *walker) goingBackInASuccession(i int) {
	s := &w.next
	for k := range w.from.latest {
		if s.moved[k].kind() != succeeds {
			continue
		}
		remembers := w.memories && s.faults == [nodes]fault{}
		if i == seats+int(k) && (remembers || w.disks && s.isSole(i)) {
			s.node[i], s.faults[i] = node{roster: k + 1, stance: waiting, age: unborn}, badDisk
			if s.wills[k].lapsed = s.wills[k].lapsed || s.wills[k].gone; remembers {
				s.faults[i] = wentBack
			}
			w.took("GOES BACK to before its start", i, i, 0)
		} else if remembers && s.wills[k].lapsed && s.sits(i, k) && !s.sits(i, k+1) {
			s.wills[k].lapsed, s.faults[i] = false, wentBack
			w.took("GOES BACK to its retirement", i, i, 0)
		}
	}
}

// bearsEachDeath kills each of the three seats in turn, with both machines of a succession.
func (c *check) bearsEachDeath(s *state) bool {
	return !slices.ContainsFunc([]int{0, 1, 2}, func(dead int) bool { return !c.outlives(*s, dead) })
}

func (c *check) outlives(s state, dead int) bool {
	for i := range s.count() {
		if s.seat(i) != dead && s.node[i].stance != absent && s.node[i].roster < s.latest {
			c.adopt(&s, i, s.latest)
		}
	}
	up := []int{s.tenant(others[dead][0], s.latest), s.tenant(others[dead][1], s.latest)}
	if heir := max(up[0], up[1]); heir >= seats {
		c.inherit(&s, heir, min(up[0], up[1]))
	}
	if !c.mayPair(&s, up[0], up[1]) {
		return false
	}
	s.meet(up[0], up[1])
	c.pair(&s, up[0], up[1])
	c.settle(&s)
	return slices.ContainsFunc(up, func(i int) bool {
		next := s
		return c.leadAndCommit(&next, i, up) && (next.latest == s.latest || c.outlives(next, dead))
	})
}
