package store

import (
	"slices"
)

// inRecord is how many of a stream's newest entries its own record lists. A service that
// deletes what it has read then leaves most streams without a row in the index.
const inRecord = 4

// publish adds an entry to the log.
func (t *txn) publish(s *stream, entry entryRecord) {
	entry.Stream, entry.Time = s.id, t.stamp()
	t.enter(s, t.nextPlace(), entry)
}

// enter stores an entry that is newer than all of its stream's.
func (t *txn) enter(s *stream, place Place, entry entryRecord) {
	t.save(logKey(place), &entry)
	s.Entries, s.Newest = s.Entries+1, append(s.Newest, indexed{place, indexRecord{entry.Time}})
	if len(s.Newest) > inRecord {
		t.save(indexKey(s.alias, s.Newest[0].Place), &s.Newest[0].indexRecord)
		s.Newest = s.Newest[1:]
	}
}

func (s *stream) inRecordAt(place Place) int {
	return slices.IndexFunc(s.Newest, func(entry indexed) bool { return entry.Place == place })
}

// newestEntry returns the newest entry that a stream still holds, or zero.
func (r *streamRecord) newestEntry() indexed {
	if len(r.Newest) == 0 {
		return indexed{}
	}
	return r.Newest[len(r.Newest)-1]
}

// removeSame deletes an entry that was read before the transaction, and reports whether it was still
// in its place. A restore may have given that to another.
func (t *txn) removeSame(place Place, seen entryRecord) bool {
	entry, found := load[entryRecord](t, logKey(place))
	if found = found && entry.id(place) == seen.id(place); found {
		t.remove(place, entry)
	}
	return found
}

// remove deletes the entry that a place holds.
func (t *txn) remove(place Place, entry entryRecord) {
	s := t.stream(entry.Stream)
	t.unlist(s, place)
	// A read may have failed since the service had it whole.
	sound := entry.Spoilt && !entry.GivenUp && t.canRead(entry.content)
	t.changeClosed(s, place, entry, func(closed *closedRecord) { closed.Held, closed.Spoilt = 0, closed.Spoilt && !sound })
	if entry.Spoilt && !sound {
		t.giveUp(s, entry)
	} else if entry.Number != 0 && !entry.GivenUp && s.hasUnlistedTexts() {
		t.noteUnlessHad(s, entry.ID, entry.Number)
	}
	if entry.Body != (BodyID{}) {
		t.release(entry.content)
	}
	t.refund(&s.Sent, entry.cost())
}

// unlist undoes enter.
func (t *txn) unlist(s *stream, place Place) {
	s.Entries--
	t.delete(logKey(place))
	if i := s.inRecordAt(place); i < 0 {
		t.delete(indexKey(s.alias, place))
	} else if s.Newest = slices.Delete(s.Newest, i, i+1); len(s.Newest) == 0 && s.Entries > 0 {
		t.refillNewest(s)
	}
}

func (r entryRecord) cost() int64 {
	if r.Number == 0 {
		return attachmentCost(r.Size, r.Tail)
	}
	return r.Size + int64(len(r.Tail)) + entryCost
}

// refillNewest moves a stream's newest entry from the index to its record. Only deleting
// single entries out of their order makes that necessary.
func (t *txn) refillNewest(s *stream) {
	var newest key
	consider := func(k key) {
		at, written := t.written[string(k)]
		if (!written || t.writes[at].Value != nil) && slices.Compare(k, newest) > 0 {
			newest = k
		}
	}
	prefix := in(tableIndex).id(s.alias)
	for _, k := range t.keysUnder(prefix) {
		consider(k)
	}
	for _, pair := range t.writes {
		if len(pair.Key) > len(prefix) && slices.Equal(pair.Key[:len(prefix)], prefix) {
			consider(pair.Key)
		}
	}
	if newest == nil {
		t.note(errDamaged)
		return
	}
	record, _ := load[indexRecord](t, newest)
	s.Newest = []indexed{{Place(lastNumber(newest)), record}}
	t.delete(newest)
}
