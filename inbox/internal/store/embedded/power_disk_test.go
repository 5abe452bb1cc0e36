package embedded

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const diskSector = 512

// powerDisk is a folder that can tell at any moment what a power cut might leave of it.
type powerDisk struct {
	roomyDisk
	dir     string
	syncs   atomic.Int64
	changed func() // is called with the lock held, before each change or sync

	mu sync.Mutex
	// listings are what the folder has held since it was synced. The last is what it holds now.
	listings []map[string]*history
}

// history is a file as it was synced, and what has been done to it since.
type history struct {
	synced []byte
	edits  []edit
}

// edit is a write, or without data a change of the length.
type edit struct {
	at   int
	data []byte
}

func resized(content []byte, size int) []byte {
	return append(content[:min(size, len(content))], make([]byte, max(0, size-len(content)))...)
}

func (e edit) apply(content []byte) []byte {
	if e.data == nil {
		return resized(content, e.at)
	}
	content = resized(content, max(len(content), e.at+len(e.data)))
	copy(content[e.at:], e.data)
	return content
}

// torn gives the length, and each sector by itself, as it was at some moment since the sync.
func (h *history) torn(random *rand.Rand) []byte {
	moment := func() int { return random.IntN(len(h.edits) + 1) }
	content, usual, strays := bytes.Clone(h.synced), moment(), []float64{0, 0.02, 1}[random.IntN(3)]
	size, sizeAt, moments := len(content), max(moment(), moment()), map[int]int{}
	for i, e := range h.edits {
		if i < sizeAt && e.data == nil {
			content, size = e.apply(content), e.at
		} else if i < sizeAt {
			size = max(size, e.at+len(e.data))
		}
		for at, rest := e.at, e.data; len(rest) > 0; {
			sector, part := at/diskSector, rest[:min(len(rest), diskSector-at%diskSector)]
			if _, drawn := moments[sector]; !drawn {
				if moments[sector] = usual; random.Float64() < strays {
					moments[sector] = moment()
				}
			}
			if i < moments[sector] {
				content = edit{at, part}.apply(content)
			}
			at, rest = at+len(part), rest[len(part):]
		}
	}
	return resized(content, size)
}

func newPowerDisk(t *testing.T, found folder) *powerDisk {
	listing := map[string]*history{}
	for name, content := range found {
		listing[name] = &history{synced: bytes.Clone(content)}
	}
	return &powerDisk{roomyDisk: roomyDisk{vfs.Default}, dir: found.disk(t).dir, changed: func() {}, listings: []map[string]*history{listing}}
}

// cut needs the lock.
func (d *powerDisk) cut(random *rand.Rand) folder {
	left, listing := folder{}, d.listings[random.IntN(len(d.listings))]
	for _, name := range slices.Sorted(maps.Keys(listing)) {
		left[name] = listing[name].torn(random)
	}
	return left
}

func (d *powerDisk) do(change func() error) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.changed()
	return change()
}

func (d *powerDisk) listing() map[string]*history { return d.listings[len(d.listings)-1] }

func (d *powerDisk) nextListing() map[string]*history {
	d.listings = append(d.listings, maps.Clone(d.listing()))
	return d.listing()
}

func (d *powerDisk) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file := &powerFile{disk: d, history: new(history)}
	return file, d.do(func() (err error) {
		d.nextListing()[d.PathBase(path)] = file.history
		file.File, err = d.FS.Create(path, category)
		return err
	})
}

func (d *powerDisk) OpenReadWrite(path string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	file := &powerFile{disk: d}
	return file, d.do(func() (err error) {
		if d.listing()[d.PathBase(path)] == nil {
			d.nextListing()[d.PathBase(path)] = new(history)
		}
		file.history = d.listing()[d.PathBase(path)]
		file.File, err = d.FS.OpenReadWrite(path, category)
		return err
	})
}

func (d *powerDisk) Remove(path string) error {
	return d.do(func() error {
		delete(d.nextListing(), d.PathBase(path))
		return d.FS.Remove(path)
	})
}

func (d *powerDisk) Rename(from, to string) error {
	return d.do(func() error {
		listing := d.nextListing()
		listing[d.PathBase(to)] = listing[d.PathBase(from)]
		delete(listing, d.PathBase(from))
		return d.FS.Rename(from, to)
	})
}

func (d *powerDisk) OpenDir(path string) (vfs.File, error) {
	file, err := d.FS.OpenDir(path)
	return powerFolder{file, d, path}, err
}

type powerFolder struct {
	vfs.File
	disk *powerDisk
	path string
}

func (f powerFolder) Sync() error {
	return f.disk.do(func() error {
		if f.path == f.disk.dir {
			f.disk.listings = f.disk.listings[len(f.disk.listings)-1:]
		}
		return nil
	})
}

type powerFile struct {
	vfs.File
	*history
	disk *powerDisk
	next int64
}

func (f *powerFile) Write(p []byte) (int, error) {
	f.next += int64(len(p))
	return f.WriteAt(p, f.next-int64(len(p)))
}

func (f *powerFile) WriteAt(p []byte, at int64) (int, error) {
	return len(p), f.disk.do(func() error {
		f.edits = append(f.edits, edit{int(at), append([]byte{}, p...)})
		_, err := f.File.WriteAt(p, at)
		return err
	})
}

func (f *powerFile) Truncate(size int64) error {
	return f.disk.do(func() error {
		f.edits = append(f.edits, edit{at: int(size)})
		return f.File.(interface{ Truncate(int64) error }).Truncate(size)
	})
}

func (f *powerFile) Sync() error {
	f.disk.syncs.Add(1)
	return f.disk.do(func() error {
		for _, e := range f.edits {
			f.synced = e.apply(f.synced)
		}
		f.edits = nil
		return nil
	})
}

func (f *powerFile) SyncData() error            { return f.Sync() }
func (*powerFile) SyncTo(int64) (bool, error)   { return false, nil }
func (*powerFile) Preallocate(_, _ int64) error { return nil }
