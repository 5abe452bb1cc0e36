package core

import (
	"slices"
	"time"

	"lanternpost/inbox/internal/store/replica/raftlog"
)

// This file does what a host does around a replica: it gossips, starts newcomers, erases retired replicas, and asks for moves.

// addSpares needs a store that has begun, since nobody has leave to begin one from then on.
func (s *sim) addSpares(gossipGap time.Duration) (first, second *machine) {
	s.waitsToBegin = true
	for len(s.all) < mostMachines {
		s.addMachine().start()
	}
	s.gossipGap = gossipGap
	s.gossip()
	return s.all[3], s.all[4]
}

func (m *machine) runs() bool { return (m.process != nil || m.idle) && m.sim.now >= m.pausedUntil }

// gossip has each machine tell some others what it knows.
func (s *sim) gossip() {
	for _, from := range s.all {
		if !from.runs() {
			continue
		} else if from.process != nil {
			if own, ok := from.replica.Notice(); ok {
				from.hear(own)
			}
		}
		for _, to := range s.all {
			if told := from.disk.notice; to != from && s.now >= from.cutUntil[to.number-1] && s.chance(0.7) {
				s.after(s.upTo(s.gossipGap), func() { to.hear(told) })
			}
		}
	}
	s.after(s.upTo(2*s.gossipGap), s.gossip)
}

func (m *machine) hear(n Notice) {
	if !m.runs() {
		return
	}
	old := m.disk.notice
	if n.Roster.Version() > old.Roster.Version() || n.Roster == old.Roster && n.Settled {
		m.disk.notice = n
	}
	if p := m.process; p == nil {
		m.start()
	} else if p.replica.Status().Erasable {
		m.erase()
	} else {
		p.later(0, func() { p.replica.Hear(n) })
	}
}

// giveWord answers for a machine, whether or not that has a replica.
func (m *machine) giveWord(to *machine, inquiry []byte, sentAt time.Duration) {
	if !m.runs() || m.isOld || sentAt < m.spent[to.number-1] {
		return
	}
	if word := Word(inquiry, m.disk.notice.Roster, m.sim.now-m.startedAt); word != nil {
		(&process{machine: m, syncs: m.disk.syncs}).Send(to.number, Control, word)
	}
}

// erase keeps the token, as a host may.
func (m *machine) erase() {
	notice := m.disk.notice
	m.disk = newDisk()
	m.disk.notice = notice
	m.sim.counts["erasing"]++
	m.start()
}

// noteRoster checks that a version has one roster, and seats the machines of a new one.
func (s *sim) noteRoster(next Roster) {
	if version := next.Version(); version < uint64(len(s.rosters)) {
		s.expect(s.rosters[version] == next, "a version has two rosters")
		return
	} else if version > uint64(len(s.rosters)) || !s.has(next[0].Machine) || !s.has(next[1].Machine) || !s.has(next[2].Machine) {
		s.fail("no move leads to the roster %v", next)
		return
	}
	for i, seat := range next {
		if seat != s.roster[i] {
			s.counts[map[bool]string{true: "move", false: "healing"}[s.machines[i].process != nil]]++
			if slices.ContainsFunc(s.machines[:], func(m *machine) bool { return m.process != nil && m.replica.eagerUntil > m.replica.now }) {
				s.counts["succession"]++
			}
			if slices.ContainsFunc(s.rosters, func(r Roster) bool { return r.SeatOf(seat.Machine) != 0 }) {
				s.counts["move back"]++
			}
		}
		s.machines[i] = s.all[seat.Machine-1]
		s.machines[i].id = ID(i + 1)
	}
	s.roster, s.rosters = next, append(s.rosters, next)
}

// wasLeaverOn reports whether a move has taken a machine's seat under the roster of a disk, or that gives it none.
func (m *machine) wasLeaverOn(d *disk) bool {
	saved, _ := raftlog.Read(d, "")
	known := firstRoster
	if d.notice.Roster.IsValid() {
		known = d.notice.Roster
	}
	roster, retired := RosterOf(saved, known)
	seat, next := roster.SeatOf(m.number), int(roster.Version())+1
	if retired || seat == 0 {
		return m.sim.roster.SeatOf(m.number) == 0
	}
	return next < len(m.sim.rosters) && m.sim.rosters[next][seat-1] != roster[seat-1] && m.sim.roster.SeatOf(m.number) == 0
}

// isHarmless reports whether a machine has been removed, and its disk no longer counts as a bad one.
func (m *machine) isHarmless() bool {
	return m.sim.roster.SeatOf(m.number) == 0 && m.wasLeaverOn(m.disk)
}

// askMove asks one machine, if it thinks that it leads.
func (m *machine) askMove(seat ID, to *machine, done func(error)) {
	if p := m.process; p != nil && p.shown.State != nil {
		term := p.shown.Term
		p.later(0, func() { p.replica.Move(term, seat, to.number, done) })
	}
}

// move keeps asking until the roster says so, and reports whether it did within a limit.
func (s *sim) move(from, to *machine, limit time.Duration) bool {
	seat, next := s.roster.SeatOf(from.number), s.now
	return s.await(limit, func() bool {
		if leader := s.leader(); leader != nil && s.now >= next && s.roster.SeatOf(from.number) != 0 {
			next = s.now + 100*time.Millisecond
			leader.askMove(seat, to, func(error) {})
		}
		return s.roster.SeatOf(to.number) == seat
	})
}

// isAtRest reports whether the roster's three are whole, and no other machine that runs has a replica.
func (s *sim) isAtRest() bool {
	return s.isWhole() && !slices.ContainsFunc(s.all, func(m *machine) bool { return m.process != nil && s.roster.SeatOf(m.number) == 0 })
}

// withMoves asks for a move of any seat to any machine, dead or not, of whichever machines think that they lead.
func (w *storm) withMoves() {
	w.settle()
	w.addSpares(pick(w.sim, 50*time.Millisecond, 300*time.Millisecond, 2*time.Second))
	w.lull = max(w.lull, pick(w.sim, 0, time.Second, 3*time.Second))
	pick(w.sim, w.all...).isOld = w.chance(0.3)
	w.planMoves(pick(w.sim, 100*time.Millisecond, 500*time.Millisecond))
	w.ambushMoves(pick(w.sim, 0, 0.3, 0.8))
}

func (w *storm) planMoves(gap time.Duration) {
	w.after(w.upTo(2*gap), func() {
		if w.over {
			w.gossipGap = 100 * time.Millisecond
			return
		}
		for _, m := range w.all {
			m.askMove(pick[ID](w.sim, 1, 2, 3), pick(w.sim, w.all...), func(error) {})
		}
		if m := pick(w.sim, w.all...); w.roster.SeatOf(m.number) == 0 && w.chance(0.2) {
			w.restore(m, pick(w.sim, w.backups[m.number-1]...))
		} else if m.process != nil {
			w.backups[m.number-1] = append(w.backups[m.number-1], m.disk.image(w.dice))
		}
		w.planMoves(gap)
	})
}

// ambushMoves strikes as a move is proposed, and as its roster is first taken.
func (w *storm) ambushMoves(chance float64) {
	isProposed := func(m *machine) bool { return m.process != nil && m.replica.stance().Moving&^warned != 0 }
	var look func(proposed bool, roster Roster)
	look = func(proposed bool, roster Roster) {
		now := slices.ContainsFunc(w.machines[:], isProposed)
		if w.over {
			return
		} else if (now && !proposed || roster != w.roster) && w.chance(chance) {
			w.counts["fault in a move"]++
			w.fault(pick(w.sim, w.all...))
		}
		roster = w.roster
		w.after(w.upTo(6*time.Millisecond), func() { look(now, roster) })
	}
	look(false, w.roster)
}
