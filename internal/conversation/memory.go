package conversation

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync"

	"lanternpost/internal/base/config"
	"lanternpost/internal/message"
)

const (
	// MostInMemory is the most bytes of files that a codename's outbox holds, and that one reply's file may have.
	MostInMemory = 500_000_000
	// packingRoom is for what sealing adds to those, and for the texts.
	packingRoom = 16 << 20
	memoryPage  = 64 << 10
	// noPath is one that no system takes, so that nothing of a conversation in memory can reach a disk.
	noPath = "\x00/memory"
)

// ErrNoRoom means that files exceed MostInMemory.
var ErrNoRoom = fmt.Errorf("with a codename, files stay in memory, so at most %d MB can be on their way at a time", MostInMemory/1_000_000)

// memory is a storage that ends with its process.
type memory struct {
	mu         sync.Mutex
	head, body []byte
	edition    uint64
	held       map[string]chan struct{} // the locks, each closed at its release
	copies     map[string]*pages
	room       int64                   // left for copies
	offered    map[string]message.File // by their replies' IDs
}

func newMemory() *memory {
	return &memory{held: map[string]chan struct{}{}, copies: map[string]*pages{}, room: MostInMemory + packingRoom, offered: map[string]message.File{}}
}

func (m *memory) locked(do func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	do()
}

func (m *memory) read() (document, error) {
	var head []byte
	m.locked(func() { head = m.head })
	d, err := parseDocument(string(head))
	d.ledger = m
	return d, err
}

func (m *memory) readBody() (body []byte, _ error) {
	m.locked(func() { body = m.body })
	return body, nil
}

func (m *memory) create(head []byte) error { return m.Replace("", nil, head) }
func (*memory) wipeLeftovers() error       { return nil }
func (*memory) Confirm() (bool, error)     { return true, nil }
func (*memory) HasBody() bool              { return true }

func (m *memory) Append(head []byte) (bool, error) {
	m.locked(func() { m.head, m.edition = head, m.edition+1 })
	return true, nil
}

func (m *memory) Replace(_ string, body, head []byte) error {
	m.locked(func() { m.head, m.body, m.edition = head, body, m.edition+1 })
	return nil
}

func (m *memory) watch() func() bool {
	var seen uint64
	return func() (changed bool) {
		m.locked(func() { changed, seen = seen != m.edition, m.edition })
		return changed
	}
}

func (m *memory) lockUpdates(ctx context.Context) (func(), error) { return m.lock(ctx, "update") }

func (m *memory) lock(ctx context.Context, job string) (func(), error) {
	for {
		unlock, released := m.takeLock(job)
		if unlock != nil {
			return unlock, nil
		}
		select {
		case <-released:
		case <-ctx.Done():
			return nil, fmt.Errorf("%w%.0w", ctx.Err(), config.ErrHeld)
		}
	}
}

func (m *memory) tryLock(job string) (func(), error) {
	unlock, _ := m.takeLock(job)
	return unlock, nil
}

func (m *memory) takeLock(job string) (unlock func(), released chan struct{}) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if released = m.held[job]; released != nil {
		return nil, released
	}
	m.held[job] = make(chan struct{})
	return sync.OnceFunc(func() { m.locked(func() { close(m.held[job]); delete(m.held, job) }) }), nil
}

func (m *memory) notes() (notes []config.Note, _ error) {
	m.locked(func() {
		for name := range m.copies {
			notes = append(notes, config.Note{Name: name, Beside: noPath})
		}
	})
	return notes, nil
}

func (m *memory) fill(n config.Note, write func(io.Writer) error) error {
	content := &pages{in: m}
	m.locked(func() { m.copies[n.Name] = content })
	return write(content)
}

func (m *memory) open(n config.Note) (*io.SectionReader, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	content := m.copies[n.Name]
	if content == nil {
		return nil, fs.ErrNotExist
	}
	return io.NewSectionReader(content, 0, content.size), nil
}

func (m *memory) move(from, to config.Note) error {
	m.locked(func() {
		m.drop(to.Name)
		m.copies[to.Name] = m.copies[from.Name]
		delete(m.copies, from.Name)
	})
	return nil
}

func (m *memory) cut(n config.Note, size int64) error {
	return errors.Join(m.remove(n), m.fill(n, func(to io.Writer) error { _, err := to.Write(make([]byte, size)); return err }))
}

func (m *memory) remove(n config.Note) error {
	m.locked(func() { m.drop(n.Name) })
	return nil
}

func (m *memory) drop(name string) {
	if content := m.copies[name]; content != nil {
		m.room += content.size
		delete(m.copies, name)
	}
}

// pages grow without being copied. They are read only once they are whole.
type pages struct {
	in   *memory
	all  []*[memoryPage]byte
	size int64
}

func (p *pages) Write(more []byte) (int, error) {
	p.in.mu.Lock()
	defer p.in.mu.Unlock()
	if int64(len(more)) > p.in.room {
		return 0, ErrNoRoom
	}
	p.in.room -= int64(len(more))
	for rest := more; len(rest) > 0; {
		if p.size%memoryPage == 0 {
			p.all = append(p.all, new([memoryPage]byte))
		}
		n := copy(p.all[p.size/memoryPage][p.size%memoryPage:], rest)
		rest, p.size = rest[n:], p.size+int64(n)
	}
	return len(more), nil
}

// ReadAt leaves it to a SectionReader to stop at the end.
func (p *pages) ReadAt(into []byte, offset int64) (n int, _ error) {
	for n < len(into) {
		at := offset + int64(n)
		n += copy(into[n:], p.all[at/memoryPage][at%memoryPage:])
	}
	return n, nil
}
