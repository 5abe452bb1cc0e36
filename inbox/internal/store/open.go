package store

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"lanternpost/internal/base/kv"
)

// Open starts a store on its databases, which it closes when it is closed or fails to open.
// They must be the same, in the same order, as when they were empty.
func Open(ctx context.Context, dbs []kv.DB, options Options) (*Store, error) {
	dbs, err := allWithGaps(ctx, dbs)
	if err != nil {
		return nil, err
	}
	store := newStore(len(dbs), options)
	store.shards = make([]*shard, len(dbs))
	for i, db := range dbs {
		store.shards[i] = startShard(db, options, ordinal{uint8(i), uint8(len(dbs))}, &store.common)
	}
	if err = store.survey(ctx); err == nil {
		err = store.inAll(func(_ int, s *shard) error { return s.open(ctx) })
	}
	if err != nil {
		return nil, errors.Join(err, store.Close())
	}
	store.fresh = slices.ContainsFunc(store.shards, func(s *shard) bool { return s.fresh })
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

// Fresh reports whether Open found a database empty.
func (store *Store) Fresh() bool { return store.fresh }

// survey checks the ordinals of several databases, before an empty one gets its own for good. That of a single one is checked as it is opened.
func (store *Store) survey(ctx context.Context) error {
	if len(store.shards) == 1 {
		return nil
	}
	return store.inAll(func(i int, s *shard) error {
		_, err := CheckOrdinal(ctx, s.db, i, len(store.shards))
		return err
	})
}

func (p ordinal) check(made ordinal) error {
	if made != p {
		return fmt.Errorf("%v was made as %v; an inbox keeps the databases that it began with, in their order", p, made)
	}
	return nil
}

// HasBegun reports whether a database has ever held a shard, or has been restored as an empty one.
func HasBegun(ctx context.Context, db kv.Reader) (bool, error) {
	values, err := db.Get(ctx, in(tableHeader), signKey())
	return err == nil && (values[0] != nil || values[1] != nil), err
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
