package core

import (
	"bytes"
	"context"
	"errors"
	"hash/fnv"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/internal/base/kv"
)

var errCrash = errors.New("the machine has stopped")

// disk holds the real log's file, and a state in memory. It is as much of a vfs.FS as the log needs.
type disk struct {
	vfs.FS
	names, syncedNames map[string]*file
	state              *memory
	doubt              Doubt
	notice             Notice // the machine's
	strays             bool   // so its replica may halt
	// fuse counts down the operations before a crash, if it is above 0. After that, all fail.
	fuse  int
	blown bool
	syncs int // of the log and its folder
}

func newDisk() *disk {
	d := &disk{names: map[string]*file{}, syncedNames: map[string]*file{}}
	d.state = &memory{disk: d, rows: map[string][]byte{}, synced: map[string][]byte{}}
	return d
}

func (d *disk) do(operation func()) error {
	if d.fuse--; d.fuse == 0 || d.blown {
		d.blown = true
		return errCrash
	}
	operation()
	return nil
}

// image returns what a power cut would leave: any of the unsynced sectors and names, or with no dice none.
func (d *disk) image(dice *rand.Rand) *disk {
	left, names := newDisk(), d.syncedNames
	if dice != nil && dice.IntN(2) == 0 {
		names = d.names
	}
	for _, name := range slices.Sorted(maps.Keys(names)) {
		content := names[name].torn(dice)
		left.names[name] = &file{disk: left, content: content, synced: bytes.Clone(content)}
	}
	left.syncedNames, left.doubt, left.notice = maps.Clone(left.names), d.doubt, d.notice
	if dice == nil {
		return left
	}
	was, state := d.state, left.state
	state.rows, state.residue = maps.Clone(was.synced), slices.Clone(was.residue)
	for _, writes := range was.unsynced[:dice.IntN(len(was.unsynced)+1)] {
		write(state.rows, writes)
	}
	state.synced = maps.Clone(state.rows)
	return left
}

func (d *disk) PathJoin(parts ...string) string { return parts[len(parts)-1] }

func (d *disk) Create(name string, _ vfs.DiskWriteCategory) (vfs.File, error) {
	f := &file{disk: d}
	return f, d.do(func() { d.names[name] = f })
}

func (d *disk) Open(name string, _ ...vfs.OpenOption) (vfs.File, error) {
	if d.names[name] == nil {
		return nil, fs.ErrNotExist
	}
	return &file{reader: bytes.NewReader(d.names[name].content)}, nil
}

func (d *disk) OpenDir(string) (vfs.File, error) { return &file{disk: d}, nil }

func (d *disk) Remove(name string) error { return d.do(func() { delete(d.names, name) }) }

func (d *disk) Rename(from, to string) error {
	return d.do(func() {
		d.names[to] = d.names[from]
		delete(d.names, from)
	})
}

// holds reports whether a text is anywhere on the disk.
func (d *disk) holds(text []byte) (found bool) {
	for _, f := range d.names {
		found = found || bytes.Contains(f.content, text)
	}
	for _, value := range slices.AppendSeq(slices.Clone(d.state.residue), maps.Values(d.state.rows)) {
		found = found || bytes.Contains(value, text)
	}
	return found
}

type file struct {
	vfs.File
	disk            *disk
	content, synced []byte
	reader          io.Reader
}

func (f *file) Read(p []byte) (int, error) { return f.reader.Read(p) }

func (f *file) WriteAt(p []byte, offset int64) (int, error) {
	return len(p), f.disk.do(func() {
		f.content = append(f.content, make([]byte, max(0, int(offset)+len(p)-len(f.content)))...)
		copy(f.content[offset:], p)
	})
}

func (f *file) SyncData() error {
	return f.disk.do(func() { f.synced, f.disk.syncs = append(f.synced[:0], f.content...), f.disk.syncs+1 })
}

// Sync is a folder's.
func (f *file) Sync() error {
	return f.disk.do(func() { f.disk.syncedNames, f.disk.syncs = maps.Clone(f.disk.names), f.disk.syncs+1 })
}

func (f *file) Close() error { return nil }

func (f *file) Fd() uintptr { return vfs.InvalidFd }

// torn tears more finely than a disk does. What was not written is zeros or rubbish.
func (f *file) torn(dice *rand.Rand) []byte {
	const sector = 16
	left := bytes.Clone(f.synced)
	if dice == nil {
		return left
	}
	grown := len(f.content) - len(f.synced)
	left = append(left, bytes.Repeat([]byte{byte(dice.IntN(2) * 0xA5)}, min(grown, dice.IntN(2*grown+1)))...)
	for at, lost := 0, dice.IntN(3); at < len(left); at += sector {
		if dice.IntN(4) >= lost {
			copy(left[at:min(at+sector, len(left))], f.content[at:])
		}
	}
	return left
}

// memory is a State. What it overwrites stays as residue until it is reclaimed.
type memory struct {
	failedMeasures int // how many of the next calls of Free fail

	disk         *disk
	rows, synced map[string][]byte
	unsynced     [][]kv.Pair
	residue      [][]byte
	taken        int64         // of its disk, by others
	marked       func(*memory) // hears of each write of the mark
}

func write(rows map[string][]byte, writes []kv.Pair) (old [][]byte) {
	for _, pair := range writes {
		if value := rows[string(pair.Key)]; isTableKey(pair.Key) && len(value) > 0 {
			old = append(old, value)
		}
		if rows[string(pair.Key)] = pair.Value; pair.Value == nil {
			delete(rows, string(pair.Key))
		}
	}
	return old
}

func (m *memory) Get(_ context.Context, keys ...[]byte) ([][]byte, error) {
	return [][]byte{m.rows[string(keys[0])]}, nil
}

func (m *memory) Page(from, to []byte, size int) (page []kv.Pair, next []byte, _ error) {
	for _, key := range slices.Sorted(maps.Keys(m.rows)) {
		if key < string(from) || key >= string(to) {
			continue
		} else if page = append(page, kv.Pair{Key: []byte(key), Value: m.rows[key]}); sizeOf(page...) >= size {
			return page, kv.After([]byte(key)), nil
		}
	}
	return page, nil, nil
}

func (m *memory) Apply(writes []kv.Pair) error {
	return m.disk.do(func() {
		m.residue, m.unsynced = append(m.residue, write(m.rows, writes)...), append(m.unsynced, writes)
		if len(writes) > 0 && !isTableKey(writes[len(writes)-1].Key) && m.marked != nil {
			m.marked(m)
		}
	})
}

func (m *memory) Sync() error {
	return m.disk.do(func() { m.synced, m.unsynced = maps.Clone(m.rows), nil })
}

func (m *memory) Reclaim() error {
	return errors.Join(m.Sync(), m.disk.do(func() { m.residue = nil }))
}

func (m *memory) Free() (int64, error) {
	if m.failedMeasures > 0 {
		m.failedMeasures--
		return 0, errors.New("the disk does not say")
	}
	return 1<<30 - m.taken, nil
}

func (m *memory) digest(mark Mark) (sum uint64) {
	for key, value := range m.rows {
		if key == string(markKey) {
			value = mark.Write().Value
		}
		hash := fnv.New64()
		hash.Write(append([]byte(key), value...))
		sum += hash.Sum64()
	}
	return sum
}
