// Package embedded is the inbox's default database: Pebble, in a local folder.
package embedded

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/internal/store/kv"
)

type database struct {
	reader
	db    *pebble.DB
	files vfs.FS
	dir   string
}

// Open opens or creates the database in dir, on files (vfs.Default for the real disk).
func Open(files vfs.FS, dir string, logger *slog.Logger) (kv.DB, error) {
	options := &pebble.Options{
		FS:                 files,
		Logger:             pebbleLogger{logger},
		Cleaner:            noRecycling{},
		FormatMajorVersion: pebble.FormatValueSeparation,
		CacheSize:          128 << 20,
		MemTableSize:       32 << 20,
		// A burst of attachments must not stall receipts while compaction catches up.
		MemTableStopWritesThreshold: 4,
		L0StopWritesThreshold:       64,
	}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	// With each table in files of its own, the log, which is written in order, moves
	// down the levels without being rewritten.
	options.Experimental.SpanPolicyFunc = func(start []byte) (pebble.SpanPolicy, []byte, error) {
		return pebble.SpanPolicy{}, []byte{start[0] + 1}, nil
	}
	db, err := pebble.Open(dir, options)
	if err != nil {
		return nil, fmt.Errorf("opening the store in %s (is another inbox using it?): %w", dir, err)
	}
	return &database{reader{db}, db, files, dir}, nil
}

func (d *database) Update(_ context.Context, _ [][]byte, change func(kv.Tx) error) error {
	tx := &transaction{db: d.db, batch: d.db.NewBatch(pebble.WithMaxRetainedSizeBytes(8 << 20))}
	defer func() { tx.batch.Close() }()
	if err := change(tx); err != nil || tx.batch.Empty() {
		return err
	}
	return tx.batch.Commit(pebble.Sync)
}

// Listen has nothing to pass on: one process owns the folder.
func (*database) Listen(context.Context, func(string)) {}

func (d *database) Free() (int64, error) {
	usage, err := d.files.GetDiskUsage(d.dir)
	return int64(usage.AvailBytes), err
}

func (d *database) Reclaim(ctx context.Context) error {
	return d.db.Compact(ctx, []byte{0}, []byte{0xff}, false)
}

func (d *database) Close() error { return d.db.Close() }

type reader struct{ from pebble.Reader }

func (r reader) Get(_ context.Context, key []byte) ([]byte, error) {
	value, closer, err := r.from.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer closer.Close()
	return append([]byte{}, value...), nil
}

func (r reader) Scan(_ context.Context, from, to []byte, limit int) ([]kv.Pair, error) {
	if bytes.Compare(from, to) >= 0 {
		return nil, nil
	}
	iterator, err := r.from.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: to})
	if err != nil {
		return nil, err
	}
	var pairs []kv.Pair
	for size, more := 0, iterator.First(); more && len(pairs) < limit && size < kv.ScanBytes; more = iterator.Next() {
		value, err := iterator.ValueAndErr()
		if err != nil {
			return nil, errors.Join(err, iterator.Close())
		}
		pairs = append(pairs, kv.Pair{Key: bytes.Clone(iterator.Key()), Value: bytes.Clone(value)})
		size += len(value)
	}
	return pairs, iterator.Close()
}

// noRecycling deletes old files. Pebble would otherwise keep old write-ahead logs
// for reuse, deleted messages and all. It does not do so for an ArchiveCleaner,
// which is embedded, one level down, only for that.
type noRecycling struct {
	pebble.DeleteCleaner
	archiving
}

type archiving struct{ pebble.ArchiveCleaner }

type pebbleLogger struct{ *slog.Logger }

func (l pebbleLogger) Infof(format string, args ...any)  { l.Debug(fmt.Sprintf(format, args...)) }
func (l pebbleLogger) Errorf(format string, args ...any) { l.Error(fmt.Sprintf(format, args...)) }

// Fatalf is Pebble's answer to a failed sync, after which nothing may be
// acknowledged. It must not return.
func (pebbleLogger) Fatalf(format string, args ...any) { panic(fmt.Sprintf(format, args...)) }
