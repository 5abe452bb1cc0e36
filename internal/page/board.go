package page

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"lanternpost"
	"lanternpost/internal/conversation"
)

const (
	phaseInvitation = "invitation"
	phaseNew        = "new"
	phaseLocked     = "locked"
	phaseOpen       = "open"
	phaseClosed     = "closed"
	phaseForgetting = "forgetting"
	phaseForgotten  = "forgotten"
)

const (
	// Beyond mostEntries or mostBytes, the board drops its oldest entries that are settled.
	mostEntries, mostBytes = 2000, 64 << 20
	// progressStep is the least time between two views that differ only in a file's progress.
	progressStep = 100 * time.Millisecond
)

// view is all that a caller is told.
type view struct {
	Version     uint64              `json:"version"`
	Phase       string              `json:"phase"`
	Fingerprint string              `json:"fingerprint"`
	Reporters   []string            `json:"reporters"`
	News        string              `json:"reporter_news,omitzero"`
	WentBack    string              `json:"went_back,omitzero"`
	Overdue     bool                `json:"overdue,omitzero"` // letters wait for the user to accept that
	Folder      string              `json:"folder"`
	StartedIn   string              `json:"started_in,omitzero"` // the program's working folder
	Stored      bool                `json:"stored,omitzero"`     // the folder holds a conversation, which a new page has left unopened
	Codename    bool                `json:"codename,omitzero"`
	Had         *had                `json:"had,omitzero"`
	CatchingUp  bool                `json:"catching_up,omitzero"` // on a codename's earlier replies
	Fetching    bool                `json:"fetching,omitzero"`
	Upload      progress            `json:"upload,omitzero"`
	Download    progress            `json:"download,omitzero"`
	Awaits      lanternpost.Awaited `json:"awaits,omitzero"`
	Problems    map[string]string   `json:"problems"`
	Blocked     string              `json:"blocked,omitzero"` // the one problem that is worth telling
	Loss        *loss               `json:"loss,omitzero"`
	Entries     []entry             `json:"entries"`
	Stranded    int                 `json:"stranded,omitzero"` // letters that were queued when the page closed, or a codename left
	Unknown     bool                `json:"unknown,omitzero"`  // a codename has left, and nothing of it is known to be saved
}

func (v *view) unsaved() int {
	count := v.Stranded
	for _, e := range v.Entries {
		if e.Status == statusQueued {
			count++
		}
	}
	return count
}

type progress struct {
	Letter string `json:"letter,omitzero"`
	Name   string `json:"name"`
	Done   int64  `json:"done"`
	Size   int64  `json:"size"`
}

// entry is a letter or a reply.
type entry struct {
	Letter string `json:"letter,omitzero"`
	Reply  string `json:"reply,omitzero"`
	Status string `json:"status"`
	Text   string `json:"text,omitzero"`
	Files  []file `json:"files,omitempty"`

	For     string   `json:"for,omitzero"`
	Readers []string `json:"readers,omitempty"`
	Message uint64   `json:"message,omitzero"` // the number on the text's receipt
	Warning string   `json:"warning,omitzero"` // that a repeat may have no reader left

	Body      []byte    `json:"body,omitzero"` // if the text is not UTF-8
	From      string    `json:"from,omitzero"`
	Written   time.Time `json:"written,omitzero"`
	Withdrawn bool      `json:"withdrawn,omitzero"`
	Rejected  string    `json:"rejected,omitzero"`
	Doubtful  bool      `json:"doubtful,omitzero"`
	Order     uint64    `json:"order,omitzero"` // sorts the replies of one run

	ticket   conversation.Ticket // from when the letter was queued
	version  uint64              // of the view in which it last changed
	doubted  bool                // it was saved, and has its status from a loss that the conversation has yet to pass
	recalled bool                // from its file's label alone, which does not say whether it was seen
}

type file struct {
	Name   string `json:"name"`
	Size   int64  `json:"size"`
	Number uint64 `json:"number,omitzero"` // on its receipt
	Path   string `json:"path,omitzero"`
}

func (e entry) clone() entry {
	e.Files = slices.Clone(e.Files)
	return e
}

// board holds the view, in memory only.
type board struct {
	mu sync.Mutex
	view
	changed      chan struct{} // is closed at the next change
	progressed   time.Time
	acknowledged *loss // until the conversation has passed it
}

func newBoard() *board {
	return &board{view: view{Problems: map[string]string{}}, changed: make(chan struct{})}
}

// set makes the next version.
func (b *board) set(change func(*view)) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.Version++
	change(&b.view)
	close(b.changed)
	b.changed = make(chan struct{})
}

func (b *board) read(look func(*view) bool) (_ bool, changed <-chan struct{}) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return look(&b.view), b.changed
}

// await returns once done is true of the view, or ctx has ended.
func (b *board) await(ctx context.Context, done func(*view) bool) error {
	for {
		isDone, changed := b.read(done)
		if isDone {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// since returns a copy of the view, with only the entries that have changed after a version.
func (b *board) since(version uint64) view {
	b.mu.Lock()
	defer b.mu.Unlock()
	v := b.view
	v.Problems, v.Entries = maps.Clone(v.Problems), nil
	if v.Problems["sending"] == adviceOnBan || v.Problems["receiving"] == adviceOnBan {
		v.Blocked = adviceOnBan
	}
	for _, e := range b.Entries {
		if e.version > version {
			v.Entries = append(v.Entries, e.clone())
		}
	}
	return v
}

func (b *board) phase() string {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.Phase
}

func (b *board) clear(phase string) {
	b.set(func(v *view) {
		unsaved := v.unsaved()
		if *v = (view{Version: v.Version, Phase: phase, Codename: v.Codename, Problems: map[string]string{}}); phase == phaseClosed || v.Codename {
			v.Stranded = unsaved
		}
	})
}

func (b *board) tellProblem(work, words string) {
	if known, _ := b.read(func(v *view) bool { return v.Problems[work] == words }); known {
		return
	}
	b.set(func(v *view) {
		if v.Problems[work] = words; words == "" {
			delete(v.Problems, work)
		}
	})
}

func (b *board) tellProgress(p lanternpost.Progress) {
	if due, _ := b.read(func(*view) bool { return time.Since(b.progressed) >= progressStep }); !due {
		return
	}
	b.set(func(v *view) {
		if b.progressed = time.Now(); p.Letter == "" {
			v.Download = progress(p)
		} else {
			v.Upload = progress(p)
		}
	})
}

// find returns the letter or the reply with an ID, or nil.
func (v *view) find(letter, reply string) *entry {
	for i := len(v.Entries) - 1; i >= 0; i-- {
		if e := &v.Entries[i]; e.Letter == letter && e.Reply == reply {
			return e
		}
	}
	return nil
}

func (v *view) mark(e *entry, status string) { e.Status, e.version = status, v.Version }

func (v *view) add(added entry) {
	count, size := len(v.Entries)+1, len(added.Text)
	for i := range v.Entries {
		size += len(v.Entries[i].Text)
	}
	v.Entries = slices.DeleteFunc(v.Entries, func(e entry) bool {
		if count <= mostEntries && size <= mostBytes || e.Status == statusQueued || e.Status == statusNew {
			return false
		}
		count, size = count-1, size-len(e.Text)
		return true
	})
	added.version = v.Version
	v.Entries = append(v.Entries, added)
}
