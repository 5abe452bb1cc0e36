// Package slots is a file of equal slots. It hands out the lowest that are free, so new bytes overwrite
// deleted ones, and the file's end can be cut off. Its user keeps the record of which slots hold what.
package slots

import (
	"errors"
	"fmt"
	"iter"
	"math"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/inbox/internal/store/direct"
	"lanternpost/inbox/internal/store/reread"
)

const (
	// Size is a slot's bytes.
	Size = 16 << 10
	// step is how many slots are cut off or blanked at a time, since other writes wait for that.
	step = 256
)

// Slot is a place in the file, from 0.
type Slot uint32

// File is safe for concurrent use.
type File struct {
	file vfs.File
	// uncached is the same file. Writes take turns, since a cached one could bring back what a direct one has replaced.
	uncached vfs.File
	writing  sync.Mutex

	mu     sync.Mutex
	held   set
	count  int  // of those held
	blank  set  // free slots that are known to hold nothing
	lowest Slot // none before it is free
	end    Slot // of the file, once all that are held have been written

	syncing        sync.Mutex
	writes, synced atomic.Uint64
}

// Open opens or makes the file. All its slots are free until Hold.
func Open(files vfs.FS, path string) (*File, error) {
	file, err := files.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	uncached, err := files.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &File{file: file, uncached: uncached, end: Slot((info.Size() + Size - 1) / Size)}, nil
}

// Close does not sync.
func (f *File) Close() error { return errors.Join(f.file.Close(), f.uncached.Close()) }

// Lengthen adds zeros to a file that is shorter than size.
func (f *File) Lengthen(size int64) error {
	_, err := f.file.WriteAt([]byte{0}, size-1)
	return err
}

// Usage returns how many slots are held, and how many the file has.
func (f *File) Usage() (held, all Slot) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return Slot(f.count), f.end
}

// Hold takes slots that are in use already.
func (f *File) Hold(slots ...Slot) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, slot := range slots {
		f.hold(slot)
	}
}

func (f *File) hold(slot Slot) {
	if !f.held.has(slot) {
		f.held.add(slot)
		f.blank.remove(slot)
		f.count, f.end = f.count+1, max(f.end, slot+1)
	}
}

// take holds the lowest free slots, or none unless there are so many before a limit.
func (f *File) take(count int, limit Slot) []Slot {
	f.mu.Lock()
	defer f.mu.Unlock()
	slots, from := make([]Slot, count), f.lowest
	for i := range slots {
		if slots[i] = f.held.firstAbsent(from); slots[i] >= limit {
			return nil
		}
		from = slots[i] + 1
	}
	for _, slot := range slots {
		f.hold(slot)
	}
	f.lowest = from
	return slots
}

// Release frees slots that are held. They may be overwritten at once.
func (f *File) Release(slots []Slot) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.release(slots)
}

func (f *File) release(slots []Slot) {
	for _, slot := range slots {
		if f.held.has(slot) {
			f.held.remove(slot)
			f.count, f.lowest = f.count-1, min(f.lowest, slot)
		}
	}
}

// Add writes whole slots of content, and holds them.
func (f *File) Add(content []byte) ([]Slot, error) { return f.add(content, f.writeCached) }

// AddUncached is Add, for several contents that will not be read soon.
func (f *File) AddUncached(contents [][]byte) ([]Slot, error) {
	size := 0
	for _, content := range contents {
		size += len(content)
	}
	joined := direct.Borrow(size)
	defer direct.Return(joined)
	for _, content := range contents {
		joined = append(joined, content...)
	}
	return f.add(joined, func(part []byte, offset int64) error { return direct.WriteAt(f.uncached, part, offset) })
}

func (f *File) writeCached(part []byte, offset int64) error {
	_, err := f.file.WriteAt(part, offset)
	return err
}

func (f *File) add(content []byte, write func([]byte, int64) error) ([]Slot, error) {
	slots := f.take(len(content)/Size, math.MaxUint32)
	if slots == nil {
		return nil, fmt.Errorf("the file has no more slots: %w", syscall.ENOSPC)
	}
	return f.fill(slots, content, write)
}

// CopyBefore is Add, for what some slots hold. It returns none if there is no room before the limit.
func (f *File) CopyBefore(limit Slot, from []Slot, buffer []byte) ([]Slot, error) {
	if err := f.Read(from, buffer); err != nil {
		return nil, err
	}
	return f.fill(f.take(len(from), limit), buffer, f.writeCached)
}

// fill releases the slots if it fails.
func (f *File) fill(slots []Slot, content []byte, write func([]byte, int64) error) ([]Slot, error) {
	f.writing.Lock()
	defer f.writing.Unlock()
	defer f.writes.Add(1)
	for offset, part := range runs(slots, content) {
		if err := write(part, offset); err != nil {
			f.Release(slots)
			return nil, err
		}
	}
	return slots, nil
}

// Read fills the start of a buffer.
func (f *File) Read(slots []Slot, buffer []byte) error {
	for offset, part := range runs(slots, buffer) {
		if _, err := reread.At(f.file, part, offset); err != nil {
			return err
		}
	}
	return nil
}

// runs gives the offset of each run of neighbouring slots, and its part of their content.
func runs(slots []Slot, content []byte) iter.Seq2[int64, []byte] {
	return func(yield func(int64, []byte) bool) {
		for first, next := 0, 1; first < len(slots); next++ {
			if next < len(slots) && slots[next] == slots[next-1]+1 {
				continue
			} else if !yield(int64(slots[first])*Size, content[first*Size:next*Size]) {
				return
			}
			first = next
		}
	}
}

// Writes counts those that have ended.
func (f *File) Writes() uint64 { return f.writes.Load() }

// Sync makes so many writes durable. All who wait for one sync share the next.
// It panics if that fails, since a later one would pass for the writes that this has lost.
func (f *File) Sync(writes uint64) {
	if f.synced.Load() >= writes {
		return
	}
	f.syncing.Lock()
	if all := f.writes.Load(); f.synced.Load() < writes {
		if err := f.file.SyncData(); err != nil {
			panic(fmt.Sprint("the store's disk has failed: ", err))
		}
		f.synced.Store(all)
	}
	f.syncing.Unlock() // which a panic must not do
}

// Erase leaves nothing of what the free slots have held. It cuts off those at the end, and blanks the others.
func (f *File) Erase() error {
	defer func() { f.Sync(f.Writes()) }()
	for more := true; more; {
		var err error
		if more, err = f.cut(); err != nil {
			return err
		}
	}
	var zeros []byte
	for stale := f.takeStale(0); len(stale) > 0; stale = f.takeStale(stale[len(stale)-1] + 1) {
		if zeros == nil {
			zeros = make([]byte, step*Size)
		}
		if _, err := f.fill(stale, zeros, f.writeCached); err != nil {
			return err
		}
		f.releaseBlank(stale)
	}
	return nil
}

// cut takes one step, and reports whether there was one. Files in memory cannot be cut.
func (f *File) cut() (bool, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	end := f.end
	for end > 0 && f.end-end < step && !f.held.has(end-1) {
		end--
	}
	file, can := f.file.(interface{ Truncate(int64) error })
	if end == f.end || !can {
		return false, nil
	} else if err := file.Truncate(int64(end) * Size); err != nil {
		return false, err
	}
	f.end = end
	f.writes.Add(1)
	return true, nil
}

// takeStale holds the next free slots that are not blank.
func (f *File) takeStale(from Slot) (stale []Slot) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for slot := f.held.firstAbsent(from); slot < f.end && len(stale) < step; slot = f.held.firstAbsent(slot + 1) {
		if !f.blank.has(slot) {
			stale = append(stale, slot)
			f.hold(slot)
		}
	}
	return stale
}

func (f *File) releaseBlank(slots []Slot) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.release(slots)
	for _, slot := range slots {
		f.blank.add(slot)
	}
}
