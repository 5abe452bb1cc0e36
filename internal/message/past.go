package message

import "slices"

// Past is what lets a stream find out whether the inbox still has all that it confirmed, and go on if it has not.
type Past struct {
	// Marks vouch for all that the source has had: a store that knows them holds it.
	Marks MarkSet
	// Replay is how many replies the inbox had at the last loss.
	Replay uint64
	Reader

	// covered is the tally of Marks.
	covered Tally
	// received counts the replies that the application was given. After a loss, the inbox's numbers differ.
	received uint64
	// recent has the application's number in a reply's item.
	recent recentList
}

// Reader says which replies a state need not be sent, since it has had them before a loss.
type Reader struct {
	Skip   uint64 // up to this reply, the inbox sends only the untaken
	Losses uint32 // rises with each that the state passes
}

// Received returns the application's number for the last reply that it was handed.
func (s State) Received() uint64 { return s.received }

// Covered returns the tally of the state's marks.
func (s State) Covered() Tally { return s.covered }

// Recent returns the state's last items, oldest first.
func (s State) Recent() []Item { return s.recent.items() }

// Rewound returns a state that receives again all that the inbox holds. It is not for storing.
func (s State) Rewound() State {
	base := checkpoint{marks: s.recent.base.marks, tally: s.covered}
	s.Taken, s.Kept, s.Replay, s.Skip, s.received, s.unkept, s.recent = Position{}, 0, 0, 0, 0, 0, recentList{base: base}
	return s
}

func (s *State) checkpoint() checkpoint {
	return checkpoint{fitted(s.Marks, maxGroupMarks), max(s.Taken.Number, s.Skip), s.covered}
}

// Adopt moves the state on to a message that the inbox holds.
func (s *State) Adopt(message Position) {
	s.recent.add(MessageItem(message), s.checkpoint())
	s.reach(message)
}

// reach is Adopt for a message that is listed. Only the state's marks vouch for those that it leaps over.
func (s *State) reach(message Position) {
	for n := s.Saved.Number + 1; n < message.Number; n++ {
		if !slices.ContainsFunc(s.Recent(), func(item Item) bool { return item.Kind == ItemMessage && item.Number == n }) {
			s.recent.rebase(s.checkpoint())
			break
		}
	}
	s.Saved, s.Rejoin = message, 0
}

// isAt reports whether two copies of a state have had the same from the inbox.
func (s *State) isAt(other *State) bool {
	return s.Past == other.Past && s.Saved == other.Saved && s.Taken == other.Taken && s.File == other.File
}

// replaceMarks follows the news that a store which knew some marks also has others. OldMark outlasts
// any other mark that it meets, unless it was checked itself.
func (s *State) replaceMarks(checked, by MarkSet, tally Tally) {
	if checked.Has(OldMark) && s.Marks.Has(OldMark) {
		s.recent.replaceOldMark(by, tally)
		s.Rejoin = 0
	}
	s.Marks, s.covered = fitted(s.Marks.Without(checked).With(by), MaxMarks), s.covered.Max(tally)
}

// noteTransfer adds a saved file or a finished download, once the state has its mark.
func (s *State) noteTransfer(item Item, file AttachmentID) {
	if s.recent.renew(item, s.checkpoint()); item.Kind == ItemFile {
		s.raiseFile(Position{item.Number, Hash(file)})
	}
}

// raiseFile leaves in place a file that OldMark has yet to be checked against.
func (s *State) raiseFile(file Position) {
	if s.File.Number == 0 || !s.Marks.Has(OldMark) {
		s.File = furthest(s.File, file)
	}
}

func furthest(a, b Position) Position {
	if b.Number > a.Number {
		return b
	}
	return a
}
