package check

import (
	"slices"

	"lanternpost/lab/journal"
)

// reading is a message on a page. A store that has all from the call to the acknowledgement knows that it was read.
type reading struct {
	page  span
	acked span
}

// progress is what the service's consumer has been given of a stream.
type progress struct {
	readings map[place][]*reading
	passed   map[place]bool // what was read, or deleted unread
	previous uint64         // the number that was read last
	last     uint64         // the highest that the store knows to be read
	lastPage span           // for which that was worked out
	lastEra  int            // the store's losses then, plus one, or 0 if they were in doubt
}

func (c conversations) acknowledge(e journal.Event) {
	for _, r := range c.unacked[shard{e.Host, e.Shard}] {
		r.acked.to = e.Time
	}
	delete(c.unacked, shard{e.Host, e.Shard})
}

// serve notes what the service has seen of a message, or done to it.
func (c conversations) serve(s *stream, f *fate, e journal.Event) {
	at := versionOf(e).place
	switch e.Kind {
	case journal.Held:
		f.shown, f.held = &e, append(f.held, during(e))
		return
	case journal.Deleted:
		f.deleted = append(f.deleted, during(e))
	case journal.Read:
		if f.reading == nil && f.deleted != nil {
			c.Counts["messages deleted unread, restored and read"]++
		}
		c.read(s, f, e)
		r := &reading{during(e), span{during(e).from, never}}
		f.reading, f.held, s.readings[at] = &e, append(f.held, r.page), append(s.readings[at], r)
		c.unacked[shard{e.Host, e.Shard}] = append(c.unacked[shard{e.Host, e.Shard}], r)
		c.Counts["message and attachment bytes checked"] += int(e.Size)
	}
	s.passed[at] = true
	delete(s.owed, e.Number)
}

// read allows a repeat or a step back only where a restore has undone a reading, and a gap only where the store may lack the messages.
func (c conversations) read(s *stream, f *fate, e journal.Event) {
	page, at := during(e), versionOf(e).place
	in := s.store.since(page.from)
	known := func(r *reading) bool { // each call acknowledges the page before
		return r.page.to.Equal(page.to) || in.has(r.acked) || r.acked.to.Equal(never) && in.has(span{r.acked.from, page.to})
	}
	if slices.ContainsFunc(s.readings[at], known) {
		c.broke(Duplicate, e, "%v was read again, though no restore undid its acknowledgement", at)
		return
	} else if f.reading != nil && !in.mayHave(f.saving()) {
		c.broke(Duplicate, e, "%v was read again from a store that never saved it", at)
		return
	} else if e.Name != "" {
		return
	}
	s.findLast(page, in, known)
	switch {
	case e.Number <= s.last:
		c.broke(Disorder, e, "%d was read after %d", e.Number, s.last)
	case s.skips(e.Number, in) && s.intact():
		c.broke(Disorder, e, "%d was read after %d", e.Number, s.last)
	case s.skips(e.Number, in):
		c.broke(Skipped, e, "%d was read after %d, and the store holds one between them", e.Number, s.last)
	case !s.mayLeap(f, e.Number) && s.intact():
		c.broke(Disorder, e, "%d was read after %d", e.Number, s.previous)
	case !s.mayLeap(f, e.Number):
		c.broke(SilentLoss, e, "%d was read after %d", e.Number, s.previous)
	}
	s.last, s.previous = e.Number, e.Number
}

// findLast works out how far the consumer had come in the store that gave a page, unless that is the store that gave the last.
func (s *stream) findLast(page span, in view, known func(*reading) bool) {
	era := 0
	if len(in) == 1 {
		era = s.store.losses() + 1
	}
	if !page.to.Equal(s.lastPage.to) && (era == 0 || era != s.lastEra) {
		s.last = 0
		for at, readings := range s.readings {
			if at.number > s.last && slices.ContainsFunc(readings, known) {
				s.last = at.number
			}
		}
	}
	s.lastPage, s.lastEra = page, era
}

// skips reports whether a message is due before a number.
func (s *stream) skips(next uint64, in view) bool {
	for n := s.last + 1; n < next; n++ {
		if slices.ContainsFunc(s.at[place{number: n}], func(f *fate) bool { return f.isDue(in) }) {
			return true
		}
	}
	return false
}

// ids checks that a service which goes by IDs acts on each message once, whatever is restored and however it is numbered.
func (v Verdict) ids(events []journal.Event) {
	type message struct{ stream, name, digest string }
	ids, named := map[message]string{}, map[[2]string]message{}
	for _, e := range events {
		if e.Kind != journal.Read || e.Key == "" {
			continue
		}
		m, id := message{e.Stream, e.Name, e.Digest}, [2]string{e.Host, e.Key}
		if other, used := named[id]; used && other != m {
			v.broke(Skipped, e, "%v has the ID of %v", m, other)
		} else if used {
			v.Counts["repeats known by their IDs"]++
		} else if ids[m] != "" {
			v.broke(Duplicate, e, "the service acted on %v as %s and as %s", versionOf(e), ids[m], e.Key)
		}
		ids[m], named[id] = e.Key, m
	}
}
