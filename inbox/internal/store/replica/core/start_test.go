package core

import (
	"testing"
	"time"
)

// killInStart ends a start at one of its writes, and reports whether it has so many.
func (m *machine) killInStart(write int) bool {
	m.startWithFuse(write)
	killed := m.process == nil
	m.disk.fuse = 0
	return killed
}

func TestAPairOutlastsKillsAtEachStepOfAStart(t *testing.T) {
	t.Parallel()
	inPair(t, func(s *sim, a, b, _ *machine) {
		m := pick(s, a, b)
		for write := 1; s.failure == nil && m.killInStart(write); write++ {
			for range s.dice.IntN(3) {
				m.killInStart(1 + s.dice.IntN(12))
			}
			m.start()
			s.expect(s.commits(5*time.Second), "the pair serves nothing")
		}
	})
}

func TestAKillInAStartLetsNoOldDiskPass(t *testing.T) {
	t.Parallel()
	inPair(t, func(s *sim, a, _, _ *machine) {
		var olds []*disk
		for write := 1; a.killInStart(write); write++ {
			olds = append(olds, a.disk.image(s.dice))
		}
		s.expect(s.commits(5*time.Second), "the pair serves nothing")
		for write := 1; a.killInStart(write); write++ {
			latest, token := a.disk, a.token
			for _, old := range olds {
				a.disk, a.token = old.image(s.dice), token
				a.start()
				s.expect(a.replica.node == nil, "a disk that lacks a write is trusted")
			}
			a.disk, a.token, latest.doubt = latest, token, Doubt{}
		}
	})
}

// withKillsInStarts has processes end as they start, often several times in a row.
func (w *storm) withKillsInStarts() {
	w.after(w.upTo(2*time.Second), func() {
		if w.over {
			return
		}
		w.withKillsInStarts()
		w.noteRecoveries()
		m := pick(w.sim, w.machines[:]...)
		for m.killInStart(1+w.dice.IntN(12)) && !m.idle {
			w.counts["kill in a start"]++
			if w.chance(0.3) {
				w.backups[m.number-1] = append(w.backups[m.number-1], m.disk.image(w.dice))
			}
		}
	})
}

func TestSimulatedStormsWithKillsInStarts(t *testing.T) {
	t.Parallel()
	playSeeds(t, []string{"write", "kill in a start", "bad disk", "trusted start"}, nil, (*storm).withKillsInStarts)
}
