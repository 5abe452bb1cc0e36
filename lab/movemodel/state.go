package main

import (
	"fmt"
	"math/bits"
	"strings"
)

const (
	seats    = 3
	maxMoves = 2
	nodes    = seats + maxMoves // A, B and C found the group. D comes with the first move, and E with the second.
	maxTerms = 4
	noSeat   = -1
)

// entries is a log with a byte for each entry, the first lowest. That has its term, its kind, and one more than the seat that it names.
type entries uint64

// kind says what an entry does with a seat.
type kind uint8

const (
	inPair   kind = iota << 2 // a move that the stayers make alone, or with no seat any other entry
	warning                   // of a succession
	succeeds                  // the move that follows a warning
	kindBits = 3 << 2
)

func (l entries) length() int          { return (bits.Len64(uint64(l)) + 7) / 8 }
func (l entries) first(n int) entries  { return l & (1<<(8*n) - 1) }
func (l entries) holds(p entries) bool { return l.first(p.length()) == p }
func (l entries) before() entries      { return l.first(l.length() - 1) }

func (l entries) moves() int { return bits.OnesCount64(uint64((l|l>>1)&^(l>>2)) & 0x0101010101010101) }

func (l entries) add(term uint8, k kind, seat int) entries {
	return l | entries(int(term)<<4|int(k)|(seat+1))<<(8*l.length())
}

func (l entries) tip() tip {
	if l == 0 {
		return 0
	}
	last := tip(l >> (8 * (l.length() - 1)))
	return last>>4<<8 | tip(l.length())<<4 | last&15
}

// move returns the log's nth move, or 0.
func (l entries) move(n int) tip {
	if l.moves() < n {
		return 0
	}
	for l.before().moves() >= n {
		l = l.before()
	}
	return l.tip()
}

func (l entries) String() string {
	var texts []string
	for ; l != 0; l >>= 8 {
		texts = append(texts, fmt.Sprint(uint8(l)>>4, [...]string{"", "a", "b", "c"}[l&3], [...]string{"", "?", "!"}[l&kindBits>>2]))
	}
	return fmt.Sprint(texts)
}

// tip is the end of a log: its term, its index and, as its digest, its kind and seat.
type tip uint16

func (t tip) term() uint8         { return uint8(t >> 8) }
func (t tip) position() tip       { return t >> 4 }
func (t tip) kind() kind          { return kind(t & kindBits) }
func (t tip) seat() int           { return int(t&3) - 1 }
func (t tip) isBefore(u tip) bool { return t.position() < u.position() }

type role uint8

const (
	follower role = iota
	candidate
	leader
)

type stance uint8

const (
	absent  stance = iota // it has retired, or lost its disk
	waiting               // it is out, on a disk for which no token vouches
	out
	in
)

// answers are what a peer has said. They may be used at any later time, whatever has become of that peer.
type answers uint8

const (
	admitted answers = 1 << iota
	granted
	grantedInPair
	acked
	heard
	heardInPair
)

type node struct {
	log     entries
	floors  [2]tip
	heardOf tip // an entry that its log has yet to reach
	answers [seats]answers
	term    uint8
	voted   bool
	roster  uint8 // how many moves it knows to be committed
	role    role
	stance  stance
	leftOut uint8 // one more than the seat that its pair does without
	done    bool  // it leads, and has committed its last entry
	stayed  bool  // in, since before a succession
	age     age
}

func (n *node) leavesOut(seat int) bool { return int(n.leftOut) == seat+1 }

// fault is known only to the checker.
type fault uint8

const (
	badDisk      fault = 1 + iota // until it has recovered
	missedRoster                  // until it takes one
	wentBack                      // with its memory, until the next commit
	mending                       // and then until all three are current
)

// reign is the log of a term's leader, which node that was, and under which roster.
type reign struct {
	log          entries
	node, roster uint8
}

type state struct {
	node       [nodes]node
	reigns     [maxTerms]reign
	saved      entries       // all that has been committed
	moved      [maxMoves]tip // the entry of each roster
	wills      [maxMoves]will
	faults     [nodes]fault
	latest     uint8 // the number of moves that have a roster
	introduced uint8 // the latest roster under which both stayers have linked
	twice      bool  // a term has had two leaders
	undone     bool  // a commit has contradicted an earlier one
}

var others = [seats][seats - 1]int{{1, 2}, {0, 2}, {0, 1}}

// joined returns the first roster that has node i.
func joined(i int) uint8 { return uint8(max(0, i-seats+1)) }

func (s *state) count() int { return seats + int(s.latest) }

func (s *state) seat(i int) int {
	if i < seats {
		return i
	}
	return s.moved[i-seats].seat()
}

func (s *state) tenant(seat int, roster uint8) int {
	for move := int(roster); move > 0; move-- {
		if s.moved[move-1].seat() == seat {
			return seats + move - 1
		}
	}
	return seat
}

func (s *state) sits(i int, roster uint8) bool { return s.tenant(s.seat(i), roster) == i }

// peers are those whom node i takes for its peers.
func (s *state) peers(i int) [seats - 1]int {
	o, roster := others[s.seat(i)], s.node[i].roster
	return [...]int{s.tenant(o[0], roster), s.tenant(o[1], roster)}
}

// third returns the seat that neither of two nodes has.
func (s *state) third(i, j int) int { return seats - s.seat(i) - s.seat(j) }

func (s *state) String() string {
	var b strings.Builder
	for i, n := range s.node[:s.count()] {
		text := fmt.Sprintf("%c %s%s r%d t%d %v%s%s", 'A'+i, [...]string{"absent", "waits", "out", "in"}[n.stance], [...]string{"", " stands", " LEADS"}[n.role],
			n.roster, n.term, n.log, [...]string{"", " -a", " -b", " -c"}[n.leftOut], [...]string{"", " bad", " bad", " back", " back"}[s.faults[i]])
		fmt.Fprintf(&b, "%-36s", text)
	}
	return b.String() + "saved " + s.saved.String()
}
