package core

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
)

// A pair is stopped by the loss of either, so a leaver that runs does not step aside. It stays in until the roster
// changes, and the newcomer takes over its lease. That is a *succession*. journal/successions.md has the reasons.
//
//	S1. The leader first commits a *warning*, which names the newcomer. It proposes the move once the other stayer has that, and
//	    nothing else in that term. The leaver votes and hears as ever, but is not sent the move.
//	S2. A replica whose log ends in either *expects* the newcomer. It comes in, or pairs with the leaver, only on the *word* of
//	    that machine that it knows of no later roster. The leaver may have gone back, and so hold a seat that it has given away.
//	    A replica that expects nobody lets the longest log come in first if that does, since its own disk may be old.
//	S3. A stayer that has the move, and whose partner is the leaver, can commit nothing and is elected by no such pair.
//	    It asks the leaver to retire, which that does unless it knows of a later entry or term.
//	S4. Stayers that expect a roster stay in as they take it. The newcomer may come in without one of them: see will.go.

// These go with the seat in a stance's Moving.
const (
	warned   = 1 << 7 // the sender expects a newcomer. This also marks both entries of a succession, in their first byte.
	wordless = 1 << 6 // and it is out
	// With no seat: the sender has stayed in since before its roster. It is alone if the other stayer has been out since then.
	stayed, stayedAlone = warned, warned | 1<<5
)

const (
	// A newcomer that has not answered within probeTicks is taken to be of an earlier release, and its move is made by a pair.
	probeTicks = 3 * second / 4
	// warningTicks is the longest that a leader holds its commits back for the other stayer.
	warningTicks = 2 * second
)

// inquiry asks a machine for its word, which repeats it.
type inquiry struct {
	Version uint64        // of the asker's roster
	At      time.Duration // by the asker's clock
	Sure    bool          // in the word: no earlier process of that machine has given a lease that may still run
}

// succession is a replica's own.
type succession struct {
	inquiredAt int           // in ticks
	wordAt     time.Duration // when it had asked for the last word
	eagerUntil int           // it has led a succession, and stands at each tick until the newcomer can vote
	stay       uint8         // stayed or stayedAlone, or 0 once it has gone out
	estate
}

// encodeWarning gives the newcomer's seat no later version, so a replica of an earlier release passes over it.
func encodeWarning(own Roster, seat ID, to Machine) []byte {
	own[seat-1].Machine = to
	return encodeMove(own, warned)
}

// expected returns the seat and the newcomer of a succession that may be under way, or seat 0.
func (s *storage) expected() (seat ID, to Machine) {
	next, index := s.unfinishedMove()
	if index == 0 && len(s.entries) > 0 {
		next, _ = parseMove(s.entries[len(s.entries)-1].Data)
		index = s.last()
	}
	if s.tipAt(index).Digest&warned == 0 || !next.IsValid() || next.Version() < s.Roster.Version() {
		return 0, 0
	}
	for i := range next {
		if next[i].Machine != s.Roster[i].Machine {
			return ID(i + 1), next[i].Machine
		}
	}
	return 0, 0
}

func (r *Replica) expects(p *peer) bool {
	seat, _ := r.log.expected()
	return seat == p.id
}

// isWarning reports whether the log ends in one.
func (r *Replica) isWarning() bool {
	seat, _ := r.log.expected()
	return seat != 0 && r.moving() == 0
}

// mayWarn is the start of S1.
func (r *Replica) mayWarn() bool {
	m := r.move
	return m != nil && m.succeeds && m.answered && m.warnedAt == 0 && r.leftOut == nil
}

// isWarned is the rest of S1. An offer that is older than the warning has had no word.
func (r *Replica) isWarned() bool {
	m := r.move
	if m == nil || m.warnedAt == 0 {
		return false
	}
	stayer := r.other(r.peer(m.seat))
	s := stayer.stamp
	return r.progress(stayer).Match == r.log.last() && s.End == r.log.tip() && s.Moving == uint8(m.seat)|warned && ID(s.LeftOut) != r.id && r.leftOut != stayer
}

func (r *Replica) tickSuccession() {
	m := r.move
	if m != nil && m.succeeds && !m.answered {
		if r.inquire(m.next[m.seat-1].Machine); r.now-m.askedAt > probeTicks {
			m.succeeds = false
			r.sendReports()
		}
	}
	if r.leads() && r.isWarning() && (m == nil || r.now-m.warnedAt > warningTicks || r.leftOut != nil && r.leftOut.id != m.seat) {
		r.join() // the next term's first entry ends the warning
		r.standNow()
	}
	r.askRelease()
}

// askRelease is S3.
func (r *Replica) askRelease() {
	if next, index := r.log.unfinishedMove(); index != 0 && r.paired && r.expects(r.other(r.leftOut)) {
		r.Flush()
		r.send(r.other(r.leftOut), Control, frame{kind: kindRelease, roster: next})
	}
}

func (r *Replica) inquire(to Machine) {
	r.inquiredAt = r.now
	r.world.Send(to, Control, frame{kind: kindInquiry, inquiry: inquiry{Version: r.log.Roster.Version(), At: r.uptime()}}.encode())
}

// hasWord is S2, and asks for a word that is missing. It must be called only once all else allows the step.
func (r *Replica) hasWord() bool {
	seat, to := r.log.expected()
	if seat == 0 || r.wordAt > max(r.outAt, r.offeredAt) && r.clock-r.wordAt < leastLease {
		return true
	} else if r.inquiredAt != r.now {
		r.inquire(to)
	}
	return false
}

// mayComeIn is S2 for a replica that is out.
func (r *Replica) mayComeIn() bool {
	seat, _ := r.log.expected()
	awaitsWord := func(p *peer) bool {
		return p.stamp.Moving&wordless != 0 && r.answers(p) && !p.end.Before(r.log.end()) && !p.end.Before(r.other(p).end.Position)
	}
	return r.hasWord() && (seat != 0 || !slices.ContainsFunc(r.peers[:], awaitsWord))
}

// mayOffer is S2 for a pair, in which the leaver offers first.
func (r *Replica) mayOffer(third *peer) bool {
	partner := r.other(third)
	return !r.expects(partner) || ID(partner.stamp.LeftOut) == third.id && r.hasWord()
}

// Word returns a machine's answer to a frame about one of its groups, or nil if that is for its replica or gets none.
// It needs the latest roster that the machine knows, and for how long its process has run.
func Word(encoded []byte, known Roster, age time.Duration) []byte {
	if len(encoded) == 0 || encoded[0] != kindInquiry {
		return nil
	}
	f, err := parseFrame(encoded)
	if err != nil || known.Version() > f.inquiry.Version {
		return nil
	}
	f.kind, f.inquiry.Sure = kindWord, age > leastLease
	return f.encode()
}

func (r *Replica) readWord(sender Machine, word inquiry) {
	if r.Flush(); word.Version != r.log.Roster.Version() || word.At > r.uptime() || r.log.Retired || r.halted != nil {
		return
	}
	if m := r.move; m != nil && m.next[m.seat-1].Machine == sender {
		m.answered = true
	}
	if seat, to := r.log.expected(); seat != 0 && to == sender && word.Sure {
		r.wordAt = max(r.wordAt, word.At)
		r.checkLease()
		r.reviewStance()
	}
}

// readRelease is the end of S3.
func (r *Replica) readRelease(p *peer, next Roster, s stamp) {
	r.Flush()
	outranks := func(known tip) bool { return s.End.Before(known.Position) || s.End.rivals(known) }
	inPair := r.partner() == p.id && s.Paired && ID(s.LeftOut) == r.other(p).id
	if inPair && s.isWhole() && s.End.Term == r.log.Term && !slices.ContainsFunc(r.known(), outranks) && next.IsValid() && next == r.log.Roster.Moved(r.id, next[r.id-1].Machine) {
		if !r.holding().bound { // see learnRoster
			r.log.Origin = p.holds.origin
		}
		r.takeRoster(next)
		r.tellRoster(r.machineOf(p))
	}
}

// known lists the entries that this replica helps no log to do without.
func (r *Replica) known() []tip {
	return []tip{r.log.tip(), r.peers[0].floor, r.peers[1].floor, r.heardOf}
}

// foresees is S4: a roster is that of the succession which this replica expects.
func (r *Replica) foresees(next Roster) bool {
	seat, to := r.log.expected()
	return seat != 0 && next == r.log.Roster.Moved(seat, to)
}

func (r *Replica) isEager() bool {
	return r.now < r.eagerUntil && r.leader() == 0 && r.node.BasicStatus().RaftState != raft.StateCandidate
}
