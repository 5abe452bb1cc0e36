package store

import "context"

// Each machine has its own ledger, and the first process to look at a restored database judges it. That one may
// have missed a copy which was read in between, so every other compares the database with its own ledger too.

// lookAgain renumbers the log if another process has accepted a copy of the database that has an entry behind this
// ledger's readers. They were last served in the term read, and in the numbering n.
func (s *shard) lookAgain(ctx context.Context, seen copyRecord, read Cursor, n numbering) (renumbered bool, _ error) {
	own, judged := int(s.place.Index), seen.RestoredIn
	if s.place.Count == 1 { // which cannot tell that it has been restored
		judged = seen.Terms[own]
	}
	if read >= judged || seen.Numbering != n {
		return false, nil
	}
	past := s.log.ledger.lineage(own, read)
	if len(past) == 0 {
		return false, nil
	}
	record, err := s.changeCopy(ctx, func(t *txn, record *copyRecord) error {
		gap, _ := t.gapAfter(read)
		wasRead := s.place.Count == 1 || t.ledger.leadsTo(own, gap.Before, read)
		if record.Numbering == n && (!wasRead || t.hasFilledHolesOf(past)) {
			record.advance(progress{Numbering: n.next()})
		}
		return nil
	})
	return record.Numbering != n, err
}

// lineage returns a term and those that led to it, as far as they are known, the latest first.
func (l *ledger) lineage(database int, start Cursor) (past []startedTerm) {
	l.mu.Lock()
	defer l.mu.Unlock()
	tree := *l.known.tree(database)
	for term, known := tree[start]; known && term.Parent < start; term, known = tree[start] {
		past, start = append(past, startedTerm{start, term}), term.Parent
	}
	return past
}

type startedTerm struct {
	start Cursor
	ledgerTerm
}

// hasFilledHolesOf is hasFilledHoles for one other copy, given its lineage.
func (t *txn) hasFilledHolesOf(past []startedTerm) bool {
	for _, fork := range past {
		if shared, filled := t.compareWith(fork.start, fork.ledgerTerm); shared || filled {
			return filled
		} else if len(fork.Heads) == 0 { // nor has any earlier one
			break
		}
	}
	return false
}
