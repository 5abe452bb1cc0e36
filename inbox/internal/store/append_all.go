package store

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"lanternpost/inbox/internal/store/route"
	"lanternpost/internal/base/kv"
)

// AppendAll is Append for the batches of several files of one stream, in one transaction.
// It returns the outcomes of the first few, at least one, and stops at a refusal.
func (store *Store) AppendAll(ctx context.Context, batches []Batch) ([]Outcome, error) {
	if len(batches) == 1 {
		outcome, err := store.Append(ctx, batches[0])
		return []Outcome{outcome}, err
	}
	call := appendAllCall{batches: slices.Clone(batches)}
	err := store.do(ctx, store.of(batches[0].Stream), &call)
	return call.outcomes, cmp.Or(err, call.doubt(call.outcomes...))
}

type appendAllCall struct {
	repetition
	batches  []Batch
	outcomes []Outcome
}

func (a *appendAllCall) on(ctx context.Context, s *shard) (err error) {
	if len(a.batches) == 0 {
		return nil
	}
	a.outcomes, err = s.appendAll(ctx, a.batches)
	if last := len(a.outcomes) - 1; err == nil && a.outcomes[last].unchecked {
		if a.outcomes = a.outcomes[:last]; last == 0 { // else the caller brings the rest again
			a.outcomes, err = s.appendRepeats(ctx, slices.Clone(a.batches))
		}
	}
	if errors.Is(err, kv.ErrFull) { // the first may fit
		a.outcomes = make([]Outcome, 1)
		a.outcomes[0], err = s.save(ctx, a.batches[0])
	}
	return err
}

// appendRepeats is appendAll for as many batches as can be checked, so that one file's failure is its own.
func (s *shard) appendRepeats(ctx context.Context, batches []Batch) ([]Outcome, error) {
	c := s.checker(batches[0].Stream)
	for i := range batches {
		if err := c.checkRepeat(ctx, &batches[i]); err != nil && i == 0 {
			return nil, err
		} else if err != nil {
			return s.appendAll(ctx, batches[:i])
		}
	}
	return s.appendAll(ctx, batches)
}

func (s *shard) appendAll(ctx context.Context, batches []Batch) ([]Outcome, error) {
	id := batches[0].Stream
	op := operation{fromSource: true}
	for _, batch := range batches {
		bytes, _ := batch.weigh()
		op.bytes += bytes
	}
	return onStream(ctx, s, id, op, func(t *txn, stream *stream) (outcomes []Outcome, _ error) {
		for _, batch := range batches {
			if outcomes = append(outcomes, s.take(t, stream, batch, true)); outcomes[len(outcomes)-1].Refusal != 0 {
				break
			}
		}
		return outcomes, nil
	})
}

func (*appendAllCall) shape() route.Shape { return route.Shape{Class: route.Files, Firm: true} }

func (a *appendAllCall) request(c *codec) {
	many(c, &a.batches, (*Batch).fields)
}

func (a *appendAllCall) answer(c *codec) {
	many(c, &a.outcomes, (*Outcome).fields)
	for i := range a.outcomes {
		a.outcomes[i].laterFields(c)
	}
}
