package main

// Raft as the core lets it run. A request or an entry arrives at once, and its answer at any later time.

func (n *node) learnTerm(term uint8) {
	if term > n.term {
		n.term, n.voted = term, false
		n.stepDown()
	}
}

// ask has i ask j for its vote in a term, and reports whether it is given.
func (c *check) ask(s *state, i, j int, term uint8) bool {
	n, p := &s.node[i], &s.node[j]
	end, own := n.log.tip(), p.log.tip()
	if !c.linked(s, i, j) || !c.counts(s, i) || s.shuns(i, j) && c.mutant != askLeaver || p.stance != in || term < p.term || term == p.term && p.voted ||
		c.belowFloor(s, j, end) || c.fallsShort(s, j, end, own) || c.mutant != voteUnheard && (c.misses(end, n.heardOf) || c.misses(end, p.heardOf)) {
		return false
	}
	n.learnTerm(term)
	p.learnTerm(term)
	n.role, n.voted, p.voted = candidate, true, true
	if n.answers[s.seat(j)] |= granted; p.leavesOut(s.third(i, j)) && (!s.isMoving(i, j) || c.mutant == askLeaver || c.mutant == electInPair) {
		n.answers[s.seat(j)] |= grantedInPair
	}
	return true
}

// isBacked reports whether both peers have given an answer, or a partner has given it in their pair.
func (s *state) isBacked(i int, byBoth, inPair answers, oneIsEnough bool) bool {
	n, o := &s.node[i], others[s.seat(i)]
	a, b := n.answers[o[0]], n.answers[o[1]]
	return a&b&byBoth != 0 || n.leavesOut(o[1]) && a&inPair != 0 || n.leavesOut(o[0]) && b&inPair != 0 || oneIsEnough && (a|b)&byBoth != 0
}

func (c *check) hasWon(s *state, i int) bool {
	return s.node[i].role == candidate && s.node[i].stance == in && s.isBacked(i, granted, grantedInPair, c.mutant == oneVote)
}

// propose has a leader, or one that has won, append an entry. Its kind means nothing with noSeat.
func (s *state) propose(i int, k kind, seat int) {
	n := &s.node[i]
	won := n.role == candidate
	n.stepDown()
	if n.role, n.log = leader, n.log.add(n.term, k, seat); n.term <= maxTerms {
		s.twice = s.twice || won && s.reigns[n.term-1].log != 0
		s.reigns[n.term-1] = reign{n.log, uint8(i), n.roster}
	}
}

// send gives j the start of leader i's log, by entries or by a snapshot, and reports whether j takes it.
func (c *check) send(s *state, i, j int, sent entries) bool {
	n, p := &s.node[i], &s.node[j]
	if !c.linked(s, i, j) || s.isMoving(i, j) && c.mutant != feedLeaver || p.term > n.term || p.stance == waiting || p.stance == out && !s.saved.holds(sent) {
		return false
	}
	end := sent.tip()
	rivalled := c.rivals(end, p.log.first(sent.length()).tip()) || c.rivals(end, p.floors[0]) || c.rivals(end, p.floors[1]) || c.rivals(end, p.heardOf)
	passed := func(floor tip) bool {
		return floor.term() == end.term() && end.isBefore(floor) && c.mutant != belowAFloor
	}
	if (rivalled || passed(p.floors[0]) || passed(p.floors[1])) && sent == n.log && !n.done {
		return false
	}
	p.learnTerm(n.term)
	if p.stepDown(); !p.log.holds(sent) {
		p.log = sent
	}
	if said := &n.answers[s.seat(j)]; p.log == n.log && !n.done {
		if *said |= acked; c.isFull(s, j) && p.leavesOut(s.third(i, j)) {
			*said |= heard | heardInPair
		} else if c.isFull(s, j) {
			*said |= heard
		}
	}
	return true
}

// tell has j hear of leader i's last entry, once two disks have that, and reports whether j does.
func (c *check) tell(s *state, i, j int) bool {
	n, p, end := &s.node[i], &s.node[j], s.node[i].log.tip()
	stored := n.done || n.answers[s.third(i, j)]&acked != 0 || c.mutant == tellEarly
	outranked := c.misses(end, p.log.tip()) || c.misses(end, p.floors[0]) || c.misses(end, p.floors[1]) || c.misses(end, p.heardOf) || p.term != n.term
	if !stored || !c.linked(s, i, j) || s.shuns(i, j) || p.stance != in || p.leftOut != 0 || outranked && c.mutant != hearAnything {
		return false
	}
	if p.heardOf = end; !n.done {
		n.answers[s.seat(j)] |= heard
	}
	return true
}

func (c *check) mayCommit(s *state, i int) bool {
	n := &s.node[i]
	return (n.answers[0]|n.answers[1]|n.answers[2])&acked != 0 && s.isBacked(i, heard, heardInPair, c.mutant == hearNobody)
}

// commit also has the leader take any roster that its log brings.
func (c *check) commit(s *state, i int) {
	n := &s.node[i]
	n.stepDown()
	n.role, n.done = leader, true
	if s.confirm(n.log, n.roster); n.log.moves() > int(n.roster) && !s.undone {
		c.adopt(s, i, uint8(n.log.moves()))
	}
}

func (s *state) confirm(log entries, roster uint8) {
	if s.saved.holds(log) {
		return
	} else if !log.holds(s.saved) {
		s.undone = true
		return
	}
	s.saved = log
	s.seatAll(log, roster)
	for i, f := range s.faults {
		if f == wentBack {
			s.faults[i] = mending
		}
	}
}

// seatAll gives a roster to each of a log's moves that its holder has none for. No version may have two.
func (s *state) seatAll(log entries, roster uint8) {
	for k := roster; int(k) < log.moves(); k++ {
		if move := log.move(int(k) + 1); k == s.latest {
			s.moved[k], s.node[seats+k], s.latest = move, node{roster: k + 1, stance: waiting}, k+1
			if move.kind() == succeeds {
				s.node[seats+k].age = unborn
			}
		} else if move != s.moved[k] {
			s.undone = true
		}
	}
}
