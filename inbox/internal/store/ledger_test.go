package store

import (
	"context"
	"testing"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/lab/testkit"
)

// damagedGaps is a database whose transactions cannot scan the table of gaps.
type damagedGaps struct{ kv.DB }

func (d damagedGaps) Update(ctx context.Context, turn kv.Turn, expect [][]byte, change func(kv.Tx) (kv.Changes, error)) error {
	return d.DB.Update(ctx, turn, expect, func(tx kv.Tx) (kv.Changes, error) {
		tx.Reader = gaplessReader{tx.Reader}
		return change(tx)
	})
}

type gaplessReader struct{ kv.Reader }

func (r gaplessReader) Scan(ctx context.Context, from, to []byte, limit int) ([]kv.Pair, error) {
	if from[0] == tableGap {
		return nil, kv.ErrDamaged
	}
	return r.Reader.Scan(ctx, from, to, limit)
}

func TestDamageToTheEarlierTermsStopsNoRead(t *testing.T) {
	p, s := start(t, damagedGaps{openFolder(t.TempDir())}, roomy), newSource(1)
	p.send(s, []byte("whole"))
	if entries, err := p.Read(t.Context(), 0, 10); len(entries) != 1 {
		t.Fatalf("the log gave %d messages and %v", len(entries), err)
	}
	testkit.Must(p.ReadStream(t.Context(), s.id, 0, 10))
	testkit.Must(p.Status(t.Context()))
}
