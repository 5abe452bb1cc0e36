package main

import "slices"

// mutant breaks one of the core's rules.
type mutant string

const (
	whole         mutant = ""
	noFloor       mutant = "no-floor"
	endlessLease  mutant = "endless-lease"
	oneVote       mutant = "one-vote"
	hearNobody    mutant = "hear-nobody"
	noDigests     mutant = "no-digests"
	noLeap        mutant = "no-leap"
	keepTerm      mutant = "come-in-with-an-old-term"
	keepHearing   mutant = "hear-from-an-earlier-pair"
	tellEarly     mutant = "tell-before-two-disks-have-it"
	voteUnheard   mutant = "vote-for-a-log-without-what-was-heard"
	answerBehind  mutant = "answer-while-behind"
	hearAnything  mutant = "hear-of-any-entry"
	belowAFloor   mutant = "take-a-new-entry-below-a-floor"
	byDecree      mutant = "M1-by-decree"
	feedLeaver    mutant = "M2-feed-leaver"
	askLeaver     mutant = "M2-ask-leaver"
	neverAside    mutant = "M2-never-aside"
	asideForAny   mutant = "M2-aside-for-any-log"
	asideForOwn   mutant = "M2-aside-despite-the-third"
	asideIfServed mutant = "M2-aside-only-if-both-count"
	anyRoster     mutant = "M3-any-roster"
	keepGreetings mutant = "M4-keep-greetings"
	greetEarly    mutant = "M4-greet-early"
	oneStayer     mutant = "M4-one-stayer"
	dropPair      mutant = "M4-drop-the-pair"
	unwarned      mutant = "S1-move-before-both-have-the-warning"
	abandonInTerm mutant = "S1-give-up-within-the-term"
	pairUnasked   mutant = "S2-pair-unasked"
	comeInUnasked mutant = "S2-come-in-unasked"
	comeInFirst   mutant = "S2-come-in-first"
	neverRelease  mutant = "S3-never-release"
	electInPair   mutant = "S3-elect-with-the-leaver-alone"
	releaseForAny mutant = "S3-release-for-any-log"
	stayersGoOut  mutant = "S4-stayers-go-out"
	noWill        mutant = "S4-no-will"
	endlessWill   mutant = "S4-endless-will"
	willNoFloor   mutant = "S4-no-floor"
	inheritAgain  mutant = "S4-inherit-at-any-age"
	anyStayer     mutant = "S4-any-stayer"
)

// isNewcomer reports whether i came with its roster.
func (s *state) isNewcomer(i int) bool { return i >= seats && joined(i) == s.node[i].roster }

// linked is M3 and the end of M4. The model has no links of its own: two that may link can talk.
func (c *check) linked(s *state, i, j int) bool {
	a, b := &s.node[i], &s.node[j]
	if (s.isNewcomer(i) || s.isNewcomer(j)) && s.introduced < a.roster && (a.roster == 0 || s.wills[a.roster-1].basis == none) && c.mutant != greetEarly {
		return false
	}
	return a.stance != absent && b.stance != absent && (a.roster == b.roster || c.mutant == anyRoster && s.sits(i, b.roster) && s.sits(j, a.roster))
}

// isMoving reports whether i's log has a move of j's seat that its roster does not have yet.
func (s *state) isMoving(i, j int) bool {
	return s.node[i].unfinished().seat() == s.seat(j)
}

// shuns reports whether that move is one which the stayers make alone.
func (s *state) shuns(i, j int) bool {
	return s.isMoving(i, j) && s.node[i].unfinished().kind() == inPair
}

func (n *node) unfinished() tip { return n.log.move(int(n.roster) + 1) }

// makesWay is the end of M2: i steps aside for a peer that is moving it, unless some log is ahead of that peer's.
func (c *check) makesWay(s *state, i int) bool {
	peers := s.peers(i)
	if c.mutant == neverAside || c.mutant == asideIfServed && (!c.counts(s, peers[0]) || !c.counts(s, peers[1])) {
		return false
	}
	for k, j := range peers {
		lacks := func(other int) bool { return c.fallsShort(s, i, s.node[j].log.tip(), s.node[other].log.tip()) }
		if s.shuns(j, i) && (c.mutant == asideForAny || !lacks(i) && (c.mutant == asideForOwn || !lacks(peers[1-k]))) {
			return true
		}
	}
	return false
}

// adopt is M4 and M5: node i takes a later roster.
func (c *check) adopt(s *state, i int, roster uint8) {
	n := &s.node[i]
	if s.faults[i] == missedRoster {
		s.faults[i] = 0
	}
	foreseen := roster == n.roster+1 && s.moved[n.roster].kind() == succeeds
	if !s.sits(i, roster) {
		if foreseen {
			c.bequeath(s, i)
		}
		*n = node{}
		return
	}
	keeps := false
	for _, j := range s.peers(i) {
		keeps = keeps || n.leavesOut(s.third(i, j)) && s.sits(j, roster) && c.mutant != dropPair
	}
	staysIn := foreseen && n.stance == in && n.expects() == s.moved[n.roster].seat() && c.mutant != stayersGoOut
	n.roster, n.stayed = roster, false
	if n.stepDown(); !keeps && staysIn {
		n.leftOut, n.stayed = 0, true
	} else if !keeps && (c.mutant != keepGreetings || n.stance == in) {
		n.goOut()
	}
}

// meet follows any use of a link.
func (s *state) meet(i, j int) {
	s.introduced = max(s.introduced, min(s.node[i].roster, s.node[j].roster))
	s.node[i].start()
	s.node[j].start()
}

func (n *node) stepDown() {
	n.role, n.done = follower, false
	for k := range n.answers {
		n.answers[k] &= admitted
	}
}

func (n *node) goOut() {
	n.stance, n.leftOut, n.floors, n.heardOf, n.stayed = min(n.stance, out), 0, [2]tip{}, 0, false
	for k := range n.answers {
		n.answers[k] &^= admitted
	}
}

// admit has j answer i, which is out. Its end becomes a floor, and two such answers let i in.
func (c *check) admit(s *state, i, j int) {
	n, p := &s.node[i], &s.node[j]
	if p.stance != in && p.expects() != noSeat && n.expects() == noSeat && !p.log.tip().isBefore(max(n.log.tip(), n.floors[1])) && c.mutant != comeInFirst {
		return
	}
	if s.meet(i, j); n.stance == waiting { // so the two open a new link
		n.term, n.voted = max(n.term, p.term), true
		p.answers[s.seat(i)] &^= granted | grantedInPair | acked
	} else if p.term > n.term && c.mutant != keepTerm {
		n.learnTerm(p.term)
		n.voted = true
	}
	if n.answers[s.seat(j)] |= admitted; c.mutant != noFloor {
		n.floors[0], n.floors[1] = p.log.tip(), max(n.floors[0], n.floors[1])
	}
	if third := s.third(i, j); n.answers[third]&admitted != 0 || c.mutant == oneStayer && s.isNewcomer(i) {
		if !c.mayGoOn(s, i) && c.mutant != comeInUnasked {
			n.answers[s.seat(j)] &^= admitted
			return
		}
		n.stance, n.age = in, old
		n.answers[third] &^= admitted
		n.answers[s.seat(j)] &^= admitted
		if !c.counts(s, i) && max(n.floors[0], n.floors[1]).term() == n.term { // it has gone back
			n.stepDown()
		}
	}
}

// pair has two do without the third, whose lease has then ended, unless one of them has forgotten its promise.
func (c *check) pair(s *state, i, j int) {
	seat := s.third(i, j)
	s.node[i].leftOut, s.node[j].leftOut = uint8(seat+1), uint8(seat+1)
	forgets := func(i int) bool { return s.faults[i] == wentBack || s.hasFaultyDouble(i) }
	if !forgets(i) && !forgets(j) {
		c.endWills(s, seat)
	}
	for k := range s.count() {
		switch third := &s.node[k]; {
		case s.seat(k) != seat || third.leftOut != 0 || c.mutant == endlessLease:
		case !s.sits(k, s.node[i].roster) && !s.isSuccession(k, s.node[i].roster):
		case s.hasHeirsLease(k, s.node[i].roster) && (s.node[i].expects() == s.seat(j) || s.node[j].expects() == s.seat(i)):
		case forgets(i):
			third.answers[s.seat(j)] &^= admitted
		case forgets(j):
			third.answers[s.seat(i)] &^= admitted
		default:
			third.goOut()
		}
	}
}

func (c *check) rivals(t, u tip) bool {
	return t.position() == u.position() && t != u && c.mutant != noDigests
}

// loses reports whether the ends that i knows show that one of two rivals was never committed.
func (c *check) loses(s *state, i int, t tip) bool {
	peers := s.peers(i)
	var support [16]int // by digest
	for _, j := range [...]int{i, peers[0], peers[1]} {
		if end := s.node[j].log.tip(); end.position() == t.position() && c.linked(s, i, j) {
			if support[end&15] += 2; int(s.reigns[t.term()-1].node) == j {
				support[end&15]--
			}
		}
	}
	return slices.Max(support[:]) > support[t&15]
}

func (c *check) fallsShort(s *state, i int, end, other tip) bool {
	return end.isBefore(other) || c.rivals(end, other) && !c.loses(s, i, other)
}

func (c *check) belowFloor(s *state, i int, end tip) bool {
	f := &s.node[i].floors
	return c.fallsShort(s, i, end, f[0]) || c.fallsShort(s, i, end, f[1])
}

// misses reports whether a log with some end lacks an entry that was heard of.
func (c *check) misses(end, heardOf tip) bool { return end.isBefore(heardOf) || c.rivals(end, heardOf) }

// isFull reports whether i counts, and has all that it has heard of.
func (c *check) isFull(s *state, i int) bool {
	return c.counts(s, i) && (!c.misses(s.node[i].log.tip(), s.node[i].heardOf) || c.mutant == answerBehind)
}

func (c *check) counts(s *state, i int) bool {
	return s.node[i].stance == in && !c.belowFloor(s, i, s.node[i].log.tip())
}
