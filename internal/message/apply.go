package message

import (
	"errors"
	"slices"
)

// ErrOvertaken means that a loss has come between a stream and the stored state that it was opened from. Open it again from that.
var ErrOvertaken = errors.New("the stored state and this stream have not passed the same losses")

// Apply takes in what a stream has done between two of its states, where other streams share s. With ErrOvertaken, it has
// left out either all, since the stream's loss was not worked out from s, or the place among the replies, which a loss of s has reset.
func (s *State) Apply(before, after State) error {
	s.learnInbox(&after)
	s.Expires = max(s.Expires, after.Expires)
	switch {
	case s.isAt(&before):
		s.Hello, s.Past, s.unkept = after.Hello, after.Past, after.unkept
		return nil
	case after.Losses != before.Losses:
		return ErrOvertaken
	case !after.isAt(&before):
		s.applyChange(&before, &after)
	}
	if s.Losses != before.Losses {
		return ErrOvertaken
	}
	return nil
}

func (s *State) applyChange(before, after *State) {
	old := SetOf(OldMark)
	// The inbox has checked OldMark against before's numbers, which says nothing of later ones.
	if before.Marks.Has(OldMark) && !after.Marks.Has(OldMark) && s.Saved == before.Saved && s.Taken == before.Taken && s.File == before.File {
		s.replaceMarks(old, after.recent.base.marks, after.recent.base.tally)
	}
	news := *after
	if s.Losses != before.Losses { // s has been told of what only before's marks cover
		news.covered.Messages = min(after.covered.Messages, s.covered.Messages+after.covered.Messages-before.covered.Messages)
		news.covered.Files = min(after.covered.Files, s.covered.Files+after.covered.Files-before.covered.Files)
	}
	s.join(before.Marks.Without(old), &news)
	if s.Losses == before.Losses && after.Taken.Number > s.Taken.Number && (after.received != before.received || s.Taken.Number >= before.Taken.Number) {
		s.Taken, s.Kept, s.unkept = after.Taken, after.Kept, after.unkept
	}
	had := before.Recent()
	s.takeItems(&before.recent, after, func(item Item) bool { return !slices.Contains(had, item) })
	s.dropGivenUp(had, after)
	if after.Saved != before.Saved && after.Saved.Number > s.Saved.Number {
		s.reach(after.Saved)
	}
	if after.File != before.File {
		s.raiseFile(after.File)
	}
	if after.received != before.received {
		s.received = max(s.received, after.received)
	}
	if s.Losses != before.Losses {
		s.recent.beforeLoss = groups
	}
}

// takeItems adds the wanted items of a state whose list has grown from another. s has the marks for them.
func (s *State) takeItems(from *recentList, grown *State, wanted func(Item) bool) {
	if grown.recent.outgrew(from) { // only the marks vouch for what came and left in between
		s.recent.rebase(s.checkpoint())
	}
	if grown.recent.base.marks != from.base.marks { // the replies that have left its list may have had downloads, which left too
		s.dropGivenUp(s.Recent(), grown)
	}
	for _, item := range grown.Recent() {
		if wanted(item) {
			s.recent.renew(item, s.checkpoint())
		}
	}
}

// outgrew reports whether the list may have gained and lost items since it was an earlier one.
func (l *recentList) outgrew(earlier *recentList) bool {
	items := l.items()
	return l.base.marks != earlier.base.marks && len(items) > 0 && !earlier.has(items[0])
}

// LearnTransfers adds the files and downloads that only another copy of the state has, with its marks.
func (s *State) LearnTransfers(other State) {
	own := s.recent
	wanted := func(item Item) bool { return (item.Kind == ItemFile || item.Kind == ItemDownload) && !own.has(item) }
	if slices.ContainsFunc(other.Recent(), wanted) || other.recent.outgrew(&own) {
		s.join("", &other)
		s.takeItems(&own, &other, wanted)
		s.raiseFile(other.File)
	}
}

// LearnRewound is LearnTransfers for a stream that began at from.Rewound(), and so has counted from's replies anew.
func (s *State) LearnRewound(from, reached State) {
	reached.received = from.received
	s.LearnTransfers(reached)
}

// dropGivenUp takes off the list those of some replies that another copy of the state has been given and no longer
// lists, such as a file whose download has found it gone. The application is then offered them, if they come again.
func (s *State) dropGivenUp(listed []Item, other *State) {
	kept := other.Recent()
	s.recent.remove(slices.DeleteFunc(listed, func(item Item) bool {
		return item.Kind != ItemReply || item.Number > other.received || slices.ContainsFunc(kept, item.is)
	})...)
}
