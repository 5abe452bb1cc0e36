package core

import (
	"testing"
	"time"
)

// save returns what starts a process on the machine's present disk and tokens.
func (m *machine) save() (bringBack func()) {
	d, token, reached, passes, partner := m.disk.image(m.sim.dice), m.token, m.reached, m.passes, m.partner
	return func() {
		m.disk, m.token, m.reached, m.passes, m.partner = d, token, reached, passes, partner
		m.sim.badDisks++
		m.start()
	}
}

// The token suits the disk, and the one peer within reach is behind.
func TestAReplicaThatHasGoneBackWithItsMemoryWaits(t *testing.T) {
	t.Parallel()
	for name, meanwhile := range map[string]func(*machine){
		"it ran on":                 func(*machine) {},
		"it was restarted":          (*machine).start,
		"it ran with another token": func(m *machine) { m.startOn(m.disk) },
		"another took its place":    func(m *machine) { m.startOn(newDisk()) },
	} {
		t.Run(name, func(t *testing.T) {
			inCalm(t, func(s *sim, whole, old, behind *machine) {
				thaw := old.save()
				meanwhile(old)
				s.pass(time.Second)
				behind.kill()
				s.settle()
				whole.kill()
				thaw()
				behind.start()
				s.expect(!s.commits(20*time.Second), "they went on without the whole copy")
				whole.start()
				s.settle()
			})
		})
	}
}

func TestAReplicaJoinsOnlyOnceBothPeersHoldItsPass(t *testing.T) {
	t.Parallel()
	inCalm(t, func(s *sim, leader, a, b *machine) {
		earlier := [2]uint64{leader.replica.peer(a.id).passes.Held, b.replica.peer(a.id).passes.Held}
		a.startOn(a.disk)
		s.expect(s.await(time.Second, a.recovered), "it does not join")
		s.expect(leader.replica.peer(a.id).passes.Held > earlier[0] && b.replica.peer(a.id).passes.Held > earlier[1], "a peer would still take the earlier process")
	})
}

func TestEndsThatAreOnDifferentLinksFindEachOtherAgain(t *testing.T) {
	t.Parallel()
	inCalm(t, func(s *sim, leader, a, b *machine) {
		b.kill()
		s.awaitPair()
		a.replica.peer(leader.id).link = linkID{3, 5} // as a second process under the leader's name leaves it
		s.expect(s.commits(5*time.Second), "nothing is committed")
	})
}

// The one that goes back is empty, and holds passes from before its peers rebooted.
func TestAnEmptyReplicaThatGoesBackPastAPowerCutCausesNoHold(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		s := newSim(seed, false, whole)
		s.loses = func(_, _ *machine, f frame) bool { return f.kind == kindRaft }
		s.pass(10 * time.Second)
		back := toMemory(s.machines[2])
		s.loses = nil
		s.settle()
		for _, m := range s.machines {
			m.cutPower()
		}
		for _, m := range s.machines {
			m.start()
		}
		s.settle()
		back()
		if s.outcome() || s.failure != nil {
			t.Fatalf("seed %d: one machine has gone back, and the shard is held: %v", seed, s.failure)
		}
	}
}
