package reporter

import (
	"io/fs"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lanternpost/inbox"
	"lanternpost/internal/base/config"
	"lanternpost/internal/seal"
)

// Desk is all that one reporter knows of an inbox. It is safe for concurrent use.
type Desk struct {
	*knowledge
	shown Shown
}

// Shown is what a reporter saw of a source before acting. The act reaches no further.
type Shown struct {
	Mark    string   // its History's. If empty, it limits nothing.
	Readers []string // the colleagues who were named as getting its replies and notes. If nil, it limits nothing.
}

// Within returns the same desk, whose acts keep to what was shown.
func (d *Desk) Within(shown Shown) *Desk { return &Desk{d.knowledge, shown} }

// knowledge is what a Desk shares with those that Within makes of it.
type knowledge struct {
	Remote     *inbox.Remote
	Colleagues seal.Cards    // this reporter too
	LookTime   time.Duration // for which a Look reads large streams, before it asks what is new
	former     seal.Cards    // whose words are shown, and for whom nothing is sealed
	key        *seal.Key
	me         seal.CardID
	dir        string

	refreshing      sync.Mutex                   // one at a time
	failing         map[inbox.StreamID]failure   // by a refresh
	unrenewed       map[inbox.StreamID]time.Time // when a refresh last failed to renew a Take
	sharedMasthead  time.Time                    // by a refresh
	acceptedDue     atomic.Int64                 // of the overdue masthead under which the reporter has agreed to write
	knowsAllPresent atomic.Bool                  // the masthead that was last asked for has no card that it lacks
	mayDelete       atomic.Bool                  // its token is known to
	noting          sync.Mutex                   // is held to read the notes

	saving sync.Mutex
	onDisk fs.FileInfo // the index's file, as it was last read or written

	mu         sync.Mutex
	index      index
	board      *board
	wordBytes  int  // at least as many as the index has
	hasLooked  bool // so the index is no older than another program's
	hasDropped bool // the file has words that have since been deleted
	version    uint64
	saved      uint64        // the version that is on disk
	changed    chan struct{} // is closed when version grows
}

// NewDesk returns a desk with an empty index. It sends nothing yet.
func NewDesk(remote *inbox.Remote, key *seal.Key, colleagues ...seal.Card) *Desk {
	if !slices.Contains(colleagues, key.Card()) { // they are from an invitation that had another key of this reporter's
		colleagues = seal.Cards{key.Card()}
	}
	return &Desk{knowledge: &knowledge{
		Remote: remote, Colleagues: colleagues, LookTime: lookTime, key: key, me: key.Card().ID(),
		failing: map[inbox.StreamID]failure{}, unrenewed: map[inbox.StreamID]time.Time{}, index: newIndex(), board: newBoard(nil), version: 1, saved: 1, changed: make(chan struct{}),
	}}
}

// OpenDesk returns the desk in a reporter's folder.
func OpenDesk(dir string, remote *inbox.Remote, key *seal.Key) (*Desk, error) {
	colleagues, former, err := loadColleagues(dir)
	if err != nil {
		return nil, err
	}
	d := NewDesk(remote, key, colleagues...)
	d.dir, d.former = dir, without(slices.Concat(colleagues, former), d.Colleagues)
	d.removeSpools()
	return d, d.loadIndex()
}

// Name returns the reporter's.
func (d *Desk) Name() string { return d.me.Name() }

// everyone returns those whose signatures the reporter knows.
func (d *Desk) everyone() seal.Cards { return slices.Concat(d.Colleagues, d.former) }

// Folder returns where a source's files are saved, and makes that.
func (d *Desk) Folder(id inbox.StreamID) (string, error) {
	folder, err := filepath.Abs(filepath.Join(d.dir, filesFolder, NameOf(id)))
	if err != nil {
		return "", err
	}
	return folder, config.MakeDir(folder)
}

// Version returns a number that grows with each change of the index, and a channel that is closed at the next.
func (d *Desk) Version() (uint64, <-chan struct{}) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.version, d.changed
}

// change runs edit under the lock, and tells of it.
func (d *Desk) change(edit func()) {
	d.changeIf(func() bool { edit(); return true })
}

// changeIf is change for an edit that reports whether it has changed anything.
func (d *Desk) changeIf(edit func() bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if edit() {
		d.version++
		close(d.changed)
		d.changed = make(chan struct{})
	}
}

// Thread returns a stream, with the colleagues' notes about it that the desk has read.
func (d *Desk) Thread(id inbox.StreamID) *Thread {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.newThread(id, d.board)
}
