package store

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"lanternpost/internal/base/config"
	"lanternpost/internal/message"
)

// A file beside the ledger outlives a restore, and so recalls what the store no longer can of its replies.
// It is a hash table of 4 MiB, in which a full bucket forgets its oldest mark.
const markBuckets, marksInBucket, markSize = 1 << 15, 16, 8

// markKind says what a mark's value is.
type markKind string

const (
	// These are of one number of a stream.
	markReply       markKind = ""             // a short digest of a reply that has had it
	markKey         markKind = "key"          // the same, of its key alone
	markFetched     markKind = "fetched"      // as markReply, of a file that its source has stored
	markWithdrawn   markKind = "withdrawn"    // the same, of a reply that was deleted before it was taken
	markWithdrawnIn markKind = "withdrawn in" // the last termDate at which that was so

	// A stream has at most one of each of these, under the number 0.
	markHighest          markKind = "highest"           // the highest number that a reply has had
	markHighestFetched   markKind = "highest fetched"   // the same, of its fetched files
	markHighestWithdrawn markKind = "highest withdrawn" // the same, of those deleted ones
	markReused           markKind = "reused"            // how often a reply has taken another's number
	markFirstReused      markKind = "first reused"      // the lowest such number
	markCompared         markKind = "compared"          // a short tag of the reply up to which the store's have been compared with the marks

	markKept markKind = "kept" // of a series in place of a stream: the last of its replies that the source has had
)

// markName is a short digest of what a mark is about.
type markName struct {
	bucket int64
	digest uint32 // never 0, which is a free slot's
}

// nameOf uses no secret of the store's, since the store may start again from empty.
func nameOf(kind markKind, id message.StreamID, number uint64) markName {
	sum := sha256.Sum256(append(in(tableReply).id(id).number(number), kind...))
	return markName{int64(binary.BigEndian.Uint32(sum[:]) % markBuckets), binary.BigEndian.Uint32(sum[4:]) | 1}
}

type mark struct{ Digest, Value uint32 }

func shortTag(tag message.Hash) uint32 { return binary.BigEndian.Uint32(tag[12:]) }

// markFile is that file.
type markFile struct {
	path   string // empty if there is none
	ledger *ledger
	warned sync.Once
	mu     sync.Mutex // for writers

	syncFile func(*os.File) error // which a test replaces
	named    atomic.Bool          // its name has been synced
	behind   sync.Mutex           // held during a sync in the background
	queue    sync.Mutex           // for next
	next     chan struct{}        // of another such sync, if one has yet to begin
}

// sync makes all marks that have been written outlast a power cut. Writers do not wait for it.
func (f *markFile) sync() {
	f.carryOn(f.open(os.O_RDWR, func(m *openMarks) {
		if m.err = f.syncFile(m.file); m.err == nil && !f.named.Load() {
			m.err = config.SyncFound(f.path)
			f.named.Store(m.err == nil)
		}
	}))
}

// syncSoon does not wait. All calls that come during one sync share the next, whose end closes the result.
func (f *markFile) syncSoon(running *sync.WaitGroup) <-chan struct{} {
	f.queue.Lock()
	defer f.queue.Unlock()
	if f.next == nil {
		done := make(chan struct{})
		f.next = done
		running.Go(func() {
			defer close(done)
			f.behind.Lock()
			defer f.behind.Unlock()
			f.queue.Lock()
			f.next = nil
			f.queue.Unlock()
			f.sync()
		})
	}
	return f.next
}

// read calls look unless there is no file yet.
func (f *markFile) read(look func(*openMarks)) error {
	if err := f.open(os.O_RDONLY, look); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (f *markFile) write(change func(*openMarks)) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.open(os.O_RDWR|os.O_CREATE, change)
}

func (f *markFile) open(flag int, use func(*openMarks)) error {
	if f.path == "" {
		return nil
	}
	file, err := os.OpenFile(f.path, flag, 0o600)
	if err != nil {
		return err
	}
	marks := openMarks{file: file}
	use(&marks)
	return errors.Join(marks.err, file.Close())
}

// carryOn takes a failure of the file, without which the store still serves.
func (f *markFile) carryOn(err error) {
	if err != nil {
		f.warned.Do(func() {
			f.ledger.logger.Warn("the record of replies' numbers cannot be kept, so after a restore lost replies may go untold, and a number without its key may name another reply", "error", err)
		})
	}
}

// openMarks reads as empty and writes nothing once it has failed.
type openMarks struct {
	file *os.File
	err  error
}

func (m *openMarks) bucket(name markName) (marks []mark) {
	var data [marksInBucket * markSize]byte
	if m.err != nil {
		return nil
	} else if _, err := m.file.ReadAt(data[:], name.bucket*int64(len(data))); err != nil && err != io.EOF {
		m.err = err
		return nil
	}
	for slot := range slices.Chunk(data[:], markSize) {
		marks = append(marks, mark{binary.BigEndian.Uint32(slot), binary.BigEndian.Uint32(slot[4:])})
	}
	return marks
}

func (m *openMarks) values(name markName) (values []uint32) {
	for _, held := range m.bucket(name) {
		if held.Digest == name.digest {
			values = append(values, held.Value)
		}
	}
	return values
}

// value returns that of a name's one mark, or 0.
func (m *openMarks) value(name markName) uint32 { return slices.Max(append(m.values(name), 0)) }

func (m *openMarks) set(name markName, value uint32) {
	m.put(name, value, func(old mark) bool { return old.Digest == name.digest })
}

// number returns the value of a stream's one mark of a kind, or 0.
func (m *openMarks) number(kind markKind, id message.StreamID) uint64 {
	return uint64(m.value(nameOf(kind, id, 0)))
}

func (m *openMarks) setNumber(kind markKind, id message.StreamID, number uint64) {
	m.set(nameOf(kind, id, 0), uint32(number))
}

// raise reports whether it has changed a mark, which it does only for a higher number.
func (m *openMarks) raise(kind markKind, id message.StreamID, number uint64) (raised bool) {
	if raised = number > m.number(kind, id); raised {
		m.setNumber(kind, id, number)
	}
	return raised
}

func (m *openMarks) add(name markName, value uint32) {
	m.put(name, value, func(old mark) bool { return old == mark{name.digest, value} })
}

// put adds a bucket's newest mark, in place of the one that it replaces, or else of the oldest.
func (m *openMarks) put(name markName, value uint32, replaces func(mark) bool) {
	held := m.bucket(name)
	if m.err != nil {
		return
	}
	var data []byte
	old := max(0, slices.IndexFunc(held, replaces))
	for _, kept := range append(slices.Delete(held, old, old+1), mark{name.digest, value}) {
		data = binary.BigEndian.AppendUint64(data, uint64(kept.Digest)<<32|uint64(kept.Value))
	}
	_, m.err = m.file.WriteAt(data, name.bucket*int64(len(data)))
}
