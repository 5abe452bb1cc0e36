package core

import (
	"testing"
	"time"
)

func TestAStoreIsHeldOnlyIfNoPeerMakesUpForAnOldDisk(t *testing.T) {
	t.Parallel()
	const sound, old, copied, empty = 0, 1, 2, 3
	for name, c := range map[string]struct {
		disks [3]int
		want  Evidence
	}{
		"one has gone back":          {[3]int{old, sound, sound}, 0},
		"two have gone back":         {[3]int{old, old, sound}, 0},
		"all have gone back":         {[3]int{old, old, old}, WentBack},
		"the others are lost":        {[3]int{empty, old, empty}, WentBack},
		"two are copies":             {[3]int{copied, sound, copied}, 0},
		"all are copies":             {[3]int{copied, copied, copied}, Copied},
		"a copy is all that is left": {[3]int{empty, empty, copied}, Copied},
	} {
		t.Run(name, func(t *testing.T) {
			inCalm(t, func(s *sim, _, _, _ *machine) {
				var before [3]*disk
				for i, m := range s.machines {
					before[i] = m.disk.image(s.dice)
				}
				s.settle()
				s.waitsToBegin, s.record = true, record{parents: s.parents, latest: map[bool]int{true: s.latest}[c.want != WentBack], digests: map[uint64]uint64{}, tips: s.tips, leaders: s.leaders}
				clear(s.leaders)
				for i, m := range s.machines {
					switch c.disks[i] {
					case old:
						m.disk = before[i]
					case copied:
						m.disk.doubt.Evidence = Copied
					case empty:
						m.disk = newDisk()
					}
					m.start()
				}
				for _, m := range s.machines { // which forgets the tokens
					m.startOn(m.disk.image(s.dice))
				}
				s.expect(s.await(10*time.Second, func() bool { return s.leader() != nil }), "nobody leads")
				if leader := s.leader(); leader != nil {
					s.expect(leader.replica.AskOld() == c.want, "the leader is misled")
					leader.replica.NoteHeld(leader.shown.Term)
				}
				s.settle()
				s.pass(time.Second)
				for _, m := range s.machines {
					s.expect(m.disk.doubt == Doubt{} && m.replica.AskOld() == 0, "the doubt stays")
				}
			})
		})
	}
}
