package store

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"lanternpost/internal/base/kv"
)

// A restore undoes deletions. If a message was deleted before the service came to it, it comes back behind the
// service's cursor. So the ledger lists what is deleted ahead of all readers of the log, and which of that a page
// has then passed over. Such a message, if it ever comes back, is moved to the end of the log. All cursors here are stored ones.

// maxDeletions is how many of the newest a ledger keeps.
const maxDeletions = 4096

// unread is the ledger's record of that.
type unread struct {
	// Shown is the furthest cursor that a reader has read on from, and Paged the furthest that was in a page.
	Shown   Cursor              `json:"shown,omitzero"`
	Paged   Cursor              `json:"paged,omitzero"`
	Deleted map[Cursor]deletion `json:"deleted,omitempty"`
}

type deletion struct {
	Seen    bool   `json:"seen,omitzero"`   // it was in a page, but no reader has read on from there
	Passed  bool   `json:"passed,omitzero"` // a later page went past it
	MovedTo Cursor `json:"moved_to,omitzero"`
}

func (u *unread) merge(other unread) {
	u.Shown, u.Paged = max(u.Shown, other.Shown), max(u.Paged, other.Paged)
	if u.Deleted == nil && len(other.Deleted) > 0 {
		u.Deleted = map[Cursor]deletion{}
	}
	for cursor, d := range other.Deleted {
		own := u.Deleted[cursor]
		u.Deleted[cursor] = deletion{own.Seen || d.Seen, own.Passed || d.Passed, max(own.MovedTo, d.MovedTo)}
	}
	maps.DeleteFunc(u.Deleted, func(cursor Cursor, d deletion) bool { return d.isRead(cursor, u.Shown) })
	if len(u.Deleted) > maxDeletions {
		for _, cursor := range slices.Sorted(maps.Keys(u.Deleted))[:len(u.Deleted)-maxDeletions*3/4] {
			delete(u.Deleted, cursor)
		}
	}
}

// isRead reports whether a reader that has come to a cursor has had the message.
func (d deletion) isRead(own, shown Cursor) bool {
	return max(own, d.MovedTo) <= shown && (!d.Passed || d.MovedTo != 0)
}

// noteUnread takes in what news returns, and writes it if that says so.
func (l *ledger) noteUnread(news func(known unread) (_ unread, durable bool)) {
	if l.path == "" {
		return
	}
	l.mu.Lock()
	more, durable := news(l.known.Unread)
	l.known.Unread.merge(more)
	l.mu.Unlock()
	if durable {
		l.add(ledgerRecord{})
	}
}

// noteDeleting comes before entries are deleted. A process cannot know how far the readers of others have come.
func (s *shard) noteDeleting(cursors ...Cursor) {
	if s.Others != nil && s.Others() > 0 {
		return
	}
	s.log.ledger.noteUnread(func(known unread) (more unread, durable bool) {
		more.Deleted = map[Cursor]deletion{}
		for _, cursor := range cursors {
			if cursor > known.Shown { // a service that deletes what it has just been given must not wait for the file
				more.Deleted[cursor], durable = deletion{Seen: cursor <= known.Paged}, durable || cursor > known.Paged
			}
		}
		return more, durable
	})
}

// notePage comes before a page leaves. A reader that always starts from 0 passes over all that it has
// deleted itself, and can skip nothing.
func (l *ledger) notePage(after Cursor, page []Entry) {
	l.noteUnread(func(known unread) (more unread, durable bool) {
		if more = (unread{Shown: after, Deleted: map[Cursor]deletion{}}); len(page) > 0 {
			more.Paged = page[len(page)-1].Cursor
		}
		for cursor, d := range known.Deleted {
			durable = durable || d.Passed && d.isRead(cursor, after)
			if d.Passed || cursor <= after || cursor > more.Paged || d.Seen && after == 0 {
				continue
			}
			_, given := slices.BinarySearchFunc(page, cursor, func(e Entry, c Cursor) int { return cmp.Compare(e.Cursor, c) })
			more.Deleted[cursor], durable = deletion{Seen: given, Passed: !given}, durable || !given
		}
		return more, durable
	})
}

// passedOver returns the deleted entries that a reader has gone past.
func (l *ledger) passedOver() (cursors []Cursor) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for cursor, d := range l.known.Unread.Deleted {
		if d.Passed {
			cursors = append(cursors, cursor)
		}
	}
	slices.Sort(cursors)
	return cursors
}

// moveUndeleted moves those of them that a restore has brought back, once in each term. It reports whether there were any.
func (s *shard) moveUndeleted(ctx context.Context, term Cursor) (moved bool, _ error) {
	s.undeleting.Lock()
	defer s.undeleting.Unlock()
	if s.undeletedIn == term {
		return false, nil
	}
	cursors := slices.DeleteFunc(s.log.ledger.passedOver(), func(c Cursor) bool { return c%Cursor(s.place.Count) != Cursor(s.place.Index) })
	for part := range slices.Chunk(cursors, entriesAtOnce) {
		news, err := transact(ctx, s.lanes[0], operation{}, func(t *txn) (map[Cursor]deletion, error) {
			t.needAllLanes()
			news := map[Cursor]deletion{}
			for _, cursor := range part {
				if to := t.moveToEnd(cursor); to != 0 {
					news[cursor] = deletion{Passed: true, MovedTo: to}
				}
			}
			return news, nil
		})
		if errors.Is(err, kv.ErrFull) || errors.Is(err, kv.ErrDamaged) { // neither may stop all reading
			continue
		} else if err != nil {
			return moved, err
		} else if len(news) > 0 {
			s.log.ledger.add(ledgerRecord{Unread: unread{Deleted: news}})
			s.Logger.Warn("a restore has brought back messages that were deleted before the service read them; they are now at the end of the log", "messages", len(news))
			moved = true
		}
	}
	s.undeletedIn = term
	return moved, nil
}

// moveToEnd gives an entry the next cursor, and returns that, or 0 if there is no such entry.
func (t *txn) moveToEnd(cursor Cursor) Cursor {
	entry, found := load[entryRecord](t, logKey(cursor))
	if !found {
		return 0
	}
	s := t.stream(entry.Stream)
	entry.ID = entry.id(cursor)
	t.enter(s, t.nextCursor(), entry)
	t.unlist(s, cursor)
	return t.Head
}
