package core

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"lanternpost/internal/base/kv"
)

// fill writes 400 rows of a piece each, in a table.
func (s *sim) fill(table byte) (size int) {
	for i := range 100 {
		var rows []kv.Pair
		for j := range 4 {
			rows = append(rows, kv.Pair{Key: []byte{table, byte(i), byte(j)}, Value: bytes.Repeat([]byte("x"), small.Piece)})
		}
		s.expect(s.commit(3*time.Second, rows...), "nothing is committed")
		size += sizeOf(rows...)
	}
	return size
}

// missErasing changes so many keys, and erases, so that the logs are cut past any replica that is away.
func (s *sim) missErasing(keys int) {
	for i := range keys {
		s.commit(3*time.Second, kv.Pair{Key: []byte{'q', byte(i / 20), byte(i)}, Value: []byte{byte(s.dice.Uint32())}})
	}
	s.leader().reclaim(func(error) {})
	s.pass(2500 * time.Millisecond)
}

func (s *sim) expectOnlyChangesSent(stored int) {
	s.expect(s.counts["snapshot"] > 0, "the log was enough")
	s.expect(s.counts["snapshot bytes"] < stored/10, "much was sent that had not changed")
}

func TestCatchingUpCostsOnlyWhatHasChanged(t *testing.T) {
	t.Parallel()
	for _, keys := range []int{3, 5 * small.Changes} {
		inCalm(t, func(s *sim, leader, a, _ *machine) {
			stored, away := s.fill('z'), pick(s, leader, a)
			s.checkErasing(time.Second)
			away.cutPower()
			s.missErasing(keys)
			away.start()
			s.settle()
			s.expectOnlyChangesSent(stored)
			s.pass(time.Second)
			for _, m := range s.machines {
				s.expect(m.replica.peers[0].missed == nil && m.replica.peers[1].missed == nil, "keys are still remembered")
			}
		})
	}
}

func TestWritesResumeIfTheLeaderDiesOnceAFollowerIsBackIn(t *testing.T) {
	t.Parallel()
	inCalm(t, func(s *sim, leader, a, _ *machine) {
		stored := s.fill('z')
		a.kill()
		s.missErasing(10)
		a.start()
		s.expect(s.await(500*time.Millisecond, s.isWhole), "it stays out")
		leader.kill()
		s.expect(s.commits(2700*time.Millisecond), "nothing is committed")
		s.expectOnlyChangesSent(stored)
	})
}

func TestAHastyRollingRestartCopiesNoWholeState(t *testing.T) {
	t.Parallel()
	inCalm(t, func(s *sim, leader, a, b *machine) {
		stored := s.fill('z')
		a.kill()
		s.missErasing(5)
		a.start()
		s.await(time.Second, s.isWhole)
		b.kill()
		s.missErasing(5)
		b.start()
		s.await(time.Second, s.isWhole)
		leader.kill()
		s.missErasing(5)
		leader.start()
		s.settle()
		s.expectOnlyChangesSent(stored)
	})
}

func TestWhatAReplicaHasMissedOutlastsTheOthersPowerCut(t *testing.T) {
	t.Parallel()
	inCalm(t, func(s *sim, _, a, _ *machine) {
		stored := s.fill('z')
		a.kill()
		s.missErasing(5)
		for _, m := range s.machines {
			m.cutPower()
			m.start()
		}
		s.settle()
		s.expectOnlyChangesSent(stored)
	})
}

func TestAReplicaErasesWhileItCatchesUp(t *testing.T) {
	t.Parallel()
	for _, oldDisk := range []bool{false, true} {
		inCalm(t, func(s *sim, _, a, _ *machine) {
			_ = a.disk.state.Sync()
			image := a.disk.image(s.dice)
			if !oldDisk {
				a.kill()
			}
			s.fill('b') // which the walk reads before the secret
			a.cutPower()
			a.disk = image
			a.start()
			s.expect(s.await(time.Second, func() bool { return a.replica.incoming != nil }) && a.disk.holds(secret), "the test cannot see it")
			in := a.replica.incoming
			s.checkErasing(100 * time.Millisecond)
			s.expect(a.replica.incoming == in && len(a.disk.state.rows) < 400, "the snapshot came too far to tell")
			s.settle()
			s.expect(oldDisk == (s.counts["snapshot of all"] > 0), "it took the other kind of snapshot")
		})
	}
}

// Its values would be older than the state's mark, and no entry would mend them.
func TestASnapshotThatTheLogHasOvertakenIsRefused(t *testing.T) {
	t.Parallel()
	inCalm(t, func(s *sim, leader, a, _ *machine) {
		late := frame{kind: kindPiece, piece: piece{Term: leader.shown.Term, Copy: 1, Mark: leader.replica.applied}}
		late.writes = appendWrites(nil, []kv.Pair{{Key: secretKey, Value: secret}})
		s.settle(kv.Pair{Key: secretKey})
		leader.replica.send(leader.replica.peer(a.id), Bulk, late)
		s.settle()
		s.expect(a.disk.state.rows[string(secretKey)] == nil, "it was written")
	})
}

// The only whole copy of a store that has just grown is lost.
func TestPartOfASnapshotNeverBecomesAStore(t *testing.T) {
	t.Parallel()
	for emptied := 1; emptied <= 2; emptied++ {
		s := newSim(1, true, whole)
		for i := range 200 {
			write(s.machines[0].disk.state.rows, []kv.Pair{{Key: []byte{'a', byte(i)}, Value: make([]byte, small.Piece)}})
		}
		part := s.machines[2]
		s.expect(s.await(5*time.Second, func() bool { return len(part.disk.state.rows) > 50 }), "no snapshot begins")
		for _, m := range s.machines[:emptied] {
			m.disk = newDisk()
			m.start()
		}
		s.record = newRecord()
		s.expect(!s.commits(20*time.Second), "they serve a part of a store, or write over it")
		if s.pass(time.Second); s.failure != nil || part.replica.applied.Index > 0 {
			t.Errorf("with %d empty, it is at entry %d: %v", emptied, part.replica.applied.Index, s.failure)
		}
	}
}

func TestChangesCoverEveryKeyWithinTheirLimit(t *testing.T) {
	t.Parallel()
	for seed := range uint64(200) {
		dice := rand.New(rand.NewPCG(seed, 0))
		r := &Replica{limits: Limits{Changes: 1 + dice.IntN(60)}}
		sets := []*changes{r.newChanges(tip{}), r.newChanges(tip{})}
		var keys [][]byte
		for range dice.IntN(100) {
			key := []byte{byte(253 + dice.IntN(2))}
			for range dice.IntN(1 << dice.IntN(8)) {
				key = append(key, byte(254+dice.IntN(3)))
			}
			keys = append(keys, key)
			sets[dice.IntN(2)].add(key)
		}
		sets[0].merge(sets[1])
		if r.peers = [2]*peer{{id: 1}, {id: 2, missed: sets[0]}}; seed%2 == 0 {
			saved, _ := parseWrites(r.notes())
			if r.readNotes(r.notes()); slices.ContainsFunc(saved, func(p kv.Pair) bool { return len(p.Key) > finePrefix }) {
				t.Fatalf("seed %d: a long key is saved", seed)
			}
		}
		spans := r.peers[1].missed.spans()
		for _, key := range keys {
			if !covers(spans, key) || len(spans) > r.limits.Changes {
				t.Fatalf("seed %d: %d spans are too many, or lack %x", seed, len(spans), key)
			}
		}
	}
}
