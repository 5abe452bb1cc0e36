package store

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
)

func TestOnlyAReadThatGoesOnFailingMakesALoss(t *testing.T) {
	t.Parallel()
	for name, read := range map[string]func(p process, file Entry){
		"a file": func(p process, file Entry) { _, _ = p.Chunk(t.Context(), file, 0) },
		"a text": func(p process, _ Entry) { _, _ = p.Next(t.Context(), "desk", Step{}) },
		"a backup": func(p process, _ Entry) {
			for page, err := uint64(0), error(nil); err == nil; page++ {
				_, err = p.Backup(t.Context(), 0, 1, page)
			}
		},
	} {
		for _, lasts := range []bool{false, true} {
			var fails atomic.Bool
			p, s := start(t, failingPieces(t, &fails), roomy), newSource(1)
			text := s.batch(testkit.Random(30_000))
			text.Messages[0].Size, text.Messages[0].Of = 30_000, NewBodyID()
			s.saved = p.show(s, text).Saved
			p.attach(s, message.AttachmentID{1}, testkit.Random(30_000))
			held := p.entries()
			fails.Store(true)
			read(p, held[1])
			fails.Store(lasts)
			testkit.Must(0, p.DeleteStream(t.Context(), s.id, false))
			if refusal := p.send(s).Refusal; (refusal != 0) != lasts {
				t.Errorf("after a failure to read %s, which lasts: %t, the source gets %q", name, lasts, refusal)
			}
		}
	}
}

// filling refuses all writes once it is full. Its first transaction after that waits.
type filling struct {
	kv.DB
	full  atomic.Bool
	first func()
}

func (d *filling) Update(ctx context.Context, change func(kv.Tx) (kv.Changes, error)) error {
	if d.full.Load() {
		d.first()
	}
	return d.DB.Update(ctx, func(tx kv.Tx) (kv.Changes, error) {
		changes, err := change(tx)
		if d.full.Load() && len(changes.Writes) > 0 {
			return kv.Changes{}, kv.ErrFull
		}
		return changes, err
	})
}

func TestAReadThatSharesACommitOutlastsAFullDisk(t *testing.T) {
	db := &filling{DB: newMemory()}
	l := start(t, db, roomy).asLeader().shards[0].lane
	var calls sync.WaitGroup
	defer calls.Wait()
	db.first = sync.OnceFunc(func() {
		calls.Go(func() { _ = l.change(t.Context(), operation{}, func(t *txn) { t.put(key("z"), []byte{1}) }) })
		calls.Go(func() {
			if err := l.change(t.Context(), operation{looks: true}, func(*txn) {}); err != nil {
				t.Error(err)
			}
		})
		testkit.Eventually(t, "both to queue", func() bool { return len(l.groups.service) == 2 })
	})
	db.full.Store(true)
	testkit.Must(0, l.change(t.Context(), operation{}, func(*txn) {}))
}
