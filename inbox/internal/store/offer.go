package store

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"lanternpost/internal/base/kv"
)

// A restore undoes deletions. An entry that was deleted before it was in any page can so come back behind a reader.
// It stays in its place, and is also offered under a new cursor, to those readers alone that are past that place.
// Once a page has held it in its place, such a reader may have had it, and the offer is withdrawn.
// But a reader that is sent back may skip the cursors that it has passed, so from then on the log has only the offer.
// That holds too if the entry comes back only later.

// maxOffers bounds the file that holds them.
const maxOffers = 1 << 17

type offer struct {
	At        Cursor `json:"at"`
	Own       Cursor `json:"own"`
	Withdrawn bool   `json:"withdrawn,omitzero"` // At still names the entry
	Moved     bool   `json:"moved,omitzero"`     // pages of the log leave out the entry's own place
	Listed    bool   `json:"listed,omitzero"`    // a page of its stream has held the entry, since one of the log held the offer
}

func (o offer) stands() bool { return !o.Withdrawn }

// own returns the cursor under which the entry is stored that a cursor names.
func (u *unread) own(cursor Cursor) Cursor {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.ownLocked(cursor)
}

func (u *unread) ownLocked(cursor Cursor) Cursor {
	if i, found := slices.BinarySearchFunc(u.Offers, cursor, func(o offer, c Cursor) int { return cmp.Compare(o.At, c) }); found {
		return u.Offers[i].Own
	}
	return cursor
}

// owed returns the offers that a reader at a cursor has yet to come to.
func (u *unread) owed(after Cursor) (offers []offer) {
	u.change(func() bool {
		for _, o := range u.Offers {
			if o.stands() && (o.Own <= after || o.Moved) && after < o.At {
				offers = append(offers, o)
			}
		}
		return false
	})
	return offers
}

// spared returns the entries that deleting their stream through a cursor must leave. A page with the offer may have
// been lost. But the cursors of a stream's pages never come as far as an offer, so they delete an entry that is Listed.
func (u *unread) spared(through Cursor) map[Cursor]bool {
	own, ofLog := map[Cursor]bool{}, u.own(through) != through
	for _, o := range u.owed(through) {
		own[o.Own] = !o.Listed || ofLog
	}
	return own
}

// noteStreamPage comes before a page of one stream leaves.
func (u *unread) noteStreamPage(page []Entry) {
	u.change(func() (write bool) {
		for i, o := range u.Offers {
			if _, held := slices.BinarySearchFunc(page, o.Own, byCursor); held && o.stands() && !o.Listed && o.At <= u.Paged {
				u.Offers[i].Listed, write = true, true
			}
		}
		return write
	})
}

// noteRewound comes before a call returns an error, which may send a reader back.
func (u *unread) noteRewound(err error) {
	lost, ok := errors.AsType[*LostError](err)
	if !ok {
		return
	}
	resume := lost.Resume - lost.Restored
	u.change(func() (write bool) {
		if first, end := u.Deleted.overlapping(resume+1, u.Paged); first < end && resume < u.Paged {
			before := u.Rewound.countTo(maxCursor)
			u.Rewound.add(resume+1, u.Paged)
			write = u.Rewound.countTo(maxCursor) > before
		}
		for i, o := range u.Offers {
			if o.stands() && !o.Moved && o.Own > resume {
				u.Offers[i].Moved, write = true, true
			}
		}
		return write
	})
}

// noteTrimmed forgets the offers whose entries a trim has deleted.
func (u *unread) noteTrimmed(through Cursor) {
	u.change(func() bool {
		count := len(u.Offers)
		u.Offers = slices.DeleteFunc(u.Offers, func(o offer) bool { return o.At <= through })
		return len(u.Offers) < count
	})
}

// offerUndeleted brings a database's offers up to date, once in each term. It reports whether it has issued cursors.
func (s *shard) offerUndeleted(ctx context.Context, term Cursor) (issued bool, _ error) {
	s.undeleting.Lock()
	defer s.undeleting.Unlock()
	if s.undeletedIn == term {
		return false, nil
	}
	u := &s.log.ledger.unread
	var passed stretches
	var earlier []offer
	var paged Cursor
	u.change(func() bool {
		passed, paged = slices.Clone(u.Deleted), u.Paged
		passed.cut(paged+1, maxCursor)
		earlier = slices.DeleteFunc(slices.Clone(u.Offers), func(o offer) bool { return o.Withdrawn || !s.issues(o.At) })
		return false
	})
	lost, err := s.lostOffers(ctx, earlier)
	if err != nil {
		return false, err
	}
	for _, o := range earlier {
		if o.At <= paged && passed.has(o.Own) { // it was deleted again, and a page has passed the offer too
			lost[o.At] = true
		} else if !lost[o.At] {
			passed.cut(o.Own, o.Own)
		}
	}
	made, err := s.makeOffers(ctx, passed)
	u.change(func() bool {
		for i, o := range u.Offers {
			u.Offers[i].Withdrawn = o.Withdrawn || lost[o.At]
		}
		for _, o := range made {
			if o.Moved = u.Rewound.has(o.Own); u.Deleted.has(o.Own) {
				u.Offers = append(u.Offers, o)
			}
		}
		slices.SortFunc(u.Offers, func(a, b offer) int { return cmp.Compare(a.At, b.At) })
		u.Offers = u.Offers[max(0, len(u.Offers)-maxOffers):]
		return len(lost)+len(made) > 0
	})
	if len(made) > 0 {
		s.Logger.Warn("a restore has brought back messages that were deleted unread; a reader that has passed them gets them next", "messages", len(made))
	}
	if err == nil {
		s.undeletedIn = term
	} else if errors.Is(err, kv.ErrFull) || errors.Is(err, kv.ErrDamaged) { // neither may stop all reading
		err = nil
	}
	return len(made) > 0, err
}

func (s *shard) issues(cursor Cursor) bool {
	return cursor%Cursor(s.place.Count) == Cursor(s.place.Index)
}

// lostOffers returns the cursors of those that were made in another copy of the database.
func (s *shard) lostOffers(ctx context.Context, offers []offer) (map[Cursor]bool, error) {
	if len(offers) == 0 {
		return map[Cursor]bool{}, nil
	}
	return transact(ctx, s.onlooker, operation{looks: true}, func(t *txn) (map[Cursor]bool, error) {
		lost, gap, next := map[Cursor]bool{}, gapRecord{}, Cursor(1)
		for _, o := range offers {
			if next != 0 && o.At >= next {
				gap, next = t.gapAfter(o.At)
			}
			if o.At > gap.Before {
				lost[o.At] = true
			}
		}
		return lost, nil
	})
}

// makeOffers issues a cursor for each entry in some stretches. With an error, it returns those that it has made.
func (s *shard) makeOffers(ctx context.Context, passed stretches) (made []offer, _ error) {
	for len(passed) > 0 && len(made) < maxOffers {
		pairs, err := s.db.Scan(ctx, logKey(passed[0][0]), logKey(passed[len(passed)-1][1]+1), entriesAtOnce)
		if len(pairs) == 0 || err != nil {
			return made, err
		}
		var found []offer
		for _, pair := range pairs {
			if own := Cursor(lastNumber(pair.Key)); passed.has(own) {
				found = append(found, offer{Own: own})
			}
		}
		if passed.cut(1, Cursor(lastNumber(pairs[len(pairs)-1].Key))); len(found) == 0 {
			continue
		}
		found, err = transact(ctx, s.lanes[0], operation{}, func(t *txn) (offers []offer, _ error) {
			for _, o := range found {
				offers = append(offers, offer{At: t.nextCursor(), Own: o.Own})
			}
			return offers, nil
		})
		if made = append(made, found...); err != nil {
			return made, err
		}
	}
	return made, nil
}

// readOffering is readBetween, with what is offered to the reader. A page has only offers, or none.
func (store *Store) readOffering(ctx context.Context, after, to Cursor, limit int) (_ []Entry, full bool, _ error) {
	offers := store.log.ledger.unread.owed(after)
	entries, full, err := store.readUnoffered(ctx, span{after, to}, limit, offers)
	if err != nil {
		return nil, false, err
	} else if len(entries) > 0 {
		to = entries[0].Cursor
	}
	for len(offers) > 0 && offers[0].At <= to {
		s, count := store.issuer(offers[0].At), 1
		for count < min(len(offers), limit, entriesAtOnce) && offers[count].At <= to && s.issues(offers[count].At) {
			count++
		}
		if offered, err := s.readOffers(ctx, offers[:count]); len(offered) > 0 || err != nil {
			return offered, true, err
		}
		offers = offers[count:]
	}
	if len(offers) > 0 {
		count, _ := slices.BinarySearchFunc(entries, offers[0].At, byCursor)
		return entries[:count], full || count < len(entries), nil
	}
	return entries, full, nil
}

// readUnoffered is readBetween, without the entries of some offers.
func (store *Store) readUnoffered(ctx context.Context, part span, limit int, offers []offer) (entries []Entry, full bool, err error) {
	offered := map[Cursor]bool{}
	for _, o := range offers {
		offered[o.Own] = true
	}
	for full = true; full && len(entries) == 0; {
		if entries, full, err = store.readBetween(ctx, part.from, part.to, limit); len(entries) == 0 {
			break
		}
		part.from = entries[len(entries)-1].Cursor
		entries = slices.DeleteFunc(entries, func(e Entry) bool { return offered[e.Cursor] })
	}
	return entries, full, err
}

// readOffers returns the first entries of some offers that still exist.
func (s *shard) readOffers(ctx context.Context, offers []offer) ([]Entry, error) {
	at := map[Cursor]Cursor{}
	entries, _, err := s.page(ctx, 0, func(deleted Cursor) (pairs []kv.Pair, _ bool, _ error) {
		offers = offers[slices.IndexFunc(offers, func(o offer) bool { return o.Own == deleted })+1:]
		var keys []key
		for _, o := range offers {
			keys, at[o.Own] = append(keys, logKey(o.Own)), o.At
		}
		values, err := s.db.Get(ctx, keys...)
		for i, value := range values {
			pairs = append(pairs, kv.Pair{Key: keys[i], Value: value})
		}
		return pairs, true, err
	})
	for i := range entries {
		entries[i].Cursor = at[entries[i].Cursor]
	}
	return entries, err
}
