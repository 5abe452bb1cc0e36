package core

import (
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"lanternpost/internal/base/kv"
)

// The one peer within reach has heard nothing since the machine was saved, so it holds no later pass.
func TestAReplicaWhoseUptimeHasGoneBackWaits(t *testing.T) {
	t.Parallel()
	for name, comeBack := range map[string]func(*machine){"the peer restarts": (*machine).start, "the peer ran on": func(*machine) {}} {
		t.Run(name, func(t *testing.T) {
			inCalm(t, func(s *sim, whole, old, behind *machine) {
				s.pass(time.Second)
				behind.cutOff(time.Hour)
				s.pass(time.Second)
				thaw := old.freeze()
				s.expect(s.commits(5*time.Second), "nothing is committed")
				s.pass(3 * time.Second)
				whole.kill()
				thaw(true)
				behind.cutOff(0)
				comeBack(behind)
				s.expect(!s.commits(20*time.Second), "they went on without the whole copy")
				old.start()
				s.expect(!s.commits(20*time.Second), "a restart has ended the wait")
				whole.start()
				s.settle()
			})
		})
	}
}

// A process that goes on from its memory still has its links, and greets nobody.
func TestASuspendedMachineHearsBothPeersBeforeItGoesOn(t *testing.T) {
	t.Parallel()
	inCalm(t, func(s *sim, suspended, _, third *machine) {
		s.pass(time.Second)
		third.kill()
		suspended.pausedUntil = s.now + 3*time.Second
		suspended.bootedAt += 3 * time.Second
		s.expect(!s.commits(20*time.Second), "it went on")
		third.startOn(newDisk())
		s.settle()
	})
}

func TestAPairOutlastsOrdinaryFaults(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(m, third *machine){
		"a paused process": func(m, _ *machine) {
			m.pausedUntil = m.sim.now + time.Minute
			m.sim.pass(time.Minute)
		},
		"a restart": func(m, _ *machine) { m.start() },
		"a cut": func(m, _ *machine) {
			m.cutOff(time.Minute)
			m.sim.pass(time.Minute)
		},
		"late frames": func(m, _ *machine) {
			m.sim.weather.late = 0.5
			m.sim.pass(time.Minute)
			m.sim.weather.late = 0
		},
		"a clock that drifts while the process is away": func(m, _ *machine) {
			m.kill()
			m.sim.pass(20 * time.Minute)
			m.bootedAt += 3 * time.Second
			m.start()
		},
		"a replacement that booted long ago": func(m, third *machine) {
			third.start()
			m.sim.await(time.Second, m.sim.isWhole)
			m.startOn(newDisk())
			m.bootedAt = -1000 * time.Hour
			m.sim.expect(!m.sim.await(5*time.Second, func() bool { return !third.recovered() }), "a peer doubts itself")
			third.kill()
		},
	} {
		t.Run(name, func(t *testing.T) {
			inCalm(t, func(s *sim, _, m, third *machine) {
				s.pass(time.Second)
				third.kill()
				s.awaitPair()
				fault(m, third)
				s.expect(s.commits(20*time.Second), "two sound replicas serve nothing")
			})
		})
	}
}

// The third has been away for any time, or not at all, and the machine's uptime runs on or goes back.
func TestAMachineThatGoesBackWithItsMemoryLosesNothing(t *testing.T) {
	t.Parallel()
	for _, away := range []time.Duration{0, 400 * time.Millisecond, 1500 * time.Millisecond, 3 * time.Second, 10 * time.Minute} {
		t.Run(away.String(), func(t *testing.T) {
			inCalm(t, func(s *sim, leader, follower, behind *machine) {
				whole, old := leader, follower
				if s.chance(0.5) {
					whole, old = follower, leader
				}
				behind.cutOff(away)
				thaw, back := old.freeze(), s.now+away
				s.expect(s.commit(3*time.Second, kv.Pair{Key: []byte("late"), Value: secret}), "nothing is committed")
				whole.kill()
				thaw(s.chance(0.5))
				s.pass(max(0, back-s.now))
				s.expect(!s.commits(20*time.Second) || away < leastLease && behind.has([]byte("late")), "they went on without the whole copy")
				whole.start()
				s.settle()
				s.expect(old.has([]byte("late")) && behind.has([]byte("late")), "it is lost")
			})
		})
	}
}

func TestALeaderThatGoesBackAndWritesARivalEntryIsFoundOut(t *testing.T) {
	t.Parallel()
	inCalm(t, func(s *sim, leader, first, second *machine) {
		thaw := leader.freeze()
		s.isolate(leader, second, 20*time.Millisecond)
		leader.transact(kv.Pair{Key: []byte("first"), Value: secret})
		s.pass(20 * time.Millisecond)
		thaw(false)
		s.isolate(leader, first, 20*time.Millisecond)
		leader.transact(kv.Pair{Key: []byte("second"), Value: secret})
		s.pass(20 * time.Millisecond)
		s.expect(first.replica.log.tip().rivals(second.replica.log.tip()), "the log has not forked")
		s.settle()
		for _, m := range s.machines {
			s.expect(!m.has([]byte("first")) && m.has([]byte("second")), "a replica has the entry that lost")
		}
	})
}

func TestTheOperatorLetsTwoSurvivorsGoOn(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(dead, a, b *machine){
		"one reboots":          func(_, a, _ *machine) { a.startOn(a.disk) },
		"both reboot":          func(_, a, b *machine) { a.startOn(a.disk); b.startOn(b.disk) },
		"one restarts at once": func(_, a, _ *machine) { a.start() },
		"the dead one was in a pair": func(dead, a, _ *machine) {
			dead.start()
			dead.sim.await(time.Second, dead.sim.isWhole)
			a.cutOff(4 * time.Second)
			dead.sim.awaitPair()
			dead.kill()
		},
	} {
		t.Run(name, func(t *testing.T) {
			inCalm(t, func(s *sim, dead, a, b *machine) {
				dead.kill()
				fault(dead, a, b)
				s.expect(!s.commits(20*time.Second), "they did not wait")
				status := a.replica.Status()
				s.expect(status.Members[a.id-1].Phase == Waiting && status.Members[dead.id-1].Awaited, "the status hides why")
				a.replica.GoOnWithout(b.id, 0) // which runs
				s.expect(!s.commits(5*time.Second), "they went on without one that runs")
				a.replica.GoOnWithout(dead.id, 0)
				b.replica.GoOnWithout(dead.id, 0)
				s.expect(s.commits(time.Second), "they still wait")
				dead.start()
				s.settle()
			})
		})
	}
}

func TestALeaderGivesWayOnceNoPeerCanCommitWithIt(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(dead, other *machine){
		"the other was away": func(dead, other *machine) {
			other.cutOff(4 * time.Second)
			other.sim.pass(4 * time.Second)
			dead.kill()
		},
		"the other was too slow to hear": func(dead, other *machine) {
			other.lag = 700 * time.Millisecond
			other.sim.load(100 * time.Millisecond)
			other.sim.pass(10 * time.Second)
			dead.kill()
			other.lag = 0
		},
		"the other restarts at once": func(dead, other *machine) { dead.kill(); other.start() },
	} {
		t.Run(name, func(t *testing.T) {
			inCalm(t, func(s *sim, leader, dead, other *machine) {
				fault(dead, other)
				s.pass(7 * time.Second)
				s.expect(leader.replica.view.Leader == 0 && other.replica.view.Leader == 0, "a group that can commit nothing has a leader")
				leader.replica.GoOnWithout(dead.id, 0)
				other.replica.GoOnWithout(dead.id, 0)
				s.expect(s.commits(2*time.Second), "they still wait")
				dead.start()
				s.settle()
			})
		})
	}
}

func TestCommitsDoNotWaitForABrokenLinkOrASlowDisk(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(leader, a *machine){
		"both ways":        func(leader, a *machine) { a.sim.isolate(leader, a, time.Minute) },
		"from the leader":  func(leader, a *machine) { leader.cutUntil[a.id-1] = a.sim.now + time.Minute },
		"to the leader":    func(leader, a *machine) { a.cutUntil[leader.id-1] = a.sim.now + time.Minute },
		"too slow to hear": func(_, a *machine) { a.lag = 700 * time.Millisecond },
		"a slow disk":      func(_, a *machine) { a.syncTime = 200 * time.Millisecond },
	} {
		t.Run(name, func(t *testing.T) {
			inCalm(t, func(s *sim, leader, a, _ *machine) {
				s.load(100 * time.Millisecond)
				fault(leader, a)
				s.expect(s.commits(3*time.Second), "nothing is committed")
				s.pass(5 * time.Second)
				for range 20 {
					s.expect(s.commits(50*time.Millisecond), "commits wait for the third")
					s.pass(time.Second)
				}
				a.lag, a.syncTime = 0, 0
				s.expect(s.await(time.Minute, s.isWhole), "it stays out")
			})
		})
	}
}

// Raft's own messages would tell it of the term, but they may be late, and the new leader may go back.
func TestALeaderThatComesInAfterAnElectionCeasesToLead(t *testing.T) {
	t.Parallel()
	inCalm(t, func(s *sim, leader, _, _ *machine) {
		s.pass(time.Second)
		leader.pausedUntil = s.now + 4*time.Second
		leader.cutOff(4 * time.Second)
		s.loses = func(_, to *machine, f frame) bool { return to == leader && f.kind == kindRaft }
		s.pass(4 * time.Second)
		term := s.leader().shown.Term
		s.expect(s.await(time.Second, func() bool { return leader.replica.out }) && s.await(time.Second, func() bool { return !leader.replica.out }), "it does not come in")
		s.expect(!leader.replica.leads() && leader.replica.log.Term == term, "it comes in with its old term")
	})
}

func TestAPairCommitsNothingThatItsFollowerHeardOnlyBeforeItWentBack(t *testing.T) {
	t.Parallel()
	inCalm(t, func(s *sim, leader, a, b *machine) {
		s.isolate(a, b, time.Minute)
		s.expect(s.await(4*time.Second, func() bool { return a.replica.leftOut != nil }), "it makes no offer")
		thaw, before := a.freeze(), s.latest
		b.cutOff(time.Minute)
		leader.transact(s.randomWrites()...)
		s.pass(20 * time.Millisecond)
		s.loses = func(_, _ *machine, f frame) bool { return f.message.GetType() == pb.MsgApp }
		thaw(false)
		s.pass(3 * time.Second)
		s.expect(leader.replica.paired && s.latest == before, "a write is confirmed that one disk has")
		s.loses = nil
		s.expect(s.commits(time.Second), "the pair does not go on")
	})
}

// Its pieces then have the numbers of others that the receiver has written.
func TestASnapshotWhoseSenderGoesBackIsBegunAgain(t *testing.T) {
	t.Parallel()
	inCalm(t, func(s *sim, leader, a, _ *machine) {
		s.fill(9)
		a.kill()
		s.awaitPair()
		s.badDisks++
		a.startOn(newDisk())
		s.expect(s.await(5*time.Second, func() bool { return a.replica.incoming != nil && a.replica.incoming.taken > 1 }), "no snapshot begins")
		s.loses = func(_, _ *machine, f frame) bool { return f.kind == kindReceipt }
		s.pass(20 * time.Millisecond)
		thaw, in := leader.freeze(), a.replica.incoming
		s.loses = nil
		leader.replica.peer(a.id).outgoing.sent, leader.replica.peer(a.id).outgoing.inFlight = 0, 0 // as after resendTicks
		s.expect(s.await(time.Second, func() bool { return in.taken > 40 }), "the snapshot is too short")
		s.loses = func(_, _ *machine, f frame) bool { return f.kind == kindPiece || f.kind == kindReceipt }
		thaw(false)
		s.expect(s.commit(time.Second, kv.Pair{Key: []byte{1}, Value: []byte("behind the walk")}), "the pair does not go on")
		s.loses = nil
		s.settle()
		s.expect(a.has([]byte{1}), "the copy lacks a write")
	})
}
