package store

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"slices"
	"sync"

	"lanternpost/internal/base/config"
	"lanternpost/internal/base/kv"
)

// maxLedgerTerms is how many of the newest terms a ledger keeps.
const maxLedgerTerms = 4096

// ledger recalls the terms in which cursors were given out. It is kept outside the databases, so it
// knows what a restore has made them forget. It may lack any term, and is then no help with that one.
type ledger struct {
	path   string // empty if it is only in memory
	logger *slog.Logger

	mu    sync.Mutex
	known ledgerRecord
}

type ledgerRecord struct {
	// Terms are a lone database's, by their starts. Those of all its copies form a tree.
	Terms map[Cursor]ledgerTerm `json:"terms,omitempty"`
	// Read is as copyRecord.Terms, for several databases.
	Read [MaxDatabases]Cursor `json:"read,omitzero"`
}

type ledgerTerm struct {
	End    Cursor `json:"end"`    // a little past its last cursor that was given out
	Parent Cursor `json:"parent"` // the start of the term before it in its copy, or 0
	Before Cursor `json:"before"` // where that one ended in this copy
}

func openLedger(path string, logger *slog.Logger) *ledger {
	l := &ledger{path: path, logger: logger}
	text, err := os.ReadFile(path)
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
	if r.Read = latest(r.Read, other.Read); r.Terms == nil {
		r.Terms = map[Cursor]ledgerTerm{}
	}
	for start, term := range other.Terms {
		term.End = max(term.End, r.Terms[start].End)
		r.Terms[start] = term
	}
	for _, start := range slices.Sorted(maps.Keys(r.Terms))[:max(0, len(r.Terms)-maxLedgerTerms)] {
		delete(r.Terms, start)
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
	l.warn(config.UpdateSecret(l.path, func(old []byte) ([]byte, error) {
		l.mu.Lock()
		defer l.mu.Unlock()
		_ = l.known.mergeText(old) // one that is missing or damaged is replaced
		return json.Marshal(l.known)
	}))
}

func (l *ledger) lastRead() [MaxDatabases]Cursor {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.known.Read
}

// follows reports whether a cursor is known to come from a copy that had issued an earlier one.
func (l *ledger) follows(cursor, earlier Cursor) (known bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for start, term := range l.known.Terms {
		if start <= cursor && cursor <= term.End {
			if known = l.known.holds(span{start, cursor}, earlier); !known {
				return false
			}
		}
	}
	return known
}

// holds reports whether a cursor is in a part of a term, or in the terms that led to it.
func (r *ledgerRecord) holds(part span, cursor Cursor) bool {
	for cursor < part.from {
		term := r.Terms[part.from]
		if term.Parent == 0 || term.Parent >= part.from {
			return false
		}
		part = span{term.Parent, term.Before}
	}
	return cursor <= part.to
}

// recordTerms brings the ledger up to date before a lone database gives out cursors, up to the end
// of its newest term. Only a new term takes a look at the database.
func (s *shard) recordTerms(ctx context.Context, newest span) error {
	l := s.log.ledger
	l.mu.Lock()
	term, known := l.known.Terms[newest.from]
	l.mu.Unlock()
	if s.place.Count > 1 || known && newest.to <= term.End {
		return nil
	} else if known {
		term.End = ledgerEnd(newest)
		l.add(ledgerRecord{Terms: map[Cursor]ledgerTerm{newest.from: term}})
		return nil
	}
	terms, err := transact(ctx, s.onlooker, operation{looks: true}, func(t *txn) (map[Cursor]ledgerTerm, error) { return t.terms(), nil })
	if errors.Is(err, kv.ErrDamaged) { // the read does not need the earlier terms
		terms = map[Cursor]ledgerTerm{newest.from: {End: ledgerEnd(newest)}}
	} else if err != nil {
		return err
	}
	l.add(ledgerRecord{Terms: terms})
	return nil
}

// ledgerEnd is some way past a term's head, so that the file is seldom written, and dates few messages.
func ledgerEnd(term span) Cursor {
	head := max(term.from, term.to)
	return head + max(sameTerm, (head-term.from)/8)
}

// terms returns the database's terms, each of which follows a gap.
func (t *txn) terms() map[Cursor]ledgerTerm {
	terms, last := map[Cursor]ledgerTerm{}, Cursor(0)
	for gaps := t.scan(in(tableGap), in(tableGap).end(), deleteStep); len(gaps) > 0; gaps = t.scan(in(tableGap).cursor(last+1), in(tableGap).end(), deleteStep) {
		for _, pair := range gaps {
			gap, err := decode[gapRecord](pair.Value)
			t.note(err)
			if parent, found := terms[last]; found {
				parent.End = gap.Before
				terms[last] = parent
			}
			start := Cursor(lastNumber(pair.Key))
			terms[start], last = ledgerTerm{End: ledgerEnd(span{start, t.Head}), Parent: last, Before: gap.Before}, start
		}
	}
	return terms
}
