package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/message"
)

const (
	// maxErased bounds the pieces that one transaction deletes. It writes only their keys, and replicas take
	// about a million of those in one commit. The rest of a body is left over for later transactions.
	maxErased = 16 << 30
	// wholeStepBytes of leftovers count as a whole deleteStep.
	wholeStepBytes = 8 << 20
)

// leftoverRecord says how much of a deleted body, from its start, is still stored.
type leftoverRecord struct{ Size int64 }

func (r *leftoverRecord) fields(c *codec) { numbers(c, &r.Size) }

// erase deletes as many of a body's pieces as the transaction may, and reports whether that is all.
func (t *txn) erase(c content) bool {
	for c.Size > 0 && t.erased < cmp.Or(t.limits.erased, maxErased) {
		last := message.Chunks(c.Size) - 1
		t.delete(pieceKey(c.Body, last))
		t.erased, c.Size = t.erased+c.Size-last*message.ChunkSize, last*message.ChunkSize
	}
	if c.Size > 0 {
		t.save(leftoverKey(c.Body), &leftoverRecord{c.Size})
	}
	return c.Size == 0
}

// eraseLeftovers returns once no deleted body has any pieces left.
func (s *shard) eraseLeftovers(ctx context.Context) error {
	for {
		_, count, err := s.onePage(ctx, in(tableLeftover), in(tableLeftover).end(), deleteStep, s.erasing)
		if errors.Is(err, kv.ErrFull) { // which would tell a caller that its own commit was refused
			return fmt.Errorf("%w: it has no room to erase what was deleted", kv.ErrUnavailable)
		} else if count == 0 || err != nil {
			return err
		}
	}
}

// erasing returns the task that takes one step with a leftover. Each has a lane, as a stream does.
func (s *shard) erasing(pair kv.Pair) (task, error) {
	body := BodyID(pair.Key[1:])
	found, err := decode[leftoverRecord](pair.Value)
	size := int(min(found.Size, wholeStepBytes) * deleteStep / wholeStepBytes)
	return task{size: size, apply: func(t *txn) {
		if left, found := load[leftoverRecord](t, pair.Key); found && t.erase(content{Body: body, Size: left.Size}) {
			t.delete(pair.Key)
		}
		t.deleted = true
	}}, err
}
