package check

import (
	"slices"
	"time"

	"lanternpost/lab/journal"
)

// clockError is how far the machines' clocks may be apart.
const clockError = 50 * time.Millisecond

var never = time.Unix(1<<40, 0)

// span is a time within which something was written.
type span struct{ from, to time.Time }

// during returns the span of the call that an event reports.
func during(e journal.Event) span {
	if e.Began.IsZero() {
		return span{e.Time, e.Time}
	}
	return span{e.Began, e.Time}
}

func (s span) widened() span { return span{s.from.Add(-clockError), s.to.Add(clockError)} }

// era is a store from one loss of its disk to the next. It has all that was written in the sure spans, and nothing from outside the possible ones.
type era struct {
	began          time.Time
	sure, possible []span
}

// until returns what a copy of the store has, that was made within a span.
func (e era) until(copied span) era {
	cut := func(spans []span, end time.Time) []span {
		spans = slices.Clone(spans)
		if last := &spans[len(spans)-1]; end.Before(last.to) {
			last.to = end
		}
		return spans
	}
	return era{e.began, cut(e.sure, copied.from), cut(e.possible, copied.to)}
}

// view is the eras of which one gave an answer.
type view []era

// has reports whether the store surely has what was written at some time in one of the spans.
func (v view) has(written ...span) bool {
	return !slices.ContainsFunc(v, func(e era) bool {
		return !overlay(e.sure, written, func(s, w span) bool { return s.from.Before(w.from) && w.to.Before(s.to) })
	})
}

// mayHave is false if it surely has none of that.
func (v view) mayHave(written ...span) bool {
	return slices.ContainsFunc(v, func(e era) bool {
		return overlay(e.possible, written, func(s, w span) bool { return !w.to.Before(s.from) && !s.to.Before(w.from) })
	})
}

func overlay(kept, written []span, fits func(kept, written span) bool) bool {
	return slices.ContainsFunc(written, func(w span) bool {
		return slices.ContainsFunc(kept, func(s span) bool { return fits(s, w.widened()) })
	})
}

// store is the history so far of a source's disk, or of one of an inbox's databases.
type store struct {
	eras    []era
	backups map[uint64]era
}

func (s *store) losses() int { return len(s.eras) - 1 }

// since returns the eras from a time on another machine's clock until now.
func (s *store) since(t time.Time) view {
	first := s.losses()
	for first > 0 && !s.eras[first].began.Before(t.Add(-clockError)) {
		first--
	}
	return s.eras[first:]
}

func (s *store) now() view { return s.eras[s.losses():] }

// keptSince reports whether the disk has surely been kept since a time.
func (s *store) keptSince(t time.Time) bool { return len(s.since(t)) == 1 }

func (s *store) replace(at time.Time, backup era) {
	s.eras[s.losses()], backup.began = s.eras[s.losses()].until(span{at, at}), at
	backup.sure, backup.possible = append(slices.Clip(backup.sure), span{at, never}), append(slices.Clip(backup.possible), span{at, never})
	s.eras = append(s.eras, backup)
}

// shard names a store. Number 0 is a host's only one, or stands for any of its several.
type shard struct {
	host   string
	number int
}

type stores map[shard]*store

func (all stores) of(host string, number int) *store {
	if all[shard{host, number}] == nil {
		always := []span{{to: never}}
		all[shard{host, number}] = &store{[]era{{sure: always, possible: always}}, map[uint64]era{}}
	}
	return all[shard{host, number}]
}

func (all stores) apply(e journal.Event) {
	switch e.Kind {
	case journal.BackedUp:
		s, copied := all.of(e.Host, e.Shard), during(e)
		s.backups[e.Backup] = s.since(copied.from.Add(clockError))[0].until(copied)
	case journal.DiskLost:
		s, unknown := all.of(e.Host, e.Shard), era{possible: []span{{to: e.Time}}}
		backup, known := s.backups[e.Backup]
		if !known && e.Backup != 0 {
			backup = unknown
		}
		if s.replace(e.Time, backup); e.Shard != 0 {
			all.of(e.Host, 0).replace(e.Time, unknown)
		}
	}
}
