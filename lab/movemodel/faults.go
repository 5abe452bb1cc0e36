package main

// One machine at a time may have gone back. Besides that one, a removed machine may return with any disk of the roster
// under which it was removed.

// isLeaver reports whether a committed move took a node's seat from it under some roster.
func (s *state) isLeaver(i int, roster uint8) bool { return roster < s.latest && !s.sits(i, roster+1) }

// isAloneIn reports whether no other node has a roster.
func (s *state) isAloneIn(i int, roster uint8) bool {
	for j := range s.count() {
		if j != i && s.node[j].stance != absent && s.node[j].roster == roster {
			return false
		}
	}
	return true
}

// isSole reports whether a fault of i's would be the only one.
func (s *state) isSole(i int) bool {
	faults := s.faults
	if faults[i] == badDisk {
		faults[i] = 0
	}
	return faults == [nodes]fault{}
}

// pasts lists each roster and log that node i could have had. It was never sent its own move.
func (w *walker) pasts(i int, visit func(roster uint8, log entries)) {
	from := w.from
	for roster := joined(i); roster <= from.latest && from.sits(i, roster); roster++ {
		visit(roster, 0)
		for t, r := range from.reigns {
			for log := r.log; log.tip().term() == uint8(t+1); log = log.before() {
				if log.moves() <= int(roster)+1 && (log.move(int(roster)+1).seat() != from.seat(i) || w.mutant == feedLeaver) {
					visit(roster, log)
				}
			}
		}
	}
}

func (w *walker) goingBack(i int) {
	from, n := w.from, &w.from.node[i]
	sole := from.isSole(i)
	if w.disks && n.stance != absent && sole {
		w.next.node[i], w.next.faults[i] = node{}, badDisk
		w.took("LOSES ITS DISK", i, i, 0)
	}
	if w.disks && n.stance == absent {
		w.pasts(i, func(roster uint8, log entries) {
			if sole || from.isSpared(i, roster) {
				w.returnWithDisk(i, roster, log)
			}
		})
	}
	if w.goingBackInASuccession(i); w.memories && from.faults == [nodes]fault{} {
		w.pasts(i, func(roster uint8, log entries) {
			if n.stance == absent || roster <= n.roster && !n.log.tip().isBefore(log.tip()) {
				w.returnWithMemory(i, roster, log)
			}
		})
	}
}

// returnWithDisk lets an absent node take one step with some disk. Until it is answered, it could as well return with another.
func (w *walker) returnWithDisk(i int, roster uint8, log entries) {
	s, back := &w.next, *w.from
	back.node[i], back.faults[i] = node{log: log, term: log.tip().term(), voted: true, roster: roster, stance: waiting}, badDisk
	back.endProcess(i)
	for _, j := range back.peers(i) {
		p := &back.node[j]
		if !w.linked(&back, i, j) {
			continue
		}
		if !p.leavesOut(back.seat(i)) {
			*s = back
			w.admit(s, i, j)
			w.took("returns with an OLD OR EMPTY DISK, and is answered by %[2]c", i, j, 0)
		}
		if *s = back; p.stance != in {
			w.admit(s, j, i)
		}
		s.meet(i, j)
		s.node[i] = node{}
		w.took("answers %[2]c with an OLD OR EMPTY DISK of roster %[3]d", i, j, int(roster))
	}
}

// returnWithMemory has a node think that it is in, perhaps in a pair, and perhaps as the leader that it was.
func (w *walker) returnWithMemory(i int, roster uint8, log entries) {
	term := log.tip().term()
	for leftOut := range uint8(seats + 1) {
		n := node{log: log, term: term, roster: roster, stance: in, leftOut: leftOut, stayed: roster > 0 && w.from.moved[roster-1].kind() == succeeds}
		if n.leavesOut(w.from.seat(i)) {
			continue
		}
		w.next.node[i], w.next.faults[i] = n, wentBack
		w.took("GOES BACK with its memory", i, i, 0)
		if term > 0 && w.from.reigns[term-1].node == uint8(i) && w.from.reigns[term-1].roster == roster {
			n.role, n.voted, n.done = leader, true, w.from.saved.holds(log) && log.moves() == int(roster)
			w.next.node[i], w.next.faults[i] = n, wentBack
			w.took("GOES BACK with its memory, as the leader", i, i, 0)
		}
	}
}

// settle ends every step. It drops floors that have been reached, faults that have been mended, and leavers that can reach nobody.
func (c *check) settle(s *state) {
	for i := range s.count() {
		n := &s.node[i]
		for k, floor := range n.floors {
			if end := n.log.tip(); floor != 0 && !end.isBefore(floor) && !c.rivals(end, floor) {
				n.floors[k] = 0
			}
		}
		if !c.misses(n.log.tip(), n.heardOf) {
			n.heardOf = 0
		}
		if low, high := min(n.floors[0], n.floors[1]), max(n.floors[0], n.floors[1]); c.rivals(low, high) {
			n.floors = [2]tip{low, high}
		} else {
			n.floors = [2]tip{0, high}
		}
		for k := range n.answers {
			if c.prompt {
				n.answers[k] &= admitted
			} else if n.leftOut == 0 && c.mutant == keepHearing {
				n.answers[k] &^= grantedInPair
			} else if n.leftOut == 0 { // these do not outlast the pair in which they came
				n.answers[k] &^= grantedInPair | heardInPair
			}
		}
		removed := n.stance != absent && s.isSpared(i, n.roster) || n.stance == absent && !s.sits(i, s.latest) && !s.isNotary(i)
		if s.faults[i] == badDisk && (removed || c.counts(s, i)) {
			s.faults[i] = 0
		} else if s.faults[i] == mending && (removed || s.sits(i, s.latest)) && c.isWhole(s) {
			s.faults[i] = 0
			for k := range s.wills {
				s.wills[k].lapsed = s.wills[k].basis != none
			}
			for j := range s.count() {
				if !s.sits(j, s.latest) { // the answers that it has had are too old by now
					s.node[j].goOut()
				}
			}
		}
		if removed && c.disks && n.stance != in && n.role == follower && s.faults[i] == 0 && (n.answers == [seats]answers{} || s.isAloneIn(i, n.roster)) {
			*n = node{}
		}
	}
}

// isWhole reports whether all three of the latest roster count, and have just what was committed, and no leaver's lease runs.
func (c *check) isWhole(s *state) bool {
	for i := range s.count() {
		n := &s.node[i]
		if current := n.roster == s.latest && n.log == s.saved && n.term == s.saved.tip().term() && n.leftOut == 0 && c.counts(s, i); !current && (s.sits(i, s.latest) || n.stance == in) {
			return false
		}
	}
	return true
}
