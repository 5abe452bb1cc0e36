package core

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"
)

// uplink is a machine's slow outgoing line. Each connection queues by itself, and each class within it.
type uplink struct {
	latency      [mostMachines]time.Duration
	byteTime     [Classes]time.Duration
	stalledUntil [mostMachines]time.Duration
	busyUntil    [mostMachines][Classes]time.Duration
}

func (u *uplink) delay(now time.Duration, to Machine, class Class, bytes int) time.Duration {
	busy := &u.busyUntil[to-1][class]
	*busy = max(*busy, now, u.stalledUntil[to-1]) + time.Duration(bytes)*u.byteTime[class]
	return *busy - now + u.latency[to-1]
}

// stallUplink stops one connection or another for a while, as lost packets do.
func (m *machine) stallUplink(longest time.Duration) {
	if s, u := m.sim, m.uplink; u != nil {
		a, b := m.others()
		u.stalledUntil[pick(s, a, b).number-1] = s.now + s.upTo(longest)
		s.after(s.upTo(2*longest), func() { m.stallUplink(longest) })
	}
}

// flap lets what a peer sends through for only a moment every few seconds.
func (m *machine) flap(from *machine, closedFor time.Duration) {
	if s := m.sim; m.uplink != nil {
		from.cutUntil[m.number-1] = s.now + closedFor
		s.after(closedFor+s.upTo(400*time.Millisecond), func() { m.flap(from, 3*time.Second) })
	}
}

func evenly(latency time.Duration) (all [mostMachines]time.Duration) {
	for i := range all {
		all[i] = latency
	}
	return all
}

var slowUplinks = map[string]func(m *machine){
	"is late": func(m *machine) { m.uplink.latency = evenly(500*time.Millisecond + m.sim.upTo(3*time.Second)) },
	"is ever later": func(m *machine) {
		m.uplink.byteTime = [Classes]time.Duration{pick(m.sim, time.Millisecond, 4*time.Millisecond), time.Second, time.Second}
	},
	"holds entries": func(m *machine) {
		m.uplink.latency, m.uplink.byteTime[Entries] = evenly(500*time.Millisecond), time.Second
	},
	"is late to one": func(m *machine) {
		a, _ := m.others()
		m.uplink.latency[a.number-1] = time.Second + m.sim.upTo(3*time.Second)
	},
	"hears in flaps": func(m *machine) {
		a, b := m.others()
		m.flap(a, m.sim.upTo(3*time.Second))
		m.flap(b, m.sim.upTo(3*time.Second))
	},
	"stalls": func(m *machine) { m.stallUplink(4 * time.Second) },
	"is late, stalls and holds entries": func(m *machine) {
		m.uplink.latency, m.uplink.byteTime[Entries] = evenly(500*time.Millisecond), 50*time.Millisecond
		m.stallUplink(2 * time.Second)
	},
}

// The slow machine dies at any moment, and the other two never have a fault.
func TestOneSlowUplinkStopsNothing(t *testing.T) {
	t.Parallel()
	for name, slowDown := range slowUplinks {
		t.Run("it "+name, func(t *testing.T) {
			t.Parallel()
			inCalmWith(t, *seeds/4, func(s *sim, leader, a, _ *machine) {
				slow := pick(s, leader, leader, a)
				s.load(100 * time.Millisecond)
				s.pass(time.Second)
				slow.uplink = new(uplink)
				slowDown(slow)
				gap := s.longestGap(func() { s.pass(s.upTo(20 * time.Second)) })
				s.expect(gap < 4*time.Second, fmt.Sprint("writes wait for ", gap))
				slow.kill()
				inQueue := slow.uplink.latency[0] + slow.uplink.latency[1] + slow.uplink.latency[2] // which still arrives
				s.expect(s.commits(7*time.Second+inQueue/3), "the two do not go on after its death")
			})
		})
	}
}

// A follower that hears its leader well, and is not heard, must not step aside before the lateness of its link shows.
func TestALeaderThatGoesDeafToOnePeerAndThenTheOtherStopsNothing(t *testing.T) {
	t.Parallel()
	inCalmWith(t, 60, func(s *sim, leader, a, b *machine) {
		s.load(50 * time.Millisecond)
		s.pass(time.Second)
		gap := s.longestGap(func() {
			a.cutUntil[leader.number-1] = s.now + time.Hour
			s.pass(s.upTo(3 * time.Second))
			b.cutUntil[leader.number-1] = s.now + time.Hour
			s.pass(8 * time.Second)
		})
		s.expect(gap < 5*time.Second, fmt.Sprint("writes wait for ", gap))
	})
}

// withSlowUplinks gives one machine at a time a slow outgoing line.
func (w *storm) withSlowUplinks() {
	w.lull = max(w.lull, pick(w.sim, time.Second, 10*time.Second))
	for _, at := range []time.Duration{time.Second, 10 * time.Second} {
		w.after(at, func() {
			if w.chance(0.7) { // or else all three seem slow
				w.weather = weather{}
			}
			slow := pick(w.sim, cmp.Or(w.leader(), w.machines[0]), pick(w.sim, w.machines[:]...))
			slow.uplink = new(uplink)
			slowUplinks[pick(w.sim, slices.Sorted(maps.Keys(slowUplinks))...)](slow)
			w.counts["slow uplink"]++
			w.after(8*time.Second, func() { slow.uplink = nil })
		})
	}
}

func TestSimulatedStormsWithSlowUplinks(t *testing.T) {
	t.Parallel()
	playSeeds(t, []string{"write", "pair", "slow uplink"}, []string{"going back"}, (*storm).withMemories, (*storm).withSlowUplinks)
}

func TestOnlyTheMachineWithTheSlowLineFindsItselfDelayed(t *testing.T) {
	t.Parallel()
	inCalmWith(t, 20, func(s *sim, leader, a, _ *machine) {
		slow, shared := pick(s, leader, a), s.chance(0.3)
		s.load(100 * time.Millisecond)
		s.pass(time.Second)
		for _, m := range s.machines[:3] {
			if m == slow || shared {
				m.uplink = &uplink{latency: evenly(1200 * time.Millisecond)}
			}
		}
		for began := s.now; s.now < began+5*time.Second; s.pass(Tick) {
			for _, m := range s.machines[:3] {
				is, should := m.replica.Status().Delayed, m == slow && !shared
				s.expect(is == should || should && s.now < began+2*time.Second, fmt.Sprint("machine ", m.number, " is wrong about its line"))
			}
		}
	})
}

func TestAFarOrSlowReplicaComesInAgainAndOutlastsADeath(t *testing.T) {
	t.Parallel()
	for name, slowDown := range map[string]func(*machine){
		"550 ms away":     func(m *machine) { m.lag = 275 * time.Millisecond },
		"700 ms away":     func(m *machine) { m.lag = 350 * time.Millisecond },
		"950 ms away":     func(m *machine) { m.lag = 475 * time.Millisecond },
		"syncs in 400 ms": func(m *machine) { m.syncTime = 400 * time.Millisecond },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			inCalmWith(t, 10, func(s *sim, leader, a, _ *machine) {
				far := pick(s, leader, a)
				if slowDown(far); far.lag > 0 {
					s.pass(2 * time.Duration(tripTicks) * Tick)
				}
				s.load(pick(s, 100*time.Millisecond, time.Second))
				if s.pass(5 * time.Second); s.chance(0.5) {
					far.pausedUntil = s.now + 4*time.Second
				} else {
					far.kill()
					s.after(4*time.Second, far.start)
				}
				s.pass(20*time.Second + s.upTo(5*time.Second))
				s.expect(!far.replica.out, "it stays out")
				x, y := far.others()
				pick(s, x, y).kill()
				s.expect(s.commits(15*time.Second), "the two do not go on")
			})
		})
	}
}

func TestAFollowerStaysInIfItsLeaderDiesAfterOneComplaint(t *testing.T) {
	t.Parallel()
	inCalmWith(t, 20, func(s *sim, leader, a, _ *machine) {
		s.load(20 * time.Millisecond)
		s.loses = func(from, to *machine, f frame) bool {
			return from == a && to == leader && f.kind != kindReport || to == a && f.kind != kindReport
		}
		s.expect(s.await(2*time.Second, func() bool { return a.replica.peer(leader.id).report.Waits }), "the leader does not wait for it")
		s.loses = nil
		leader.kill()
		s.expect(s.commits(5*time.Second), "the two do not go on")
	})
}
