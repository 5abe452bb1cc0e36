package sourceside

import (
	"slices"

	"lanternpost/internal/message"
)

// Past is what lets a stream find out whether the inbox still has all that it confirmed, and go on if it has not.
type Past struct {
	// Marks vouch for all that the source has had: a store that knows them holds it.
	Marks message.MarkSet
	// Replay is how many replies the inbox had at the last loss.
	Replay uint64
	message.Reader

	// covered is the tally of Marks.
	covered message.Tally
	saves   savesTable
	// mayDiverge says that covered may be too low. Marks from two connections met while something was unlisted, and
	// no store has been seen to know them all. If none does, a listed item may have the number of an unlisted one.
	mayDiverge bool
	// received counts the replies that the application was given. After a loss, the inbox's numbers differ.
	received uint64
	// recent has the application's number in a reply's item.
	recent recentList
}

// Received returns the application's number for the last reply that it was handed.
func (s State) Received() uint64 { return s.received }

// Covered returns the tally of the state's marks.
func (s State) Covered() message.Tally { return s.covered }

// Recent returns the state's last items, oldest first.
func (s State) Recent() []message.Item { return s.recent.items() }

// NumberOf returns the number that the application was given with a reply, or a guess if that was long ago.
func (s State) NumberOf(reply message.Position) uint64 {
	items := s.Recent()
	if i := slices.IndexFunc(items, message.ReplyItem(message.ItemReply, reply).Is); i >= 0 {
		return items[i].Number
	}
	return reply.Number
}

// Rewound returns a state that receives again all that the inbox holds. It is not for storing.
func (s State) Rewound() State {
	base := checkpoint{marks: s.recent.base.marks, tally: s.covered}
	s.Taken, s.Kept, s.Replay, s.Skip, s.received, s.unkept, s.recent = message.Position{}, 0, 0, 0, 0, 0, recentList{base: base}
	return s
}

func (s *State) checkpoint() checkpoint {
	return checkpoint{fitted(s.Marks, maxGroupMarks), max(s.Taken.Number, s.Skip), s.covered}
}

// Adopt moves the state on to a message that the inbox holds.
func (s *State) Adopt(saved message.Position) {
	s.recent.add(message.MessageItem(saved), s.checkpoint())
	s.reach(saved)
}

// reach is Adopt for a message that is listed. Only the state's marks vouch for those that it leaps over.
func (s *State) reach(saved message.Position) {
	for n := s.Saved.Number + 1; n < saved.Number; n++ {
		if !slices.ContainsFunc(s.Recent(), func(item message.Item) bool { return item.Kind == message.ItemMessage && item.Number == n }) {
			s.recent.rebase(s.checkpoint())
			break
		}
	}
	s.Saved, s.Rejoin = saved, 0
}

// isAt reports whether two copies of a state have had the same from the inbox.
func (s *State) isAt(other *State) bool {
	return s.Past == other.Past && s.Saved == other.Saved && s.Taken == other.Taken && s.File == other.File
}

// replaceMarks follows the news that a store which knew some marks also has others. OldMark outlasts
// any other mark that it meets, unless it was checked itself.
func (s *State) replaceMarks(checked message.MarkSet, by standing) {
	if checked.Has(message.OldMark) && s.Marks.Has(message.OldMark) {
		s.recent.replaceOldMark(by.marks, by.tally)
		s.Rejoin = 0
	}
	before, marks := s.standing(), s.Marks.Without(checked).With(by.marks)
	s.Marks, s.covered, s.mayDiverge = fitted(marks, message.MaxMarks), s.covered.Max(by.tally), s.mayDiverge && marks.Len() > 1
	s.saves = savesFor(s.Marks, before, by)
}

// noteTransfer adds a saved file or a finished download, once the state has its mark.
func (s *State) noteTransfer(item message.Item, file message.AttachmentID) {
	if s.recent.renew(item, s.checkpoint()); item.Kind == message.ItemFile {
		s.raiseFile(message.Position{Number: item.Number, Hash: message.Hash(file)})
	}
}

// raiseFile leaves in place a file that OldMark has yet to be checked against.
func (s *State) raiseFile(file message.Position) {
	if s.File.Number == 0 || !s.Marks.Has(message.OldMark) {
		s.File = furthest(s.File, file)
	}
}

func furthest(a, b message.Position) message.Position {
	if b.Number > a.Number {
		return b
	}
	return a
}

// kinds says something of messages and of files.
type kinds struct{ messages, files bool }

func (k kinds) any() bool { return k.messages || k.files }

// unlisted reports whether the state's marks cover anything for which neither its base nor its list can answer.
// Another copy of the state has sent that, or its receipt has not come.
func (s *State) unlisted() kinds {
	base, counted := s.recent.base.tally, map[message.Item]bool{}
	known := base
	for _, item := range s.Recent() {
		switch {
		case counted[item]:
		case item.Kind == message.ItemMessage && item.Number > base.LastMessage:
			known.Messages++
		case item.Kind == message.ItemFile && item.Number > base.Files:
			known.Files++
		}
		counted[item] = true
	}
	return kinds{s.covered.Messages > known.Messages, s.covered.Files > known.Files}
}

// join is replaceMarks, for marks that another state has got on a connection of its own.
func (s *State) join(checked message.MarkSet, other *State) {
	s.mayDiverge = s.mayDiverge || other.mayDiverge || s.unlisted().any() || other.unlisted().any()
	s.replaceMarks(checked, standing{other.Marks.Without(message.SetOf(message.OldMark)), other.covered, other.saves})
}
