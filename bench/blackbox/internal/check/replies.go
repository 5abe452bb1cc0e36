package check

import (
	"slices"
	"time"

	"lanternpost/lab/journal"
)

// replies is what a stream's service has posted and its source has got. A reply is known by its digest.
type replies struct {
	offered  map[string]bool
	posted   map[uint64]string
	numbered map[string]uint64
	ids      map[string]string
	taken    uint64
	reopened time.Time
	received []journal.Event
	shown    []showing            // what the source has not gone back behind
	had      map[string]time.Time // when it first had each one's content
	claims   []journal.Event      // that a reply is taken
}

// showing is a reply as it reached the app.
type showing struct {
	journal.Event
	gone  bool // its file, so that it may be offered anew
	items int  // how many receipts and replies the source had had by then
}

func (c conversations) applyToReplies(s *stream, e journal.Event) {
	switch e.Kind {
	case journal.Opened:
		if s.taken = e.Number; e.Text != journal.WithItsMemory {
			s.reopened = e.Time
		}
		s.shown = slices.DeleteFunc(s.shown, func(r showing) bool { return r.Number > e.Number })
	case journal.Offered:
		s.offered[e.Digest] = true
	case journal.Posted:
		c.post(s, e)
	case journal.Taken:
		s.claims = append(s.claims, e)
	case journal.Fetched:
		c.Counts["files fetched"]++
		if s.have(e); !s.offered[e.Digest] {
			c.broke(Reply, e, "a file is not what the service posted")
		}
	case journal.FileGone:
		c.giveUp(s, e)
	case journal.Received, journal.Announced, journal.Withdrawn:
		if e.Number != s.taken+1 {
			c.broke(Reply, e, "reply %d came after %d", e.Number, s.taken)
		}
		if e.Kind == journal.Received {
			s.have(e)
		}
		if e.Kind != journal.Withdrawn {
			c.checkRepeat(s, e)
			s.received, s.items = append(s.received, e), append(s.items, e.Time)
		}
		s.taken, s.shown = e.Number, append(s.shown, showing{Event: e, items: len(s.items)})
		if e.Kind == journal.Withdrawn && !s.hadBefore(e) {
			c.broke(Reply, e, "reply %d was withdrawn before its source had stored it", e.Number)
		}
	}
}

func (r *replies) have(e journal.Event) {
	if _, had := r.had[e.Digest]; !had {
		r.had[e.Digest] = e.Time
	}
}

// giveUp allows a file to be gone only if a restore took it, or if it was erased once its source had it.
func (c conversations) giveUp(s *stream, e journal.Event) {
	c.Counts["files gone before their download"]++
	if _, had := s.had[e.Digest]; !had && s.intact() {
		c.broke(Reply, e, "a file is gone before its source has had it: %s", e.Text)
	}
	for i := range s.shown {
		s.shown[i].gone = s.shown[i].gone || s.shown[i].Digest == e.Digest
	}
}

func (c conversations) post(s *stream, e journal.Event) {
	if digest, used := s.posted[e.Number]; used && digest != e.Digest && s.intact() {
		c.broke(Reply, e, "two replies have number %d", e.Number)
	}
	if number, known := s.numbered[e.Digest]; known && number != e.Number && s.intact() {
		c.broke(Reply, e, "one key made replies %d and %d", number, e.Number)
	}
	if id, known := s.ids[e.Digest]; known && id != e.Key {
		c.broke(Reply, e, "one key made the IDs %s and %s", id, e.Key)
	}
	s.posted[e.Number], s.numbered[e.Digest], s.ids[e.Digest] = e.Digest, e.Number, e.Key
}

// checkRepeat lets a reply come under another number only to a source that has since been opened from its disk, and once it is no longer recent. The lab stores no more of a stream than its state.
func (c conversations) checkRepeat(s *stream, e journal.Event) {
	for _, earlier := range slices.Backward(s.shown) {
		if earlier.Digest != e.Digest || earlier.Number == e.Number || earlier.gone {
			continue
		}
		c.Counts["replies that came again"]++
		if !s.reopened.After(earlier.Time) || s.intact() {
			c.broke(Reply, e, "reply %d had come as %d, and its source has kept its memory", e.Number, earlier.Number)
		} else if since := len(s.items) - earlier.items + int(s.highest-s.saved); since < recentItems { // an app hears of receipts a little late
			c.broke(Reply, e, "reply %d had come as %d, only %d items before", e.Number, earlier.Number, since)
		}
		return
	}
}

// hadBefore reports whether a withdrawn reply can be one that its source had stored, and the inbox then erased. Only an old disk at
// either end brings that back. One without an ID may have another number after a loss, so all that was shown must be no more than all that was received.
func (s *stream) hadBefore(withdrawn journal.Event) bool {
	switch {
	case s.intact():
		return slices.ContainsFunc(s.received, func(r journal.Event) bool {
			_, had := s.had[r.Digest]
			return r.Number == withdrawn.Number && had && (s.source.losses() > 0 || r.Kind == journal.Announced) // a file is taken whatever was kept
		})
	case withdrawn.Key != "":
		return slices.ContainsFunc(s.received, func(r journal.Event) bool { return r.Key == withdrawn.Key })
	}
	return len(s.shown) <= len(s.received)
}

func (c conversations) settleReplies(s *stream) {
	for _, e := range s.received {
		c.Counts["replies received"]++
		if !s.offered[e.Digest] || s.intact() && s.posted[e.Number] != e.Digest {
			c.broke(Reply, e, "reply %d is not what the service posted", e.Number)
		} else if id, known := s.ids[e.Digest]; known && id != e.Key {
			c.broke(Reply, e, "reply %d has the ID %s, and was posted as %s", e.Number, e.Key, id)
		}
	}
	for _, claim := range s.claims {
		c.Counts["replies called taken"]++
		if at, had := s.had[claim.Digest]; !had || at.After(claim.Time.Add(clockError)) {
			c.broke(FalseTaken, claim, "reply %s is called taken before its source has had it", claim.Key)
		}
	}
}

// demandReplies holds for a source that is still there. Its service posts again what a restore may have taken, so every reply must come.
func (c conversations) demandReplies(s *stream, opened journal.Event) {
	missing := 0
	for digest := range s.offered {
		if _, had := s.had[digest]; !had {
			missing++
		}
	}
	if missing > 0 {
		c.broke(Lost, opened, "%d of %d replies never arrived", missing, len(s.offered))
	} else if s.intact() && s.taken < uint64(len(s.posted)) {
		c.broke(Lost, opened, "%d of %d replies arrived", s.taken, len(s.posted))
	}
}
