package embedded

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/internal/base/kv"
)

// Pebble cannot merge a damaged table, or those that overlap it. So each of them is replaced by a copy in which the rows that a
// newer one hides have zeros for values. Nothing else differs, not even the damaged block, so every read has the same outcome.

const mostFillers = 16

var errNotBlanked = errors.New("deleted rows may stay in or around the damaged block")

// stuckTable is one that Pebble cannot merge.
type stuckTable struct {
	pebble.SSTableInfo
	lowest bool // it is in the last level
}

// stuckTables returns those with a fence, and all that overlap them, at first or at further hand.
func (f *fences) stuckTables(levels [][]pebble.SSTableInfo) (stuck []stuckTable) {
	var all []stuckTable
	for i, level := range levels {
		for _, table := range level {
			all = append(all, stuckTable{table, i == len(levels)-1})
		}
	}
	slices.SortFunc(all, func(a, b stuckTable) int { return bytes.Compare(a.Smallest.UserKey, b.Smallest.UserKey) })
	for len(all) > 0 {
		count, last := 1, all[0].Largest.UserKey
		for ; count < len(all) && bytes.Compare(all[count].Smallest.UserKey, last) <= 0; count++ {
			last = slices.MaxFunc([][]byte{last, all[count].Largest.UserKey}, bytes.Compare)
		}
		if fence := f.after(all[0].Smallest.UserKey); fence != nil && bytes.Compare(fence, kv.After(last)) <= 0 {
			stuck = append(stuck, all[:count]...)
		}
		all = all[count:]
	}
	return stuck
}

// stuckRows is what the stuck tables hold.
type stuckRows struct {
	newest map[string]pebble.InternalKeyTrailer // of each key above the last level
	gaps   []gap
	lower  bool // the last level has a row that a damaged block may delete
}

// gap is a stretch of a table that cannot be read: the keys in [from, to).
type gap struct {
	from, to string
	lowest   bool
}

func (g gap) holds(key string) bool { return g.from <= key && key < g.to }

// add takes the tables of the last level last.
func (s *stuckRows) add(table stuckTable, blocks []tableBlock) {
	from, unread, others := table.Smallest.UserKey, blocks == nil, s.gaps
	for _, b := range blocks {
		content := b.unpack()
		unread = unread || content == nil
		for key := range rowsIn(content) {
			name := string(key.UserKey)
			if unread {
				s.gaps = append(s.gaps, gap{string(from), name, table.lowest})
			}
			if from, unread = kv.After(key.UserKey), false; table.lowest {
				s.lower = s.lower || slices.ContainsFunc(others, func(g gap) bool { return g.holds(name) })
			} else if len(name) < noKeyBytes {
				s.newest[name] = max(s.newest[name], key.Trailer)
			}
		}
	}
	if unread {
		s.gaps = append(s.gaps, gap{string(from), string(kv.After(table.Largest.UserKey)), table.lowest})
	}
}

// inDoubt reports whether a gap may hold a deleted row, or the deletion of a row that another table holds.
func (s *stuckRows) inDoubt() bool {
	for key, newest := range s.newest {
		if slices.ContainsFunc(s.gaps, func(g gap) bool { return g.holds(key) && (!g.lowest || newest.Kind() == pebble.InternalKeyKindDelete) }) {
			return true
		}
	}
	return s.lower
}

// blank zeroes a block's hidden values. If zeros take too much room, it repeats a live value in their place.
func (s *stuckRows) blank(b tableBlock) (clean bool) {
	var hidden, live [][]byte
	content := b.unpack()
	for key, value := range rowsIn(content) {
		if len(bytes.TrimLeft(value, "\x00")) == 0 {
			continue
		} else if s.newest[string(key.UserKey)].SeqNum() > key.SeqNum() {
			hidden = append(hidden, value)
		} else {
			live = append(live, value)
		}
	}
	for _, filler := range slices.Insert(live[:min(len(live), mostFillers)], 0, []byte{0}) {
		for _, value := range hidden {
			copy(value, bytes.Repeat(filler, 1+len(value)/len(filler)))
		}
		if hidden == nil || b.repack(content) {
			return true
		}
	}
	return false
}

// blankStuckTables returns nil if they are left with no deleted value.
func (d *database) blankStuckTables(ctx context.Context) error {
	var copied []stuckTable
	failure := d.use(func(db *pebble.DB) error {
		pin, err := db.NewIter(nil) // which keeps the files from being removed
		if err != nil {
			return err
		}
		defer pin.Close()
		levels, err := db.SSTables()
		if err == nil {
			copied, err = d.disk.makeBlankedCopies(ctx, d.fences.stuckTables(levels))
		}
		return err
	})
	if copied == nil {
		return failure
	}
	// An open reader may be from before a deletion. The opening removes whatever Pebble has no use for.
	return errors.Join(failure, d.reopenAfter(func() (err error) {
		for _, table := range copied {
			err = errors.Join(err, d.disk.Rename(d.disk.copyPath(table), d.disk.tablePath(table)))
		}
		return errors.Join(err, syncAndClose(d.disk.OpenDir(d.disk.dir)))
	}))
}

func (d *disk) makeBlankedCopies(ctx context.Context, tables []stuckTable) (copied []stuckTable, failure error) {
	rows, sums := stuckRows{newest: map[string]pebble.InternalKeyTrailer{}}, make([][sha256.Size]byte, len(tables))
	for _, lowest := range []bool{false, true} {
		for i, table := range tables {
			if table.lowest == lowest && ctx.Err() == nil {
				content, blocks := d.readBlocks(table)
				sums[i] = sha256.Sum256(content)
				rows.add(table, blocks)
			}
		}
	}
	if tables == nil || rows.inDoubt() {
		failure = errNotBlanked
	}
	for i, table := range tables {
		content, blocks := d.readBlocks(table)
		if sha256.Sum256(content) != sums[i] { // a copy would keep a fault that comes and goes
			return copied, cmp.Or(ctx.Err(), errNotBlanked)
		}
		for _, b := range blocks {
			if ctx.Err() != nil {
				return copied, ctx.Err()
			} else if !rows.blank(b) {
				failure = errNotBlanked
			}
		}
		if sha256.Sum256(content) == sums[i] {
			continue
		} else if err := d.writeCopy(d.copyPath(table), content); err != nil {
			return copied, err
		}
		copied = append(copied, table)
	}
	return copied, failure
}

func (d *disk) tablePath(table stuckTable) string {
	return d.PathJoin(d.dir, table.FileNum.String()+".sst")
}

func (d *disk) copyPath(table stuckTable) string {
	return d.PathJoin(d.dir, fmt.Sprintf("temporary.%s.dbtmp", table.FileNum))
}

// readBlocks returns none if the index is damaged, or the disk refuses a read. That may pass, so no copy may leave anything out.
func (d *disk) readBlocks(table stuckTable) (content []byte, blocks []tableBlock) {
	file, err := d.FS.Open(d.tablePath(table))
	if err != nil {
		return nil, nil
	}
	defer file.Close()
	content = make([]byte, table.Size)
	if _, err := io.ReadFull(io.NewSectionReader(file, 0, int64(table.Size)), content); err == nil {
		blocks, _ = blocksOf(content)
	}
	return content, blocks
}

func (d *disk) writeCopy(path string, content []byte) error {
	if err := d.need(tableFloor + int64(len(content))); err != nil {
		return err
	}
	file, err := d.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err = errors.Join(err, syncAndClose(file, nil)); err != nil {
		return errors.Join(err, d.FS.Remove(path))
	}
	return nil
}
