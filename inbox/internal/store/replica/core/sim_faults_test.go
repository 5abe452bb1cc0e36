package core

import (
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"lanternpost/internal/base/kv"
)

// storm makes faults at random. It keeps to what the guard allows: one bad disk at a time, until its replica has recovered.
type storm struct {
	*sim
	over    bool
	spared  bool               // no disk goes bad
	bad     [mostMachines]bool // by number
	lull    time.Duration      // is added to the time between faults
	backups [mostMachines][]*disk
	// wentBack is the last that did so with its memory, before nextVersion was made.
	wentBack    *machine
	nextVersion int
}

func pick[T any](s *sim, choices ...T) T { return choices[s.dice.IntN(len(choices))] }

// play is one run: a storm, and then calm in which the group must recover and erase.
func play(seed uint64, m mutant, additions ...func(*storm)) *sim {
	grown := seed%4 == 0
	s := newSim(seed, grown, m)
	w := &storm{sim: s, bad: [mostMachines]bool{false, grown, grown}}
	for _, add := range additions {
		add(w)
	}
	s.weather = weather{pick(s, 0, 0.01, 0.2), pick(s, 0, 0.02, 0.2), pick(s, 0, 0.02, 0.2), pick(s, 0, 0, 0.01)}
	for i, m := range s.all {
		w.backups[i] = []*disk{newDisk()}
		m.syncTime = pick(s, 0, 0, time.Millisecond, 30*time.Millisecond)
		m.onCrash = func() { w.crash(m) }
	}
	s.load(pick(s, 20*time.Millisecond, 100*time.Millisecond, 500*time.Millisecond))
	w.strike(w.lull + pick(s, 100*time.Millisecond, 400*time.Millisecond, time.Second))
	w.ambush(pick(s, 0, 0.1, 0.4))
	if m == whole { // a mutant must do worse than that
		s.isBad = func(m Machine) bool { return w.bad[m-1] }
	}
	s.pass(20 * time.Second)
	w.calm()
	s.settle()
	s.gap = time.Second
	s.pass(11 * time.Second) // for the last late frames
	s.settle(kv.Pair{Key: secretKey, Value: secret})
	s.expect(s.await(10*time.Second, s.isAtRest), "a replica stays out, or a retired one stays")
	s.checkErasing(time.Second)
	for _, m := range s.machines {
		if grown && s.failure == nil && m.replica.state.State.(*memory).rows["lone"] == nil {
			s.fail("replica %d lacks what the lone store had", m.id)
		}
	}
	return s
}

// busy adds keys that share prefixes, frequent erasing, and restarts with a hand-over. A bad disk needs
// the whole state, so only runs without one have many snapshots of changes.
func (w *storm) busy() {
	w.manyKeys, w.spared = w.chance(0.5), w.chance(0.5)
	w.lull = pick(w.sim, 0, 2*time.Second, 10*time.Second)
	for _, at := range []time.Duration{time.Second, 6 * time.Second, 11 * time.Second, 16 * time.Second} { // for long enough that a pair forms, and the third falls behind
		w.after(at+w.upTo(time.Second), func() { pick(w.sim, w.machines[:]...).cutOff(2500*time.Millisecond + w.upTo(2*time.Second)) })
	}
	w.churn()
}

func (w *storm) churn() {
	w.after(w.upTo(time.Second), func() {
		if w.over {
			return
		}
		if leader := w.leader(); leader != nil && w.chance(0.85) {
			leader.reclaim(func(error) {})
		} else if leader != nil {
			w.leave(leader)
		}
		w.churn()
	})
}

func (w *storm) leave(m *machine) {
	p := m.process
	p.later(0, p.replica.Leave)
	w.after(w.while(), func() {
		if m.process != p {
			return
		}
		w.noteRecoveries()
		w.counts["leaving"]++
		m.kill()
		w.restart(m)
	})
}

func (w *storm) calm() {
	w.over, w.weather, w.onSend = true, weather{}, nil
	for _, m := range w.all {
		m.cutUntil, m.pausedUntil, m.stuckUntil, m.syncTime, m.disk.fuse = [mostMachines]time.Duration{}, 0, 0, 0, 0
		if m.process == nil || m.replica.leaving {
			m.start()
		}
	}
}

func (w *storm) while() time.Duration {
	return w.upTo(pick(w.sim, 50*time.Millisecond, time.Second, 5*time.Second))
}

func (w *storm) strike(gap time.Duration) {
	w.after(w.upTo(2*gap), func() {
		if !w.over {
			w.fault(pick(w.sim, slices.Concat(w.machines[:], w.all[3:])...))
			w.strike(gap)
		}
	})
}

// ambush strikes during elections, where a random time seldom does.
func (w *storm) ambush(chance float64) {
	w.onSend = func(from *machine, f frame) {
		if kind := f.message.GetType(); f.kind != kindRaft || kind != pb.MsgVote && kind != pb.MsgVoteResp || !w.chance(chance) {
			return
		}
		victim, _ := from.others()
		w.after(w.upTo(pick(w.sim, 3*time.Millisecond, 30*time.Millisecond)), func() {
			if !w.over {
				w.fault(pick(w.sim, from, from, victim))
			}
		})
	}
}

func (w *storm) fault(m *machine) {
	a, b := m.others()
	switch w.dice.IntN(17) {
	case 0:
		w.crash(m)
	case 1, 2:
		m.disk.fuse = 1 + w.dice.IntN(12)
	case 3:
		m.pausedUntil = w.now + w.while()
	case 4:
		m.cutOff(w.while())
	case 5, 6:
		w.isolate(m, pick(w.sim, a, b), 2*w.while())
	case 7:
		m.cutUntil[pick(w.sim, a, b).number-1] = w.now + w.while()
	case 8, 9:
		w.backups[m.number-1] = append(w.backups[m.number-1], m.disk.image(w.dice))
	case 10:
		if leader := w.leader(); leader != nil {
			leader.reclaim(func(error) {})
		}
	case 11:
		if w.chance(0.2) {
			w.crash(m)
			w.crash(a)
			w.crash(b)
		} else {
			m.stuckUntil = w.now + w.while()
		}
	case 12:
		w.twoLeaders()
	default:
		backups := w.backups[m.number-1]
		w.restore(m, pick(w.sim, backups[len(backups)-1], pick(w.sim, backups...)))
	}
}

// when does something as soon as a condition holds, if that is within a few seconds.
func (w *storm) when(holds func() bool, do func()) {
	var look func()
	end := w.now + 3*time.Second
	look = func() {
		if w.over || w.now > end {
			return
		} else if holds() {
			do()
		} else {
			w.after(time.Millisecond, look)
		}
	}
	look()
}

// twoLeaders pauses a leader until there is another. The third machine then forgets that one, and hears from both.
func (w *storm) twoLeaders() {
	old := w.leader()
	if old == nil {
		return
	}
	a, b := old.others()
	images := map[*machine]*disk{a: a.disk.image(w.dice), b: b.disk.image(w.dice)}
	old.pausedUntil = w.now + 2*time.Second
	old.cutOff(4 * time.Second)
	w.when(func() bool { return w.leader() == a || w.leader() == b }, func() {
		next, third := a, b
		if w.leader() == b {
			next, third = b, a
		}
		w.restore(third, images[third])
		w.when(func() bool { return third.process != nil && third.replica.peer(next.id).met }, func() {
			w.isolate(third, next, 2*time.Second)
			w.isolate(third, old, 0)
		})
	})
}

func (w *storm) noteRecoveries() {
	for i, m := range w.all {
		if m != w.wentBack {
			w.bad[i] = w.bad[i] && !m.recovered() && !m.isHarmless()
		} else if w.latest >= w.nextVersion && w.isWhole() && w.allHave(w.latest) {
			if w.bad[i], w.wentBack = false, nil; !m.hasItsPasses() {
				w.counts["unnoticed return"]++
				w.unawareUntil = w.now + time.Second
			}
		}
	}
}

func (w *storm) crash(m *machine) {
	if w.noteRecoveries(); w.chance(0.5) {
		m.kill()
	} else {
		w.counts["power cut"]++
		m.cutPower()
	}
	w.restart(m)
}

func (w *storm) restart(m *machine) {
	w.after(w.while()/time.Duration(pick(w.sim, 1, 20)), func() {
		if m.process == nil {
			m.start()
		}
	})
}

// restore brings a machine back with an old or empty disk, with or without a reboot.
func (w *storm) restore(m *machine, backup *disk) {
	w.noteRecoveries()
	others, free := w.bad, m.wasLeaverOn(backup)
	if others[m.number-1] = false; w.spared || w.wentBack == m || others != [mostMachines]bool{} && !free {
		return
	}
	if m.kill(); w.chance(0.5) {
		m.cutPower()
	}
	m.disk, w.bad[m.number-1] = backup.image(w.dice), !free
	w.badDisks++
	w.counts["bad disk"]++
	w.restart(m)
}
