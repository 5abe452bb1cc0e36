package core

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"
	"testing"
	"time"

	"lanternpost/inbox/internal/store/replica/raftlog"
)

// doubleStorm has two machines go back at about one time. The third keeps its disk and its power, so nothing that it
// has had a sign of may be missing from an answer, unless the shard is held first.
type doubleStorm struct {
	*storm
	third    *machine
	versions map[tip]int
	seen     int                 // the last version that the third has heard of or committed
	asked    map[*machine]uint64 // the term in which each last asked whether to hold
	held     bool
}

// watch follows each step. As in a store, a leader asks whether to hold before it serves.
func (w *doubleStorm) watch(m *machine) {
	r := m.replica
	if last := len(r.log.entries) - 1; last >= 0 {
		writes, _ := new(Mark).pass(r.log.entries[last])
		for _, write := range writes {
			if bytes.Equal(write.Key, versionKey) {
				version, _ := binary.Uvarint(write.Value)
				w.versions[r.log.tip()] = int(version)
			}
		}
	}
	if m == w.third {
		w.seen = max(w.seen, w.versions[r.heardOf], w.versions[r.log.tipAt(r.log.Commit)])
	}
	if m.shown.State != nil && w.asked[m] != m.shown.Term {
		w.asked[m], w.held = m.shown.Term, w.held || r.AskOld() != 0
	}
}

// trouble makes only faults that take nothing from a disk or a token.
func (w *doubleStorm) trouble(gap time.Duration) {
	w.after(w.upTo(2*gap), func() {
		if w.over {
			return
		}
		m := pick(w.sim, w.third, pick(w.sim, w.machines[:]...))
		switch a, b := m.others(); w.dice.IntN(5) {
		case 0:
			m.kill()
			w.restart(m)
		case 1:
			m.pausedUntil = w.now + w.while()
		case 2:
			m.cutOff(w.while())
		case 3:
			w.isolate(m, pick(w.sim, a, b), w.while())
		case 4:
			m.cutUntil[pick(w.sim, a, b).number-1] = w.now + w.while()
		}
		w.trouble(gap)
	})
}

// replaceThird makes the third a newcomer, which may be filled slowly.
func (w *doubleStorm) replaceThird() {
	spare, _ := w.addSpares(100 * time.Millisecond)
	spare.byteTime = pick(w.sim, 0, 2*time.Millisecond)
	w.pass(2 * time.Second)
	w.expect(w.move(w.third, spare, 10*time.Second), "the seat does not move")
	w.third = spare
}

// takeBoth never lets both keep their memory, since those two could pair up while the third is away.
func (w *doubleStorm) takeBoth() {
	a, b := w.third.others()
	if w.chance(0.5) {
		a, b = b, a
	}
	ways := slices.Sorted(maps.Keys(setbacks))
	first := pick(w.sim, ways...)
	second := pick(w.sim, slices.DeleteFunc(ways, func(way string) bool { return way == "memory" && way == first })...)
	backs := []func(){setbacks[first](a), setbacks[second](b)}
	if w.chance(0.7) {
		w.loses = func(_, to *machine, f frame) bool { return to == w.third && len(f.message.GetEntries()) > 0 }
	}
	for i, wait := range []time.Duration{w.while(), w.upTo(pick(w.sim, time.Millisecond, 100*time.Millisecond, time.Second))} {
		w.pass(wait)
		backs[i]()
		w.badDisks++
	}
	if w.loses = nil; w.follows(w.latest, w.seen) {
		w.latest = w.seen
	}
	w.forgetTerms()
}

// forgetTerms allows terms and indexes to be used again. One that leads on has already asked.
func (w *doubleStorm) forgetTerms() {
	clear(w.digests)
	clear(w.leaders)
	clear(w.asked)
	for _, m := range w.machines {
		if m.process != nil && m.shown.State != nil {
			w.asked[m] = m.shown.Term
		}
	}
}

// hasNothingToServe reports whether all three are empty, or a snapshot has taken one's state past the end of every log.
func (w *doubleStorm) hasNothingToServe() bool {
	var ends, aheads []raftlog.Position
	for _, m := range w.machines {
		if m.process != nil {
			ends, aheads = append(ends, m.replica.log.end()), append(aheads, m.replica.handed.Ahead)
		}
	}
	reached := func(ahead raftlog.Position) bool {
		return slices.ContainsFunc(ends, func(end raftlog.Position) bool { return end.Index > 0 && !end.Before(ahead) })
	}
	return slices.ContainsFunc(aheads, func(ahead raftlog.Position) bool { return !reached(ahead) })
}

// resume plays the hold and the operator's word. The shard must then serve, and no later trouble may cause another hold.
func (w *doubleStorm) resume() {
	w.latest, w.gap = 0, time.Second
	w.onStep = func(m *machine) {
		if m.shown.State != nil && m.replica.AskOld() != 0 {
			m.replica.NoteHeld(m.shown.Term)
		}
	}
	doubts := func() bool {
		return slices.ContainsFunc(w.machines[:], func(m *machine) bool { return m.disk.doubt != Doubt{} })
	}
	w.settle()
	w.pass(11 * time.Second) // for the last late frames
	w.expect(w.isWhole() && !doubts(), "the doubt stays")
	w.third.pausedUntil, w.over = w.now+3*time.Second, false
	w.trouble(time.Second)
	w.expect(!w.await(8*time.Second, doubts), "the doubt returns")
}

func playDoubleStorm(seed uint64) *sim {
	s := newSim(seed, false, whole)
	s.settle()
	w := &doubleStorm{storm: &storm{sim: s}, third: pick(s, s.all...), versions: map[tip]int{}, asked: map[*machine]uint64{}}
	s.waitsToBegin, s.onStep = true, w.watch
	if s.load(pick(s, 20*time.Millisecond, 100*time.Millisecond)); s.chance(0.3) {
		w.replaceThird()
	}
	s.weather = weather{pick(s, 0, 0.01, 0.2), pick(s, 0, 0.02, 0.2), pick(s, 0, 0.02, 0.2), 0}
	w.third.syncTime = pick(s, 0, 30*time.Millisecond, 300*time.Millisecond)
	w.trouble(pick(s, 300*time.Millisecond, time.Second, 5*time.Second))
	s.pass(s.upTo(3 * time.Second))
	w.takeBoth()
	s.await(5*time.Second, func() bool { return w.held })
	w.calm()
	w.third.byteTime = 0
	before := s.counts["write"]
	switch ends := s.await(30*time.Second, func() bool { return w.held || s.counts["write"] > before+5 && s.isWhole() }); {
	case !ends:
		s.expect(w.hasNothingToServe(), "the shard neither serves nor is held")
		s.counts["stop"]++
	case w.held:
		w.resume()
		s.counts["hold"]++
	default:
		s.counts["service"]++
	}
	return s
}

func TestSimulatedStormsWithTwoBadDisks(t *testing.T) {
	t.Parallel()
	playEach(t, *seeds, nil, []string{"hold", "service"}, playDoubleStorm)
}
