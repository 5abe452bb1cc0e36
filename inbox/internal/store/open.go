package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"lanternpost/inbox/internal/pause"
	"lanternpost/internal/base/kv"
)

const catchUpPause = 500 * time.Millisecond

var errUnsurveyed = fmt.Errorf("%w: it is empty, and must wait until this process has reached all the others", kv.ErrUnavailable)

// Open starts a store on its databases, which it closes when it is closed or fails to open.
// They must be the same, in the same order, as when they were empty. If only some
// are unavailable, it serves the others' streams, and takes them in when they are back.
func Open(ctx context.Context, dbs []kv.DB, options Options) (*Store, error) {
	dbs, err := allWithGaps(ctx, dbs)
	if err != nil {
		return nil, err
	}
	store := newStore(len(dbs), options)
	store.shards = make([]*shard, len(dbs))
	if !dbs[0].Shared() {
		store.sharers = len(dbs)
	}
	for i, db := range dbs {
		store.shards[i] = startShard(db, options, ordinal{uint8(i), uint8(len(dbs))}, &store.common)
	}
	unseen := store.survey(ctx)
	if isFinal(unseen) {
		return nil, errors.Join(unseen, store.Close())
	}
	failures := make([]error, len(dbs))
	_ = store.inAll(func(i int, s *shard) error { failures[i] = s.open(ctx); return nil })
	if i := slices.IndexFunc(failures, isFinal); i >= 0 {
		return nil, errors.Join(failures[i], store.Close())
	} else if !slices.Contains(failures, nil) {
		return nil, errors.Join(cmp.Or(unseen, failures[0]), store.Close())
	}
	store.fresh = slices.ContainsFunc(store.shards, func(s *shard) bool { return s.fresh })
	for i, s := range store.shards {
		if unseen != nil || failures[i] != nil {
			s.running.Go(func() { store.catchUp(s, failures[i] == nil) })
		}
	}
	return store, nil
}

// allWithGaps closes the databases if it fails.
func allWithGaps(ctx context.Context, dbs []kv.DB) (gapped []kv.DB, _ error) {
	for _, db := range dbs {
		db, err := withGaps(ctx, db)
		if err != nil {
			return nil, errors.Join(err, together(len(dbs), func(i int) error { return dbs[i].Close() }))
		}
		gapped = append(gapped, db)
	}
	return gapped, nil
}

func isFinal(err error) bool { return err != nil && !errors.Is(err, kv.ErrUnavailable) }

// Fresh reports whether Open found a database empty.
func (store *Store) Fresh() bool { return store.fresh }

// survey checks the ordinals of several databases. That of a single one is checked as it is opened.
func (store *Store) survey(ctx context.Context) error {
	if store.surveyed.Load() || len(store.shards) == 1 {
		return nil
	}
	err := store.inAll(func(i int, s *shard) error {
		_, err := CheckOrdinal(ctx, s.db, i, len(store.shards))
		return err
	})
	if err == nil {
		store.surveyed.Store(true)
	}
	return err
}

// catchUp does for a shard what Open could not. Its lanes log why they fail meanwhile.
func (store *Store) catchUp(s *shard, opened bool) {
	for pause.For(s.ctx, catchUpPause) {
		unseen := store.survey(s.ctx)
		if opened = opened || s.open(s.ctx) == nil; opened && unseen == nil {
			return
		}
	}
}

func (p ordinal) check(made ordinal) error {
	if made != p {
		return fmt.Errorf("%v was made as %v; an inbox keeps the databases that it began with, in their order", p, made)
	}
	return nil
}

// CheckOrdinal fails if a database was not made as the one at index in a list of count. It changes
// nothing, whereas Open gives an empty database its ordinal for good. numbered is false if it has none yet.
func CheckOrdinal(ctx context.Context, db kv.Reader, index, count int) (numbered bool, _ error) {
	values, err := db.Get(ctx, in(tableHeader))
	if err != nil || len(values[0]) == 0 {
		return false, err
	}
	made := header{Ordinal: ordinal{Count: 1}}
	if version := values[0][0]; version > formatVersion {
		return true, nil // Open refuses it
	} else if version >= oldestInPlace {
		if made, err = decode[header](values[0]); err != nil {
			return false, err
		}
	}
	return true, ordinal{uint8(index), uint8(count)}.check(made.Ordinal)
}
