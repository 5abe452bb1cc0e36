package store

import (
	"context"
	"sync/atomic"
	"testing"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/testkit"
)

// lateWriter commits nothing until it is up.
type lateWriter struct {
	*memory
	up atomic.Bool
}

func (l *lateWriter) Update(ctx context.Context, turn kv.Turn, expect [][]byte, change func(kv.Tx) (kv.Changes, error)) error {
	if !l.up.Load() {
		return kv.ErrUnavailable
	}
	return l.memory.Update(ctx, turn, expect, change)
}

// unreadable stays down.
type unreadable struct{ lateWriter }

func (*unreadable) Get(context.Context, ...[]byte) ([][]byte, error) { return nil, kv.ErrUnavailable }

func TestAFormat3DatabaseThatWasDownAtTheStartListsItsUnfetchedFiles(t *testing.T) {
	dbs, s := memories(3), sourceIn(1, 1)
	p := startOn(t, dbs, roomy)
	p.send(s)
	testkit.Must(p.replyFile(s, "gate A", ""))

	late := &lateWriter{memory: asFormat3(dbs[1].(*memory))}
	p = startOn(t, []kv.DB{asFormat3(dbs[0].(*memory)), late, &unreadable{}}, roomy)
	late.up.Store(true)
	p.send(s) // before the store has looked at it again
	testkit.Eventually(t, "the file to be listed as unfetched", func() bool {
		return testkit.Must(onStream(t.Context(), p.shardOf(s.id), s.id, operation{}, func(t *txn, stream *stream) (bool, error) {
			return t.arrivalsOf(stream, 1).Lacked.has(1), nil
		}))
	})
}
