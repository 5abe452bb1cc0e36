package main

import "fmt"

// Steps that only take powers away are left out: no node has to step down, reboot or go out to reach a bad state.

// A step describes a transition, for traces.
type step struct {
	text   string
	i, j   int
	number int
}

func (t step) String() string { return fmt.Sprintf("%[1]c "+t.text, 'A'+t.i, 'A'+t.j, t.number) }

func (c *check) start() (s state) {
	for i := range seats {
		s.node[i].stance = in
	}
	if c.begun {
		c.pair(&s, 0, 1)
		c.ask(&s, 0, 1, 1)
		s.propose(0, inPair, 2)
		c.send(&s, 0, 1, s.node[0].log)
		c.commit(&s, 0)
		c.settle(&s)
	} else if c.warned {
		c.ask(&s, 0, 1, 1)
		c.ask(&s, 0, 2, 1)
		s.propose(0, warning, 2)
		c.settle(&s)
	}
	return s
}

// A walker lists the successors of a state. Each step changes next and then calls took.
type walker struct {
	*check
	from  *state
	next  state
	visit func(*state, step)
}

func (w *walker) took(text string, i, j, number int) {
	if w.settle(&w.next); w.next != *w.from {
		w.visit(&w.next, step{text, i, j, number})
	}
	w.next = *w.from
}

func (w *walker) walk(from *state) {
	w.from, w.next = from, *from
	for i := range from.count() {
		n := &from.node[i]
		for roster := n.roster + 1; roster <= from.latest && n.stance != absent; roster++ {
			w.adopt(&w.next, i, roster)
			w.took("takes roster %[3]d", i, i, int(roster))
		}
		if w.goingBack(i); n.stance == absent {
			continue
		}
		w.ownSteps(i)
		w.inheriting(i)
		for _, j := range from.peers(i) {
			if w.linked(from, i, j) {
				w.pairSteps(i, j)
				w.raftSteps(i, j)
			}
			if p := &from.node[j]; w.operator && i < j && p.stance != absent && min(p.roster, n.roster) == from.latest && (n.log.holds(from.saved) || p.log.holds(from.saved)) {
				w.goOnWithout(i, j)
			}
		}
	}
}

func (w *walker) ownSteps(i int) {
	s, n := &w.next, &w.from.node[i]
	if n.leftOut != 0 {
		s.node[i].leftOut = 0
		w.took("drops its offer", i, i, 0)
	} else if (n.floors != [2]tip{} || n.heardOf != 0) && !w.unharmed {
		s.node[i].goOut()
		w.took("goes out", i, i, 0)
	}
	if w.mayCommit(w.from, i) {
		w.commit(s, i)
		w.took("commits", i, i, 0)
	}
	if n.done || w.hasWon(w.from, i) {
		w.proposals(w.from, i, "appends")
	}
	if w.prompt {
		w.promptSteps(i)
	}
}

func (w *walker) promptSteps(i int) {
	s, n, peers := &w.next, &w.from.node[i], w.from.peers(i)
	for term := n.term + 1; term <= w.terms && (term == 1 || s.reigns[term-2].log != 0); term++ { // to skip a term changes nothing
		won := *w.from
		w.ask(&won, i, peers[0], term)
		if w.ask(&won, i, peers[1], term); w.hasWon(&won, i) {
			w.proposals(&won, i, "is elected, and appends")
		}
	}
	if n.role == leader && !n.done {
		w.send(s, i, peers[0], n.log)
		if w.send(s, i, peers[1], n.log); w.mayCommit(s, i) {
			w.commit(s, i)
			w.took("sends its log, and commits", i, i, 0)
		}
		*s = *w.from
		for k, j := range peers {
			if w.send(s, i, peers[1-k], n.log) && w.tell(s, i, j) {
				told := *s
				w.took("sends its log, and tells %[2]c", i, j, 0)
				if *s = told; w.mayCommit(s, i) {
					w.commit(s, i)
					w.took("sends its log, tells %[2]c, and commits", i, j, 0)
				}
			}
			*s = *w.from
		}
	}
}

// proposals lets a leader append an entry. By M1, that is a move only in a pair that does without the leaver.
func (w *walker) proposals(from *state, i int, text string) {
	n := &from.node[i]
	if n.log.length() >= w.length+w.warnings(n.log) {
		return
	}
	if last := n.log.tip(); last.kind() == warning && n.role == leader && w.mutant != abandonInTerm {
		if n.done && w.areWarned(from, i) && n.log.moves() == int(n.roster) {
			w.proposal(from, i, succeeds, last.seat(), text+" a succession")
		}
		return
	}
	if !w.inARow || n.log.moves() == w.moves || n.log.moves() > int(n.roster) || n.roster < from.latest {
		w.proposal(from, i, inPair, noSeat, text+" an entry")
	}
	if n.log.moves() != int(n.roster) || n.log.moves() >= w.moves || !from.saved.holds(n.log) {
		return
	}
	if n.leftOut != 0 {
		w.proposal(from, i, inPair, int(n.leftOut)-1, text+" a move")
	}
	if last := n.log.tip(); last.kind() == warning && n.done && w.areWarned(from, i) && w.mutant == abandonInTerm {
		w.proposal(from, i, succeeds, last.seat(), text+" a succession")
	}
	for _, seat := range others[from.seat(i)] {
		if w.successions && !w.warned && !n.log.hasWarning() {
			w.proposal(from, i, warning, seat, text+" a warning")
		}
	}
}

func (w *walker) proposal(from *state, i int, k kind, seat int, text string) {
	s := &w.next
	*s = *from
	s.propose(i, k, seat)
	if w.mutant == byDecree && seat != noSeat && k != warning {
		w.commit(s, i)
	}
	w.took(text, i, i, 0)
	for _, j := range w.from.peers(i) {
		if !w.mayLoseUnsynced() {
			return
		}
		*s = *from
		s.propose(i, k, seat)
		w.send(s, i, j, s.node[i].log)
		w.loseUnsynced(i)
		w.took(text+", sends it to %[2]c, and restarts before its sync", i, j, 0)
	}
}

// mayLoseUnsynced is false only beside a machine that goes back with its memory. Such a restart then counts as the one fault.
func (w *walker) mayLoseUnsynced() bool {
	return !w.unharmed && (!w.memories || w.from.faults == [nodes]fault{})
}

// loseUnsynced restarts a node with its token, and without what it has just put in its log.
func (w *walker) loseUnsynced(i int) {
	n := &w.next.node[i]
	n.stepDown()
	if n.log = w.from.node[i].log; n.leftOut == 0 || !w.isFull(&w.next, i) {
		n.goOut()
	}
	if w.memories {
		w.next.faults[i] = badDisk
	}
}

func (w *walker) pairSteps(i, j int) {
	s, n, p := &w.next, &w.from.node[i], &w.from.node[j]
	if s.introduced < min(n.roster, p.roster) {
		s.meet(i, j)
		w.took("and %[2]c link", i, j, 0)
		return
	}
	if n.stance != in && !p.leavesOut(w.from.seat(i)) {
		w.admit(s, i, j)
		w.took("is answered by %[2]c", i, j, 0)
	}
	if w.release(s, i, j) {
		w.took("has %[2]c retire", i, j, 0)
	}
	if i > j || w.unharmed {
		return
	}
	if w.mayPair(w.from, i, j) && !n.leavesOut(s.seat(j)) && !p.leavesOut(s.seat(i)) {
		w.pair(s, i, j)
		w.took("and %[2]c pair", i, j, 0)
	}
}

// goOnWithout takes the operator's word for the third's answer. The terms leap past all so far.
func (w *walker) goOnWithout(i, j int) {
	s, term, third := &w.next, uint8(0), w.from.third(i, j)
	dead := s.tenant(third, s.node[i].roster)
	if s.node[dead].roster < s.node[i].roster && s.node[dead].stance != absent { // a stayer that has missed the roster is as an old disk
		if s.faults != [nodes]fault{} {
			return
		}
		s.faults[dead] = missedRoster
	}
	s.meet(i, j)
	for k := range s.count() {
		if w.mutant != noLeap || k == i || k == j {
			term = max(term, s.node[k].term)
		}
	}
	for t, r := range s.reigns {
		if r.log != 0 && w.mutant != noLeap {
			term = max(term, uint8(t+1))
		}
	}
	s.node[dead].stepDown()
	for _, ends := range [...][2]int{{i, j}, {j, i}} {
		n := &s.node[ends[0]]
		n.stepDown()
		n.goOut()
		n.term, n.voted, n.answers[third] = term, true, admitted
		w.admit(s, ends[0], ends[1])
	}
	w.took("and %[2]c go on at the operator's word", i, j, 0)
}

func (w *walker) raftSteps(i, j int) {
	s, n := &w.next, &w.from.node[i]
	for term := n.term; term <= w.terms && n.log.length() < w.length+w.warnings(n.log) && !w.prompt; term++ {
		if (term > n.term || n.role == candidate) && w.ask(s, i, j, term) {
			w.took("is given %[2]c's vote in term %[3]d", i, j, int(term))
		}
	}
	for index := 1; index <= n.log.length() && n.role == leader; index++ {
		if w.send(s, i, j, n.log.first(index)) {
			w.took("sends %[2]c its log to index %[3]d", i, j, index)
		}
	}
	if n.role == leader && w.tell(s, i, j) {
		w.took("tells %[2]c of its last entry", i, j, 0)
	}
	if n.role == leader && !n.done && !w.prompt && w.from.node[j].log != n.log && w.from.node[j].leftOut == 0 && w.mayLoseUnsynced() && w.send(s, i, j, n.log) {
		s.node[i].answers[s.seat(j)] &^= acked
		w.loseUnsynced(j)
		w.took("is heard by %[2]c, which restarts before its sync", i, j, 0)
	}
}
