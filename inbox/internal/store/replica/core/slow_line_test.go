package core

import (
	"testing"
	"time"

	"lanternpost/internal/base/kv"
)

func TestAReplicaOnASlowLineCatchesUpWithFewRepeats(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		rows     int
		byteTime time.Duration
	}{
		"from the log":               {10, 10 * time.Millisecond},
		"from a snapshot":            {100, 10 * time.Millisecond},
		"with half a minute a piece": {60, 100 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			inCalm(t, func(s *sim, _, a, _ *machine) {
				a.kill()
				for i := range c.rows {
					s.expect(s.commit(time.Minute, kv.Pair{Key: []byte{'a', byte(i)}, Value: make([]byte, small.Piece)}), "nothing is committed")
				}
				a.byteTime = c.byteTime
				a.start()
				once := time.Duration(c.rows*3*small.Piece) * c.byteTime // with headers
				s.expect(s.await(2*once+time.Second, func() bool {
					return s.allHave(s.latest) && s.now >= max(a.lineBusyUntil[Entries], a.lineBusyUntil[Bulk])
				}),
					"it is behind, or its line is still busy")
			})
		})
	}
}

func TestAnUncommittedEntryThatFillsTheLogsStopsNothing(t *testing.T) {
	t.Parallel()
	for name, cutOff := range map[string]func(leader, a, b *machine){
		"all have it": func(leader, a, b *machine) {
			a.cutUntil[leader.id-1], b.cutUntil[leader.id-1] = a.sim.now+5*time.Second, a.sim.now+5*time.Second
		},
		"it must be replaced": func(leader, _, _ *machine) { leader.cutOff(5 * time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			inCalm(t, func(s *sim, leader, a, b *machine) {
				for _, m := range s.machines {
					m.replica.limits.Cut, m.replica.limits.Keep = 100, 400
				}
				s.onSend = func(_ *machine, f frame) {
					if leader.replica.logIsFull() {
						s.onSend = nil
						cutOff(leader, a, b)
					}
				}
				s.commit(time.Second/2, kv.Pair{Key: []byte("large"), Value: make([]byte, 1500)})
				s.expect(s.onSend == nil, "the log has not filled")
				s.pass(5 * time.Second)
				s.settle()
			})
		})
	}
}
