package store

import (
	"context"
	"errors"
	"slices"
	"testing"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/testkit"
)

// withoutVerdicts is a database whose transactions cannot read that table.
type withoutVerdicts struct{ disk }

func (db withoutVerdicts) Get(ctx context.Context, keys ...[]byte) ([][]byte, error) {
	if slices.ContainsFunc(keys, func(k key) bool { return k[0] == tableVerdict }) {
		return nil, kv.ErrDamaged
	}
	return db.disk.Get(ctx, keys...)
}

func (db withoutVerdicts) Update(ctx context.Context, change func(kv.Tx) (kv.Changes, error)) error {
	return db.disk.Update(ctx, func(tx kv.Tx) (kv.Changes, error) {
		tx.Reader = db
		return change(tx)
	})
}

func TestDamagedVerdictsStopNoReplyOrAcknowledgement(t *testing.T) {
	p, s, ctx := start(t, withoutVerdicts{disk{newMemory(), 1 << 30}}, roomy), newSource(1), WithHorizons(t.Context(), new(Horizons))
	p.send(s, []byte("tip"))
	_, unsent := p.Reply(ctx, Draft{Stream: s.id})
	_, unacked := p.Next(ctx, "desk", Step{Ack: ackOf(p.step("desk", Step{})...)})
	if err := errors.Join(unsent, unacked); err != nil {
		t.Error(err)
	}
}

func TestAnAsOfThatIsTooOldToCheckIsOutdated(t *testing.T) {
	p, s := start(t, newMemory(), roomy), newSource(1)
	p.send(s, []byte("old"))
	asOf := testkit.Must(p.StreamNow(t.Context(), s.id))
	for range marksKept + 3*markPage {
		p.send(s, []byte("new"))
	}
	if err := p.DeleteStreamAsOf(t.Context(), s.id, false, asOf); !errors.Is(err, ErrOutdated) {
		t.Errorf("the deletion gave %v", err)
	}
}
