package reporter

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"lanternpost/inbox"
	"lanternpost/internal/base/config"
	"lanternpost/internal/seal"
)

// Desk is all that one reporter knows of an inbox. It is safe for concurrent use.
type Desk struct {
	Remote     *inbox.Remote
	Colleagues seal.Cards // this reporter too
	key        *seal.Key
	dir        string

	refreshing, saving sync.Mutex   // one of each at a time
	sharedMasthead     time.Time    // by a refresh
	noting             sync.RWMutex // is held to read the notes, and shared by those who put streams in the index

	mu      sync.Mutex
	index   index
	board   *board
	version uint64
	saved   uint64        // the version that is on disk
	changed chan struct{} // is closed when version grows
}

// index is what a desk keeps between runs. All of it but the marks of what was read can be made again from the inbox.
type index struct {
	Colleagues seal.Cards
	Sources    map[inbox.StreamID]*Source // whose values are replaced, and never changed
	Notes      []Note
}

// NewDesk returns a desk with an empty index. It sends nothing yet.
func NewDesk(remote *inbox.Remote, key *seal.Key, colleagues ...seal.Card) *Desk {
	if !slices.Contains(colleagues, key.Card()) { // they are from an invitation that had another key of this reporter's
		colleagues = seal.Cards{key.Card()}
	}
	d := &Desk{Remote: remote, Colleagues: colleagues, key: key, version: 1, saved: 1, changed: make(chan struct{})}
	d.index, d.board = index{Colleagues: colleagues, Sources: map[inbox.StreamID]*Source{}}, newBoard(nil)
	return d
}

// OpenDesk returns the desk in a reporter's folder.
func OpenDesk(dir string, remote *inbox.Remote, key *seal.Key) (*Desk, error) {
	colleagues, err := load(filepath.Join(dir, colleaguesFile), parseColleagues)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	d := NewDesk(remote, key, colleagues...)
	d.dir = dir
	sealed, err := config.ReadFile(filepath.Join(dir, indexFile))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	} else if kept, sound := d.openIndex(sealed); sound { // or else it is made anew
		if !slices.Equal(kept.Colleagues, d.Colleagues) {
			kept.Colleagues, kept.Notes = d.Colleagues, nil
			for _, source := range kept.Sources {
				source.Stale = source.Stale || source.Stream.Replies > 0
			}
		}
		d.index, d.board = kept, newBoard(kept.Notes)
	}
	return d, nil
}

func (d *Desk) openIndex(sealed []byte) (kept index, sound bool) {
	opened, err := d.key.OpenNote(bytes.NewReader(sealed), inbox.StreamID{})
	if err != nil || d.Colleagues.Writer(opened) != d.Name() {
		return kept, false
	}
	text, err := io.ReadAll(opened)
	return kept, err == nil && json.Unmarshal(text, &kept) == nil
}

// Save writes the index, sealed for the reporter's own key, if it has changed.
func (d *Desk) Save() error {
	d.saving.Lock()
	defer d.saving.Unlock()
	d.mu.Lock()
	if d.saved == d.version {
		d.mu.Unlock()
		return nil
	}
	version := d.version
	text, err := json.Marshal(d.index, json.OmitZeroStructFields(true), jsontext.AllowInvalidUTF8(true))
	d.mu.Unlock()

	var sealed bytes.Buffer
	if err := errors.Join(err, d.key.SealNote(&sealed, inbox.StreamID{}, nil, bytes.NewReader(text))); err != nil {
		return err
	} else if err := config.WriteSecret(filepath.Join(d.dir, indexFile), sealed.Bytes()); err != nil {
		return err
	}
	d.saved = version
	return nil
}

// Name returns the reporter's.
func (d *Desk) Name() string { return d.key.Card().Name }

// Folder returns where a source's files are saved, and makes that.
func (d *Desk) Folder(id inbox.StreamID) (string, error) {
	folder, err := filepath.Abs(filepath.Join(d.dir, filesFolder, NameOf(id)))
	if err != nil {
		return "", err
	}
	return folder, config.MakeDir(folder)
}

// Spool returns a private file for a reply's content. The caller erases it.
func (d *Desk) Spool() (*os.File, error) { return os.CreateTemp(d.dir, spoolFiles) }

// RemoveSpools removes those that a killed program has left. A program that has one open can still read it.
func (d *Desk) RemoveSpools() {
	names, _ := fs.Glob(os.DirFS(d.dir), spoolFiles) // the pattern is sound
	for _, name := range names {
		_ = os.Remove(filepath.Join(d.dir, name)) // which Windows refuses while it is open
	}
}

// Version returns a number that grows with each change of the index, and a channel that is closed at the next.
func (d *Desk) Version() (uint64, <-chan struct{}) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.version, d.changed
}

// change runs edit under the lock, and tells of it.
func (d *Desk) change(edit func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	edit()
	d.version++
	close(d.changed)
	d.changed = make(chan struct{})
}

// Thread returns a stream, with the colleagues' notes about it that the desk has read.
func (d *Desk) Thread(id inbox.StreamID) *Thread {
	d.mu.Lock()
	defer d.mu.Unlock()
	t := NewThread(d.Remote, d.key.With(d.board.keys), id)
	t.dir, t.colleagues, t.notes = d.dir, d.Colleagues, d.board.about[id]
	return t
}
