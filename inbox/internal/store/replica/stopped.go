package replica

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/inbox/internal/store/embedded"
	"lanternpost/inbox/internal/store/replica/core"
	"lanternpost/inbox/internal/store/replica/raftlog"
	"lanternpost/internal/base/kv"
)

// ErrNoStore means that a folder holds no shard.
var ErrNoStore = errors.New("it holds no store")

var errHalfConverted = errors.New("its conversion into a replica was interrupted, and must be run again")

// ReadStopped shows the rows of a shard that does not run, be it a replica or a lone store. It fails with ErrNoStore only if the folder has no part of one,
// and with kv.ErrDamaged if a part is wrong or lost.
func ReadStopped(files vfs.FS, dir string, memory int64, logger *slog.Logger, look func(kv.Reader) error) (err error) {
	defer func() {
		if isDamage(err) && !errors.Is(err, kv.ErrDamaged) {
			err = fmt.Errorf("%w: %w", kv.ErrDamaged, err)
		}
	}()
	hasRows := func(dir string) bool {
		names, err := embedded.FilesIn(files, dir)
		return len(names) > 0 || err != nil && !errors.Is(err, fs.ErrNotExist)
	}
	anchored, inner := dir, files.PathJoin(dir, embedded.ReplicaFolder)
	_, isLone := files.Stat(inner)
	if isLone == nil && hasRows(dir) {
		return errHalfConverted
	} else if isLone == nil {
		anchored, dir = inner, files.PathJoin(inner, stateName)
	}
	if !hasRows(dir) {
		if saved, err := raftlog.Read(files, inner); errors.Is(err, fs.ErrNotExist) || err == nil && saved.Cut.Index == 0 && len(saved.Entries) == 0 {
			return ErrNoStore
		}
		return fmt.Errorf("%w: the replica has a log, and has lost its state", kv.ErrDamaged)
	}
	if files == vfs.Default { // opening it writes, and so would hide that it is a copy
		if err := embedded.NoteEarlierCopy(anchored, dir); err != nil {
			return err
		}
	}
	if isLone != nil {
		db, err := embedded.Open(files, dir, memory, logger)
		if err != nil {
			return err
		}
		return errors.Join(look(db), db.Close())
	}
	db, err := embedded.OpenUnsynced(files, dir, memory, logger)
	if err != nil {
		return err
	}
	rows, err := withLog(files, inner, db)
	if err == nil {
		err = look(rows)
	}
	return errors.Join(err, db.Close())
}

// withLog returns a state as it is at the end of the log in dir.
func withLog(files vfs.FS, dir string, db *embedded.Unsynced) (kv.Reader, error) {
	saved, err := raftlog.Read(files, dir)
	if err != nil {
		return nil, err
	}
	writes, err := core.Unapplied(&state{Unsynced: db}, saved)
	return overlay(db, writes), err
}

// overlaid is a state as it would be after some writes.
type overlaid struct {
	base   kv.Reader
	values map[string][]byte
	keys   []string // of values, in order
}

func overlay(base kv.Reader, writes []kv.Pair) overlaid {
	values := map[string][]byte{}
	for _, pair := range writes {
		values[string(pair.Key)] = pair.Value
	}
	return overlaid{base, values, slices.Sorted(maps.Keys(values))}
}

func (o overlaid) Get(ctx context.Context, keys ...[]byte) ([][]byte, error) {
	values, err := o.base.Get(ctx, keys...)
	for i := 0; i < len(keys) && err == nil; i++ {
		if value, written := o.values[string(keys[i])]; written {
			values[i] = value
		}
	}
	return values, err
}

func (o overlaid) Scan(ctx context.Context, from, to []byte, limit int) (pairs []kv.Pair, _ error) {
	for len(pairs) == 0 && bytes.Compare(from, to) < 0 {
		page, end, err := o.scanBase(ctx, from, to, limit)
		if err != nil {
			return nil, err
		}
		for _, pair := range page {
			if _, written := o.values[string(pair.Key)]; !written {
				pairs = append(pairs, pair)
			}
		}
		for i, _ := slices.BinarySearch(o.keys, string(from)); i < len(o.keys) && o.keys[i] < string(end); i++ {
			if value := o.values[o.keys[i]]; value != nil {
				pairs = append(pairs, kv.Pair{Key: []byte(o.keys[i]), Value: value})
			}
		}
		from = end
	}
	slices.SortFunc(pairs, func(a, b kv.Pair) int { return bytes.Compare(a.Key, b.Key) })
	return pairs[:min(len(pairs), limit)], nil
}

// scanBase returns the base's pairs from a key up to end. It fails for damage only once no pair or write comes before that.
func (o overlaid) scanBase(ctx context.Context, from, to []byte, limit int) (page []kv.Pair, end []byte, _ error) {
	page, err := o.base.Scan(ctx, from, to, limit)
	damage, damaged := errors.AsType[*kv.DamageError](err)
	if damaged {
		page = damage.Before
	}
	if len(page) > 0 && (damaged || err == nil) {
		return page, kv.After(page[len(page)-1].Key), nil
	} else if !damaged {
		return nil, to, err
	}
	next, _ := slices.BinarySearch(o.keys, string(from))
	if next == len(o.keys) {
		return nil, nil, err
	} else if written := []byte(o.keys[next]); bytes.Equal(written, from) || bytes.Compare(written, damage.Only) <= 0 {
		return nil, kv.After(written), nil
	}
	return nil, nil, &kv.DamageError{Only: damage.Only, Cause: damage.Cause, Resume: func() ([]byte, error) {
		sound, err := damage.Resume()
		return []byte(min(string(sound), o.keys[next])), err
	}}
}
