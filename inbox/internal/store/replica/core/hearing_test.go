package core

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"lanternpost/inbox/internal/store/replica/raftlog"
	"lanternpost/internal/base/kv"
)

// makeHearer slows a machine's line and disk under load, and returns the other two in either order.
func (s *sim) makeHearer(slow *machine) (a, b *machine) {
	slow.lag, slow.syncTime = 150*time.Millisecond, pick(s, 0, 100*time.Millisecond)
	s.load(100 * time.Millisecond)
	s.pass(10 * time.Second)
	if a, b = slow.others(); s.chance(0.5) {
		a, b = b, a
	}
	s.expect(slow.replica.slowFor > 0 && s.isWhole(), "it is not both slow and in")
	return a, b
}

func TestACommitWaitsOneRoundTripForASlowLine(t *testing.T) {
	t.Parallel()
	inCalm(t, func(s *sim, _, slow, _ *machine) {
		slow.lag, slow.syncTime = 100*time.Millisecond, 300*time.Millisecond
		for range 50 {
			s.expect(s.commits(2*slow.lag+50*time.Millisecond) && s.isWhole(), "a commit waits for more, or it is left out")
		}
	})
}

// syncing is a log that does something else during each sync.
type syncing struct {
	Log
	meanwhile func()
}

func (l syncing) Append(record raftlog.Record) error {
	l.meanwhile()
	return l.Log.Append(record)
}

func TestAnEarHearsOnlyDuringASync(t *testing.T) {
	t.Parallel()
	inCalm(t, func(s *sim, leader, hearer, _ *machine) {
		r, before := hearer.replica, s.counts["hearing"]
		entry := tip{raftlog.Position{Term: r.log.Term, Index: r.log.last() + 2}, emptyDigest}
		tell := func() {
			var connection sync.WaitGroup
			connection.Go(func() {
				r.ear.Overhear(leader.number, frame{kind: kindTell, link: r.peer(leader.id).link, entry: entry}.encode())
			})
			connection.Wait()
		}
		tell()
		s.expect(s.counts["hearing"] == before, "it hears while its replica may decide")
		r.save(r.file.Append, nil)
		s.expect(s.counts["hearing"] == before+1 && r.heardOf == entry, "what came before the sync waits for it")
		entry.Index++
		r.save(syncing{r.file, tell}.Append, nil)
		s.expect(s.counts["hearing"] == before+2 && r.heardOf == entry, "it does not hear during a sync")
		s.expect(hearer.decided[0].Entry == entry, "the next process would not know what it has heard of")
		entry.Digest++
		r.save(syncing{r.file, tell}.Append, nil)
		s.expect(s.counts["hearing"] == before+2, "it hears of a rival")
	})
}

func TestAStallShorterThanALeaseFormsNoPair(t *testing.T) {
	t.Parallel()
	inCalm(t, func(s *sim, _, slow, _ *machine) {
		s.load(20 * time.Millisecond)
		for range 10 {
			slow.pausedUntil = s.now + 1500*time.Millisecond
			s.expect(!s.await(1500*time.Millisecond+s.upTo(time.Second)+Tick, func() bool { return !s.isWhole() }), "it is left out")
		}
	})
}

// hearerLosesNothing has a third that only hears of a commit. One holder then dies, and the other goes back by a moment.
func hearerLosesNothing(s *sim, leader, hearer, follower *machine) {
	dead, old := leader, follower
	if s.chance(0.5) {
		dead, old = follower, leader
	}
	s.pass(time.Second)
	s.loses = func(_, to *machine, f frame) bool { return to == hearer && len(f.message.GetEntries()) > 0 }
	thaw := old.freeze()
	s.expect(s.commit(50*time.Millisecond, kv.Pair{Key: []byte("late"), Value: secret}), "the commit waits for more than hearing")
	dead.kill()
	thaw(s.chance(0.5))
	s.loses = nil
	s.load(100 * time.Millisecond)
	s.expect(!s.commits(20*time.Second), "they went on without a commit")
	dead.start()
	s.settle()
	s.expect(old.has([]byte("late")) && hearer.has([]byte("late")), "it is lost")
}

func TestAThirdThatOnlyHeardRefusesASurvivorThatHasGoneBack(t *testing.T) {
	t.Parallel()
	inCalm(t, hearerLosesNothing)
}

// The next process would not know what this one has heard of.
func TestAThirdThatOnlyHeardDoesNotKeepItsPairThroughARestart(t *testing.T) {
	t.Parallel()
	inCalm(t, func(s *sim, leader, hearer, old *machine) {
		s.pass(time.Second)
		s.loses = func(_, to *machine, f frame) bool { return to == hearer && len(f.message.GetEntries()) > 0 }
		thaw := old.freeze()
		s.expect(s.commits(50*time.Millisecond), "the commit waits for more than hearing")
		leader.kill()
		thaw(false)
		s.loses = nil
		s.expect(s.await(3*time.Second, func() bool { return hearer.replica.paired }), "no pair forms")
		hearer.start()
		s.expect(!s.commits(20*time.Second), "they went on without a commit")
		leader.start()
		s.settle()
	})
}

func TestASlowReplicaDoesNotTurnADeathIntoAWait(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(dead, slow *machine){
		"a power cut": func(dead, _ *machine) { dead.cutPower() },
		"a cut":       func(dead, _ *machine) { dead.cutOff(8 * time.Second) },
		"a pause":     func(dead, _ *machine) { dead.pausedUntil = dead.sim.now + 8*time.Second },
		"after the slow one has hung": func(dead, slow *machine) {
			slow.pausedUntil = dead.sim.now + 4*time.Second
			dead.sim.pass(5500 * time.Millisecond)
			dead.kill()
		},
		"as the slow one stalls": func(dead, slow *machine) {
			dead.kill()
			slow.pausedUntil = dead.sim.now + time.Second
		},
	} {
		t.Run(name, func(t *testing.T) {
			inCalm(t, func(s *sim, _, slow, _ *machine) {
				dead, _ := s.makeHearer(slow)
				fault(dead, slow)
				stall := max(0, slow.pausedUntil-s.now)
				gap := s.longestGap(func() { s.pass(7 * time.Second) })
				s.expect(gap < 5*time.Second+stall, fmt.Sprint("writes wait for ", gap))
				if slow.lag = 0; dead.process == nil {
					dead.start()
				}
				s.settle()
				s.expect(s.await(10*time.Second, s.isWhole), "a replica stays out")
			})
		})
	}
}

func TestAStayersDeathDoesNotStopANewcomerThatIsBeingFilled(t *testing.T) {
	t.Parallel()
	withSpares(t, func(s *sim, leader, a, b, spare, _ *machine) {
		spare.byteTime = 200 * time.Microsecond
		s.gap = time.Hour // the line is too slow for the load
		s.pass(100 * time.Millisecond)
		s.fill('z')
		s.expect(s.move(a, spare, time.Second), "the seat does not move")
		s.pass(2 * time.Second)
		s.expect(spare.replica.incoming != nil, "it is not being filled")
		dead := pick(s, leader, b)
		dead.cutPower()
		s.pass(4 * time.Second)
		spare.byteTime = 0
		s.expect(s.commits(5*time.Second), "the two do not go on")
		dead.start()
	})
}

func TestTheOnlyWholeCopyDoesNotHaltBesideAThirdThatOnlyHeardAndOneThatHasGoneBack(t *testing.T) {
	t.Parallel()
	inCalm(t, func(s *sim, whole, hearer, old *machine) {
		s.pass(time.Second)
		s.loses = func(_, to *machine, f frame) bool { return to == hearer && len(f.message.GetEntries()) > 0 }
		thaw := old.freeze()
		for range 3 {
			s.expect(s.commits(50*time.Millisecond), "the commit waits for more than hearing")
		}
		thaw(false)
		whole.startOn(whole.disk)
		s.loses = nil
		s.settle()
	})
}

// That is the evidence on which the operator's order to go on ends in a hold.
func TestAThirdThatOnlyHeardIsNotCurrentOnceBothHoldersAreGone(t *testing.T) {
	t.Parallel()
	inCalm(t, func(s *sim, leader, hearer, follower *machine) {
		s.pass(time.Second)
		s.loses = func(_, to *machine, f frame) bool { return to == hearer && len(f.message.GetEntries()) > 0 }
		s.expect(s.commits(50*time.Millisecond), "the commit waits for more than hearing")
		leader.kill()
		follower.startOn(newDisk())
		s.pass(3 * time.Second)
		s.expect(hearer.replica.phase() != Current, "it passes for a whole copy")
	})
}
