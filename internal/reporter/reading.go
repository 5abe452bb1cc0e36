package reporter

import (
	"slices"
	"time"

	"lanternpost/inbox"
)

// Reading is what a reporter has had on the screen of one source. Two programs' Readings add up, in either order.
type Reading struct {
	Seen     []string // the names of entries, in order
	Printed  []string // likewise, of the tips that a command has printed or saved. A script may have, so they stay unread.
	Unmarked int64    // when it was last marked as unread, which voids all that was seen before
}

func (r Reading) plus(other Reading) Reading {
	if other.Unmarked > r.Unmarked {
		return other
	} else if other.Unmarked == r.Unmarked {
		r.Seen, r.Printed = union(r.Seen, other.Seen), union(r.Printed, other.Printed)
	}
	return r
}

func union(sorted, more []string) []string {
	if len(more) == 0 {
		return sorted
	}
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(sorted, more))))
}

func (r Reading) size() int { return len(r.Seen) + len(r.Printed) }

// Has reports whether an entry was on the screen.
func (r Reading) Has(name string) bool {
	_, seen := slices.BinarySearch(r.Seen, name)
	return seen
}

// WasShown reports whether a tip was on the screen, or a command has printed or saved it.
func (r Reading) WasShown(name string) bool {
	_, printed := slices.BinarySearch(r.Printed, name)
	return printed || r.Has(name)
}

// Unread counts what others have written that the reporter has not been shown.
func (s *Source) Unread() (unread int) {
	for _, name := range s.News {
		if !s.Has(name) {
			unread++
		}
	}
	return unread
}

// Reading returns what the reporter has seen of a stream.
func (d *Desk) Reading(id inbox.StreamID) Reading {
	if source := d.Source(id); source != nil {
		return source.Reading
	}
	return Reading{}
}

// SetSeen records that some of a stream's entries were on the screen. It goes by their names alone.
func (d *Desk) SetSeen(id inbox.StreamID, shown History) {
	seen := Reading{Unmarked: d.Reading(id).Unmarked}
	for _, e := range shown.Entries {
		seen.Seen = append(seen.Seen, e.Name)
	}
	d.changeIf(func() bool { return d.addReading(id, seen) })
}

// SetPrinted records the names of the tips that a command has printed or saved.
func (d *Desk) SetPrinted(id inbox.StreamID, names []string) {
	printed := Reading{Printed: names, Unmarked: d.Reading(id).Unmarked}
	d.changeIf(func() bool { return d.addReading(id, printed) })
}

// SetUnread makes all of a stream unread again.
func (d *Desk) SetUnread(id inbox.StreamID) {
	unread := Reading{Unmarked: max(time.Now().UnixMilli(), d.Reading(id).Unmarked+1)}
	d.changeIf(func() bool { return d.addReading(id, unread) })
}

// addReading reports whether it has changed anything. The caller holds the lock.
func (d *Desk) addReading(id inbox.StreamID, more Reading) bool {
	marked := Source{Stream: inbox.Stream{ID: id}, Stale: true} // another program may have listed it first
	if known := d.index.Sources[id]; known != nil {
		marked = *known
	}
	before := marked.Reading
	if marked.Reading = before.plus(more); marked.Unmarked == before.Unmarked && marked.size() == before.size() {
		return false
	}
	d.index.Sources[id] = &marked
	return true
}
