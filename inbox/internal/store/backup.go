package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"lanternpost/internal/base/kv"
)

// A backup walks a shard's rows a page at a time, between commits. Writes to the keys that it has passed go into its
// next pages. So the pages, applied in order, give the shard as it was at the last, and nothing is pinned meanwhile.

const (
	pageRows = 2048
	// A backup is given up once so many bytes of writes wait for it, or after so long without a call.
	backupBacklog  = 64 << 20
	backupPatience = time.Minute
	// It is also given up once it has only kept pace with the writes for so many bytes.
	mostCatchingUp = 8 * backupBacklog
	rowOverhead    = 64
)

var (
	errBackupBroken   = fmt.Errorf("%w: the backup of this shard must begin again", ErrNotFound)
	errBackupReplaced = fmt.Errorf("%w: a later backup has begun", ErrConflict)
)

// backup belongs to whoever has the lane's turn.
type backup struct {
	id, pages  uint64
	next       key // where the walk goes on
	behind     []kv.Pair
	backlog    int
	catchingUp int    // the bytes that it has given since the walk last moved
	last       []byte // in case its answer is lost
	askedAt    time.Duration
	metDamage  bool // in a table
	gaps       gaps
}

// BackupPage is some writes, which may hold a key several times.
type BackupPage struct {
	Writes []kv.Pair
	Last   bool
	// LeftOut names what holds each damaged piece, and any damaged table. An earlier release refuses a page that has any.
	LeftOut []string
}

func (p *BackupPage) fields(c *codec) {
	c.flags(&p.Last)
	many(c, &p.Writes, func(w *kv.Pair, c *codec) {
		present := w.Value != nil
		c.flags(&present)
		if c.bytes(&w.Key); present {
			c.bytes(&w.Value)
		}
		c.damaged = c.damaged || len(w.Key) == 0 || w.Key[0] == 0 || w.Key[0] == 255
	})
	if len(p.LeftOut) > 0 || c.reading && !c.ended() {
		many(c, &p.LeftOut, characters[string])
	}
}

func isLastPage(encoded []byte) bool { return encoded[0]&1 != 0 }

// ParseBackupPage reads what Backup returned, and shares its memory.
func ParseBackupPage(page []byte) (BackupPage, error) {
	if len(page) == 0 {
		return BackupPage{}, errDamaged
	}
	return decode[BackupPage](page)
}

// Apply commits the page's writes.
func (p BackupPage) Apply(ctx context.Context, db kv.DB) error {
	writes := slices.Clone(p.Writes)
	slices.Reverse(writes)
	slices.SortStableFunc(writes, func(a, b kv.Pair) int { return bytes.Compare(a.Key, b.Key) })
	writes = slices.CompactFunc(writes, func(a, b kv.Pair) bool { return bytes.Equal(a.Key, b.Key) })
	return db.Update(ctx, func(kv.Tx) (kv.Changes, error) { return kv.Changes{Writes: writes}, ctx.Err() })
}

// Backup returns a shard's pages, which must be asked for in order from 0 and under one random ID. After
// ErrNotFound, which follows a change of leader too, begin again under another. ErrConflict means that another backup has begun.
func (store *Store) Backup(ctx context.Context, shard int, id, page uint64) ([]byte, error) {
	if shard < 0 || shard >= store.count {
		return nil, fmt.Errorf("%w: the shards go from 1 to %d", ErrInvalid, store.count)
	}
	call := backupCall{id: id, number: page}
	err := store.do(ctx, shard, &call)
	return call.page, err
}

type backupCall struct {
	pageCall
	id, number uint64
	page       []byte
}

func (b *backupCall) request(c *codec) { numbers(c, &b.id, &b.number) }
func (b *backupCall) answer(c *codec)  { c.bytes(&b.page) }

func (b *backupCall) on(ctx context.Context, s *shard) (err error) {
	if err = b.takePage(ctx, s); err == nil {
		b.page, err = s.nameLeftOut(ctx, b.page) // once the lane has its turn back
	}
	if err == nil && isLastPage(b.page) {
		_ = s.noteBackup(ctx) // as on a full disk, and then only another backup does
	}
	return err
}

func (b *backupCall) takePage(ctx context.Context, s *shard) (err error) {
	l := s.lane
	if b.number == 0 { // a commit outwaits any that was given up, and shows that the caller still wants to end another's backup
		if err := l.change(ctx, operation{}, func(*txn) {}); err != nil {
			return err
		}
	}
	select {
	case l.turn <- struct{}{}:
		defer func() { <-l.turn }()
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-l.stopped:
		return ErrClosed
	}
	b.page, err = l.backupPage(ctx, b.id, b.number)
	return err
}

func (l *lane) backupPage(ctx context.Context, id, number uint64) ([]byte, error) {
	if l.unresolved {
		return nil, errBackupBroken
	} else if number == 0 && (l.backup == nil || l.backup.id != id) { // a late copy of the call must not begin it anew
		l.backup = &backup{id: id, next: key{1}}
	}
	b := l.backup
	switch {
	case b != nil && b.id != id:
		return nil, errBackupReplaced
	case b != nil && number+1 == b.pages:
		return b.last, nil
	case b == nil || number != b.pages:
		return nil, errBackupBroken
	}
	count, size := 0, 0
	for ; count < len(b.behind) && size < kv.ScanBytes/2; count++ {
		size += backlogOf(b.behind[count])
	}
	page := BackupPage{Writes: b.behind[:count]}
	if count < len(b.behind) {
		if b.catchingUp += size; b.catchingUp > mostCatchingUp {
			l.backup = nil
			return nil, errBackupBroken
		}
	} else {
		b.catchingUp = 0
		rows, err := l.walkOn(ctx, b)
		if err != nil {
			return nil, err
		} else if page = (BackupPage{Writes: slices.Concat(page.Writes, rows), Last: len(rows) == 0}); page.Last {
			if err := l.addGaps(ctx, b, &page); err != nil {
				return nil, err
			}
		}
	}
	l.backupShare.pay(page)
	b.last, b.pages, b.askedAt = encode(&page), b.pages+1, l.Uptime()
	if b.behind, b.backlog = slices.Delete(b.behind, 0, count), b.backlog-size; page.Last {
		l.backup = nil
	}
	return b.last, nil
}

func backlogOf(row kv.Pair) int { return rowOverhead + len(row.Key) + len(row.Value) }

// backUp follows each transaction. One whose fate is unknown ends the backup.
func (l *lane) backUp(t *txn, failure error) {
	b := l.backup
	l.unresolved = errors.Is(failure, kv.ErrUnavailable) || l.unresolved && failure != nil
	switch {
	case b == nil:
	case l.unresolved || b.backlog > backupBacklog || l.Uptime()-b.askedAt > backupPatience:
		l.backup = nil
	case failure == nil:
		written := 0
		for _, write := range t.writes {
			written += backlogOf(write)
			if bytes.Compare(write.Key, b.next) < 0 {
				b.behind, b.backlog = append(b.behind, kv.Pair{Key: bytes.Clone(write.Key), Value: bytes.Clone(write.Value)}), b.backlog+backlogOf(write)
			}
		}
		l.backupShare.owe(written)
	}
}
