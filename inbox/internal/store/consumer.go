package store

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/message"
)

// A consumer is a named reader. Each shard has a row for it, with the places that it has acknowledged. So a restore
// takes its progress back or forward together with the messages, and nothing has to notice the restore.

const (
	// MaxConsumers is the most consumers that may have a row at once.
	MaxConsumers = 1024
	// TemporaryConsumer starts the name of one that may be dropped to make room, since its program may have been killed.
	TemporaryConsumer = "tmp-"
	// maxRuns bounds a row. It is over MaxPage, so only acknowledging what Next has not given can reach it.
	maxRuns = 4096
)

var (
	consumerName        = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$`)
	errTooManyConsumers = fmt.Errorf("%w: an inbox has at most %d consumers; its status lists them, so drop one that is not in use", ErrInvalid, MaxConsumers)
	errTooManyRuns      = fmt.Errorf("%w: a consumer may leave at most %d gaps among what it has acknowledged; acknowledge older messages first", ErrInvalid, maxRuns)
)

// consumer is a name that has been checked.
type consumer string

func consumerNamed(name string) (consumer, error) {
	if !consumerName.MatchString(name) {
		return "", fmt.Errorf("%w: a consumer's name has 1 to 64 ASCII letters, digits, dots, hyphens and underscores, and starts with a letter or a digit", ErrInvalid)
	}
	return consumer(name), nil
}

func (c consumer) hash() [16]byte {
	sum := sha256.Sum256([]byte(c))
	return [16]byte(sum[:])
}

func (c consumer) key(n *names) key {
	return in(tableConsumer).id(n.digest(tableConsumer, message.StreamID{}, c.hash()))
}

type consumerRecord struct {
	Acked runs[Place] // places whose messages it has acknowledged, and settled places that are empty
	Name  []byte
}

func (r *consumerRecord) fields(c *codec) {
	r.Acked.fields(c)
	c.damaged = c.damaged || len(r.Acked) > maxRuns+1
	c.rest(&r.Name)
}

func (t *txn) acked(c consumer) runs[Place] {
	record, _ := load[consumerRecord](t, c.key(t.names))
	return record.Acked
}

// setAcked stores a consumer's row, unless that would pass a bound.
func (t *txn) setAcked(c consumer, acked runs[Place]) error {
	before := t.acked(c)
	switch {
	case slices.Equal(acked, before):
		return nil
	case len(acked) > maxRuns+1, len(acked) > maxRuns && acked[0][0] > 1: // a run from the first place leaves no gap
		return errTooManyRuns
	case len(before) == 0:
		if err := t.roomForConsumer(); err != nil {
			return err
		}
	}
	t.save(c.key(t.names), &consumerRecord{acked, []byte(c)})
	return nil
}

// roomForConsumer drops the temporary consumer that is furthest behind, if there is no other room.
func (t *txn) roomForConsumer() error {
	if t.err != nil {
		return t.err
	}
	all, err := consumersIn(t.snapshot.ctx, t.snapshot.from)
	t.note(err)
	for _, pair := range t.writes {
		if pair.Key[0] != tableConsumer {
			continue
		} else if all[string(pair.Key)], _ = decode[consumerRecord](pair.Value); pair.Value == nil {
			delete(all, string(pair.Key))
		}
	}
	if len(all) < MaxConsumers {
		return nil
	}
	temporary := slices.DeleteFunc(slices.Collect(maps.Values(all)), func(r consumerRecord) bool { return !strings.HasPrefix(string(r.Name), TemporaryConsumer) })
	if len(temporary) == 0 {
		return errTooManyConsumers
	}
	last := slices.MinFunc(temporary, func(a, b consumerRecord) int { return cmp.Compare(a.Acked.countTo(All), b.Acked.countTo(All)) })
	t.delete(consumer(last.Name).key(t.names))
	return nil
}

// consumersIn returns a database's consumers by their keys.
func consumersIn(ctx context.Context, db kv.Reader) (map[string]consumerRecord, error) {
	all := map[string]consumerRecord{}
	for from := key(in(tableConsumer)); ; {
		rows, err := db.Scan(ctx, from, in(tableConsumer).end(), MaxConsumers)
		for _, row := range rows {
			record, damage := decode[consumerRecord](row.Value)
			all[string(row.Key)], from, err = record, after(row.Key), cmp.Or(err, damage)
		}
		if err != nil || !stoppedShort(rows, MaxConsumers) {
			return all, err
		}
	}
}

// Skip acknowledges, in every shard, all that was saved before the call. After an error it may have done so in some shards.
func (store *Store) Skip(ctx context.Context, name string) error {
	return store.SkipAsOf(ctx, 0, name, "")
}

// SkipAsOf is Skip, for what had been saved by then in one shard, counted from 1, or with 0 in all.
func (store *Store) SkipAsOf(ctx context.Context, shard int, name string, asOf AsOf) error {
	if shard > store.count {
		return fmt.Errorf("%w: the shards go from 1 to %d", ErrInvalid, store.count)
	}
	return store.inShards(ctx, shard, name, asOf, func(c consumer, past *consumerPast) call { return &skipCall{consumer: c, past: past} })
}

func (s *shard) skip(ctx context.Context, k ticket, c consumer, past *consumerPast) error {
	bound := All
	if past != nil {
		bound = past.saved
	}
	for {
		settled, err := s.settle(ctx)
		if err != nil {
			return err
		}
		bound = min(bound, settled.through) // so that another try passes nothing newer
		_, err = transact(ctx, s.lane, operation{}, func(t *txn) (any, error) {
			if !s.stillHolds(settled) {
				return nil, errReconnected
			}
			acked := t.acked(c)
			if bound > 0 {
				acked.add(1, bound)
			}
			return nil, t.onceOnly(k, func() error {
				if t.isOutdated(c, past) {
					return ErrOutdated
				}
				return t.setAcked(c, acked)
			})
		})
		if !errors.Is(err, errReconnected) {
			return err
		}
	}
}

// DropConsumer forgets what a consumer has acknowledged. It is no error if there is none of that name.
func (store *Store) DropConsumer(ctx context.Context, name string) error {
	return store.DropConsumerAsOf(ctx, name, "")
}

// DropConsumerAsOf is DropConsumer, but keeps what the consumer has gone on to since.
func (store *Store) DropConsumerAsOf(ctx context.Context, name string, asOf AsOf) error {
	return store.inShards(ctx, 0, name, asOf, func(c consumer, past *consumerPast) call { return &dropConsumerCall{consumer: c, past: past} })
}

func (s *shard) dropConsumer(ctx context.Context, k ticket, c consumer, past *consumerPast) error {
	_, err := transact(ctx, s.lane, operation{}, func(t *txn) (any, error) {
		return nil, t.onceOnly(k, func() error {
			var later runs[Place]
			if past != nil {
				later = slices.Clone(t.acked(c))
				later.cut(1, past.acked)
			}
			if t.isOutdated(c, past) && !slices.Equal(later, t.acked(c)) { // a repeat usually has nothing to undo
				return ErrOutdated
			}
			if len(later) > 0 {
				t.save(c.key(t.names), &consumerRecord{later, []byte(c)})
			} else {
				t.delete(c.key(t.names))
			}
			t.overtake(dropVerdicts, c.hash())
			t.notices = append(t.notices, notice{kind: noticeLog}) // a call that waits under this name has more to give
			return nil
		})
	})
	return err
}
