// Package embedded is the inbox's default database: Pebble, in a local folder.
package embedded

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/internal/base/kv"
)

const (
	// MaxMemory is the most memory that a database has a use for.
	MaxMemory     = maxMemTables*memTableBytes + cacheBytes
	memTableBytes = 32 << 20
	cacheBytes    = 32 << 20
	// With maxMemTables and maxSublevels, a burst of attachments does not stall
	// receipts while compaction catches up.
	maxMemTables = 4
	maxSublevels = 64
	// tableBytes bounds a compaction. By default it doubles with each level.
	tableBytes = 8 << 20
	// OpenFiles is the most descriptors that a database holds.
	OpenFiles = 500
)

type database struct {
	reader
	db        *pebble.DB
	disk      disk
	reshaped  atomic.Bool // since workspace was worked out
	workspace atomic.Int64
	records   recordCache // Update's
}

// Open opens or creates the database in the folder dir, on files (vfs.Default for the real disk).
// Its cache and memtables take about memory bytes.
func Open(files vfs.FS, dir string, memory int64, logger *slog.Logger) (kv.DB, error) {
	d := &database{disk: disk{files, dir}, records: recordCache{}}
	d.reshaped.Store(true)
	options := &pebble.Options{
		FS:                          d.disk,
		Logger:                      pebbleLogger{logger},
		EventListener:               d.events(logger),
		Cleaner:                     noRecycling{},
		FormatMajorVersion:          pebble.FormatValueSeparation,
		CacheSize:                   memory, // Pebble takes its memtables out of this
		MaxOpenFiles:                OpenFiles,
		MemTableSize:                uint64(min(memTableBytes, memory/(maxMemTables+1))),
		MemTableStopWritesThreshold: maxMemTables,
		L0StopWritesThreshold:       maxSublevels,
		L0CompactionFileThreshold:   64, // Free counts level 0 twice, and by default 1 GB rests there
	}
	for level := range options.TargetFileSizes {
		options.TargetFileSizes[level] = min(int64(2<<20)<<level, tableBytes)
	}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	// With each table in files of its own, the log, which is written in order, moves
	// down the levels without being rewritten.
	options.Experimental.SpanPolicyFunc = func(start []byte) (pebble.SpanPolicy, []byte, error) {
		return pebble.SpanPolicy{}, []byte{start[0] + 1}, nil
	}
	err := d.disk.needFlush()
	if err != nil {
		return nil, fmt.Errorf("opening the store in %s: %w", dir, err)
	}
	if d.db, err = pebble.Open(dir, options); err != nil {
		return nil, fmt.Errorf("opening the store in %s (is another inbox using it?): %w", dir, err)
	}
	d.reader = reader{d.db}
	return d, nil
}

func (d *database) Update(_ context.Context, _ [][]byte, change func(kv.Tx) error) error {
	err := d.commit(change)
	if err != nil {
		clear(d.records) // it has seen writes that did not happen
	}
	return err
}

func (d *database) commit(change func(kv.Tx) error) error {
	tx := &transaction{db: d.db, records: d.records, batch: d.db.NewBatch(pebble.WithMaxRetainedSizeBytes(8 << 20))}
	defer func() { tx.batch.Close() }()
	if err := change(tx); err != nil || tx.batch.Empty() {
		return err
	}
	if err := d.disk.need(logFloor + int64(tx.batch.Len())); err != nil {
		return err
	}
	return tx.batch.Commit(pebble.Sync)
}

// Listen has nothing to pass on: one process owns the folder.
func (*database) Listen(context.Context, func(string)) {}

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
