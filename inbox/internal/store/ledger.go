package store

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lanternpost/internal/base/config"
	"lanternpost/internal/base/kv"
)

// maxLedgerTerms is how many of the newest terms a ledger keeps, and maxLedgerHeads how many with their Heads.
const maxLedgerTerms, maxLedgerHeads = 4096, 256

const lockPatience = 2 * time.Second

// ledger recalls the terms in which cursors were given out. It is kept outside the databases, so it
// knows what a restore has made them forget. It may lack any term, and is then no help with that one.
type ledger struct {
	path   string // empty if it is only in memory
	logger *slog.Logger

	stamped, stayed bool                 // the file is to have a stamp, and that was true as the process began
	sawUntil        [MaxDatabases]Cursor // the newest terms that it had then
	vouched         atomic.Bool

	mu      sync.Mutex
	known   ledgerRecord
	written progress

	turn    chan struct{} // holds a token while this process changes the files
	blocked atomic.Bool   // another process held them at the last try

	unread unread
}

type ledgerRecord struct {
	// Terms are the first database's, and Others those of the rest.
	Terms  termTree                   `json:"terms,omitempty"`
	Others [MaxDatabases - 1]termTree `json:"others,omitzero"`
	// Read is as copyRecord.Terms. The progress of several databases is written with other news, and by keepUp.
	Read [MaxDatabases]Cursor `json:"read,omitzero"`
	progress
}

// termTree has the terms of all copies of a database, by their starts.
type termTree map[Cursor]ledgerTerm

type ledgerTerm struct {
	End    Cursor   `json:"end"`             // a little past its last cursor that was given out
	Parent Cursor   `json:"parent"`          // the start of the term before it in its copy, or 0
	Before Cursor   `json:"before"`          // where that one ended in this copy
	Heads  []Cursor `json:"heads,omitempty"` // and where each of its tallies did
}

func (r *ledgerRecord) tree(database int) *termTree {
	if database == 0 {
		return &r.Terms
	}
	return &r.Others[database-1]
}

func openLedger(path string, logger *slog.Logger) *ledger {
	l := &ledger{path: path, logger: logger, turn: make(chan struct{}, 1)}
	text, err := config.ReadFile(path)
	if err == nil {
		err = l.known.mergeText(text)
	}
	if !errors.Is(err, fs.ErrNotExist) {
		l.warn(err)
	}
	return l
}

func (l *ledger) warn(err error) {
	if err != nil {
		l.logger.Warn("the record of cursors cannot be kept, so after a restore the service may have to read from 0", "error", err)
	}
}

func (r *ledgerRecord) mergeText(text []byte) error {
	var other ledgerRecord
	err := json.Unmarshal(text, &other)
	if err == nil {
		r.merge(other)
	}
	return err
}

func (r *ledgerRecord) merge(other ledgerRecord) {
	if r.Read[1] != 0 || other.Read[1] != 0 {
		r.progress = r.latest(other.progress)
	} else if other.Read[0] > r.Read[0] { // a lone database's numbering goes back with it
		r.progress = other.progress
	}
	r.Read = latest(r.Read, other.Read)
	for database := range MaxDatabases {
		r.tree(database).merge(*other.tree(database))
	}
}

func (tree *termTree) merge(other termTree) {
	if len(other) == 0 {
		return
	} else if *tree == nil {
		*tree = termTree{}
	}
	for start, term := range other {
		term.End = max(term.End, (*tree)[start].End)
		(*tree)[start] = term
	}
	starts := slices.Sorted(maps.Keys(*tree))
	for i, start := range starts {
		if term, newer := (*tree)[start], len(starts)-1-i; newer >= maxLedgerTerms {
			delete(*tree, start)
		} else if newer >= maxLedgerHeads {
			term.Heads = nil
			(*tree)[start] = term
		}
	}
}

// note records progress in memory, until the file is next written.
func (l *ledger) note(read progress) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.known.progress = l.known.latest(read)
}

// noteRead records the term and the numbering in which a lone database is read.
func (l *ledger) noteRead(term Cursor, read progress) {
	if recorded, _ := l.lastRead(); term > recorded[0] {
		l.add(ledgerRecord{Read: [MaxDatabases]Cursor{term}, progress: read})
	}
}

// keepUp writes the progress if it has changed. What a kill makes the file lack can come again after a restore.
func (l *ledger) keepUp() {
	l.mu.Lock()
	behind := l.known.progress != l.written
	l.mu.Unlock()
	if behind || l.blocked.Load() {
		l.add(ledgerRecord{})
	}
}

// flush writes the progress, if there is any.
func (l *ledger) flush() {
	l.mu.Lock()
	read := l.known.progress != progress{}
	l.mu.Unlock()
	if read || l.blocked.Load() {
		l.add(ledgerRecord{})
	}
}

// add records more, beside what other processes have written to the same file.
func (l *ledger) add(more ledgerRecord) {
	l.mu.Lock()
	l.known.merge(more)
	l.mu.Unlock()
	if l.path == "" {
		return
	}
	l.locked(func() error { return l.restamp(l.write) })
}

// locked changes the ledger's files. A process that hangs in the middle of that holds another up only once, for lockPatience.
func (l *ledger) locked(change func() error) {
	l.turn <- struct{}{}
	defer func() { <-l.turn }()
	patience := lockPatience
	if l.blocked.Load() {
		patience = 0
	}
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	unlock, err := config.Lock(ctx, l.path, "ledger")
	if blocked := errors.Is(err, context.DeadlineExceeded); l.blocked.Swap(blocked) && blocked {
		return
	} else if err == nil {
		defer unlock()
		err = change()
	}
	l.warn(err)
}

func (l *ledger) write() error {
	return config.UpdateSecret(l.path, func(old []byte) ([]byte, error) {
		l.mu.Lock()
		defer l.mu.Unlock()
		_ = l.known.mergeText(old) // one that is missing or damaged is replaced
		l.written = l.known.progress
		return json.Marshal(l.known)
	})
}

func (l *ledger) lastRead() ([MaxDatabases]Cursor, progress) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.known.Read, l.known.progress
}

// furthest returns a cursor that is past all that are known to have been given out.
func (l *ledger) furthest() (end Cursor) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for database := range MaxDatabases {
		for _, term := range *l.known.tree(database) {
			end = max(end, term.End)
		}
	}
	return end
}

// termsAfter returns a database's terms that start after a cursor.
func (l *ledger) termsAfter(database int, cursor Cursor) termTree {
	l.mu.Lock()
	defer l.mu.Unlock()
	later := maps.Clone(*l.known.tree(database))
	maps.DeleteFunc(later, func(start Cursor, _ ledgerTerm) bool { return start <= cursor })
	return later
}

// follows reports whether a cursor is known to come from a copy that had issued an earlier one.
func (l *ledger) follows(database int, cursor, earlier Cursor) (known bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	tree := *l.known.tree(database)
	for start, term := range tree {
		if start <= cursor && cursor <= term.End {
			if known = tree.holds(span{start, cursor}, earlier); !known {
				return false
			}
		}
	}
	return known
}

// leadsTo reports whether a cursor is known to be in the past of the copy that had a term.
func (l *ledger) leadsTo(database int, cursor, term Cursor) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.known.tree(database).holds(span{term, maxCursor}, cursor)
}

// leadsToAllAfter reports whether a cursor is in the past of every known term that starts after another.
func (l *ledger) leadsToAllAfter(database int, cursor, term Cursor) bool {
	for start := range l.termsAfter(database, term) {
		if !l.leadsTo(database, cursor, start) {
			return false
		}
	}
	return true
}

// holds reports whether a cursor is in a part of a term, or in the terms that led to it. Every copy has had 0.
func (tree termTree) holds(part span, cursor Cursor) bool {
	for cursor < part.from && cursor != 0 {
		term := tree[part.from]
		if term.Parent == 0 || term.Parent >= part.from {
			return false
		}
		part = span{term.Parent, term.Before}
	}
	return cursor <= part.to
}

// recordTerms brings the ledger up to date before a database gives out cursors, up to the end
// of its newest term. Only a new term takes a look at the database.
func (s *shard) recordTerms(ctx context.Context, newest span) error {
	l, database := s.log.ledger, int(s.place.Index)
	l.mu.Lock()
	term, known := (*l.known.tree(database))[newest.from]
	l.mu.Unlock()
	if known && newest.to <= term.End {
		return nil
	}
	term.End = ledgerEnd(newest)
	terms := termTree{newest.from: term}
	if !known {
		all, err := transact(ctx, s.onlooker, operation{looks: true}, func(t *txn) (termTree, error) { return t.terms(), nil })
		if err == nil {
			terms = all
		} else if !errors.Is(err, kv.ErrDamaged) { // the read does not need the earlier terms
			return err
		}
	}
	var more ledgerRecord
	*more.tree(database) = terms
	l.add(more)
	return nil
}

// keepLedger records the terms in which other processes serve readers. After a restore, this one may be the first to be asked.
func (s *shard) keepLedger(ctx context.Context) error {
	if !s.db.Shared() || s.log.ledger.path == "" {
		return nil
	}
	newest, err := transact(ctx, s.onlooker, operation{looks: true}, func(t *txn) (span, error) { return span{t.Term.Start, t.Head}, nil })
	if err != nil {
		return err
	}
	return s.recordTerms(ctx, newest)
}

// ledgerEnd is some way past a term's head, so that the file is seldom written, and dates few messages.
func ledgerEnd(term span) Cursor {
	head := max(term.from, term.to)
	return head + max(sameTerm, (head-term.from)/8)
}

// terms returns the database's terms, each of which follows a gap.
func (t *txn) terms() termTree {
	terms, last := termTree{}, Cursor(0)
	for gaps := t.scan(in(tableGap), in(tableGap).end(), deleteStep); len(gaps) > 0; gaps = t.scan(in(tableGap).cursor(last+1), in(tableGap).end(), deleteStep) {
		for _, pair := range gaps {
			gap, err := decode[gapRecord](pair.Value)
			t.note(err)
			if parent, found := terms[last]; found {
				parent.End = gap.Before
				terms[last] = parent
			}
			start := Cursor(lastNumber(pair.Key))
			terms[start], last = ledgerTerm{End: ledgerEnd(span{start, t.Head}), Parent: last, Before: gap.Before, Heads: gap.Heads}, start
		}
	}
	return terms
}
