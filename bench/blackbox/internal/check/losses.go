package check

import (
	"maps"
	"slices"
	"time"

	"lanternpost/lab/journal"
)

// recentItems is how many of its last receipts and replies a stored state surely has.
const recentItems = 64

// loss is what a source was told, on the connection that it had begun at asked.
type loss struct {
	journal.Event
	asked time.Time
}

func (l loss) covers(number uint64) bool {
	return slices.Contains(l.Numbers, number) || slices.Contains(l.Unchecked, number)
}

// losses is what a source has been promised and told.
type losses struct {
	told     []loss
	untold   map[uint64]*fate // the messages whose receipts its state has, and that have not been told lost
	owed     map[uint64]*fate // those with any receipt, that have been neither passed nor told lost
	items    []time.Time      // of its receipts and replies
	heard    time.Time        // no answer that it has yet to get is older
	wentOnIn int              // how many losses the store had had at its latest receipt
	inAGap   bool             // it has been opened from an old copy of its state, whose next message it had been told is lost
}

// resume takes the message number of the state that a stream is opened from.
func (l *losses) resume(saved uint64) {
	l.inAGap = slices.ContainsFunc(l.told, func(told loss) bool { return told.covers(saved + 1) })
	maps.DeleteFunc(l.untold, func(number uint64, _ *fate) bool { return number > saved })
}

// goOn takes a receipt. By its first for a message from a restored store, a source must have been told of each one that the store lacks.
func (c conversations) goOn(s *stream, f *fate, e journal.Event) {
	s.items = append(s.items, e.Time)
	if e.Name != "" {
		return
	}
	if s.saved = e.Number; f.sentAgain.After(s.heard) {
		s.heard = f.sentAgain
	}
	if s.wentOnIn < s.store.losses() && s.store.keptSince(f.sentAgain) {
		s.wentOnIn = s.store.losses()
		for number, earlier := range s.untold {
			if number < e.Number && !s.store.now().mayHave(earlier.saving()) && !s.mayHaveTwin(earlier) {
				c.broke(SilentLoss, e, "message %d is gone, and its source went on to %d without being told", number, e.Number)
				break
			}
		}
	}
	if s.untold[e.Number] = f; f.reading == nil && f.deleted == nil {
		s.owed[e.Number] = f
	}
}

// tell allows one telling for each loss, unless the source has had a fault that could make it forget.
func (c conversations) tell(s *stream, e journal.Event) {
	c.Counts["losses told to a source"]++
	agreed, forgot := span{s.opened, s.opened}, false // when the source last knew what the store had
	if len(s.told) > 0 {
		before := s.told[len(s.told)-1]
		agreed, forgot = span{before.asked, before.Time}, !c.mended[e.Host].Before(before.asked)
	}
	in := s.store.since(s.heard)
	switch {
	case s.intact():
		c.broke(FalseAlarm, e, "the inbox claims a loss, though it kept its disk")
	case s.store.keptSince(agreed.from) && !forgot:
		c.broke(FalseAlarm, e, "it is told of one loss twice")
	case (e.Unchecked != nil || e.UncheckedFiles > 0) && s.reopened.Equal(s.opened):
		c.broke(FalseAlarm, e, "it cannot check what is gone, though it has kept its memory")
	case !forgot && s.doubtsWhatIsHeld(e, in) && in.has(s.beforeRecent(agreed)):
		c.broke(FalseAlarm, e, "it cannot check a message that the store has, with all but its last %d items", recentItems)
	default:
		c.checkNamed(s, e, in)
	}
	told := loss{e, s.resumed}
	s.told, s.resumed, s.heard = append(s.told, told), e.Time, e.Time // it goes on by itself
	for _, receipts := range []map[uint64]*fate{s.owed, s.untold} {
		maps.DeleteFunc(receipts, func(number uint64, _ *fate) bool { return told.covers(number) })
	}
}

// doubtsWhatIsHeld reports whether a loss calls a message unchecked that has had its receipt, and that the store surely has.
func (s *stream) doubtsWhatIsHeld(e journal.Event, in view) bool {
	return slices.ContainsFunc(e.Unchecked, func(n uint64) bool {
		return s.untold[n] != nil && !slices.ContainsFunc(s.at[place{number: n}], func(f *fate) bool { return !in.has(f.held...) })
	})
}

// beforeRecent extends a span to the source's last item that is not recent.
func (l *losses) beforeRecent(s span) span {
	if old := len(l.items) - recentItems; old >= 0 && l.items[old].After(s.to) {
		s.to = l.items[old]
	}
	return s
}

// checkNamed demands that the store may lack each message that a loss names, and as many files as it counts.
func (c conversations) checkNamed(s *stream, e journal.Event, in view) {
	mayLack := func(f *fate) bool { return !in.has(f.held...) }
	for _, n := range e.Numbers {
		if !slices.ContainsFunc(s.at[place{number: n}], mayLack) {
			c.broke(FalseAlarm, e, "it is told that message %d is gone, which the store has", n)
			return
		}
	}
	var files uint32
	for content, f := range s.fates {
		if content.name != "" && f.firstSent.Before(e.Time) && mayLack(f) {
			files++
		}
	}
	if e.Files > files {
		c.broke(FalseAlarm, e, "it is told that %d files are gone, and the store can lack only %d", e.Files, files)
	}
}

// mayLeap reports whether each number between the last that was read and another has been told lost or passed, and has had no
// receipt since that its source remembers. A restore can bring back a gap that is older than such a receipt, before the source can be told.
func (s *stream) mayLeap(to *fate, next uint64) bool {
	for n := s.previous + 1; n < next; n++ {
		f, owed := s.owed[n]
		if owed && to.firstKept.Add(clockError).Before(f.receipt.Time) {
			owed = s.store.keptSince(f.firstSent)
		}
		told := slices.ContainsFunc(s.told, func(l loss) bool { return l.covers(n) })
		repeat := slices.ContainsFunc(s.at[place{number: n}], func(f *fate) bool { return s.mayHaveTwin(f) || s.toldAsRepeat(f) })
		if owed && s.source.keptSince(f.receipt.Time) && !s.mayHaveTwin(f) || !told && !repeat && !s.passed[place{number: n}] {
			return false
		}
	}
	return true
}

// toldAsRepeat reports whether a repeat has been told lost since its receipt, by the number on that receipt.
func (s *stream) toldAsRepeat(f *fate) bool {
	return f.asRepeat != nil && slices.ContainsFunc(s.told, func(l loss) bool { return l.covers(f.asRepeat.Number) && !l.Time.Before(f.asRepeat.Time) })
}

// hides reports whether a source that remembers a lost message's receipt has had another from
// the inbox's last disk, without being told of any loss in between.
func (s *stream) hides(f *fate) bool {
	told := len(s.told) > 0 && !s.told[len(s.told)-1].Time.Before(f.receipt.Time)
	return !told && !s.endsWithTwin(f) && s.source.keptSince(f.firstSent) && s.store.keptSince(s.savedSent)
}

// settleFiles checks that a source which has gone on with its inbox's last disk was told of as many lost files as are gone.
// It counts from each lost file on, since a source cannot be told of a loss before it has the receipt.
func (c conversations) settleFiles(s *stream) {
	if !s.store.keptSince(s.savedSent) {
		return
	}
	var gone []journal.Event
	for content, f := range s.fates {
		lacked := f.reading == nil && !s.store.now().has(f.held...) || !s.store.now().mayHave(f.saving())
		if content.name != "" && f.receipt != nil && lacked && s.source.keptSince(f.firstSent) {
			gone = append(gone, *f.receipt)
		}
	}
	slices.SortFunc(gone, func(a, b journal.Event) int { return a.Time.Compare(b.Time) })
	for i, receipt := range gone {
		var told int
		for _, l := range s.told {
			if !l.Time.Before(receipt.Time) {
				told += int(l.Files + l.UncheckedFiles)
			}
		}
		if told < len(gone)-i {
			c.broke(SilentLoss, receipt, "%d files are gone from %s on, and their source was told of %d", len(gone)-i, receipt.Name, told)
			return
		}
	}
}
