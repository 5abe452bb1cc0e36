package message

import (
	"encoding/binary"
	"strings"
)

const savesEntry = 3 * MarkSize

// savesTable gives the LastSaves of a state's marks. Each entry is a mark
// and then those two. It is a string, so that a state can be copied and compared.
type savesTable string

// with appends an entry, unless of would say the same without it.
func (t savesTable) with(mark Mark, saves LastSaves) savesTable {
	if saves == AllAt(mark) {
		return t
	}
	entry := saves.File.AppendTo(saves.Message.AppendTo(mark.AppendTo(make([]byte, 0, savesEntry))))
	return t + savesTable(entry)
}

func (t savesTable) of(mark Mark) LastSaves {
	for key := mark.AppendTo(make([]byte, 0, MarkSize)); t != ""; t = t[savesEntry:] {
		if strings.HasPrefix(string(t), string(key)) {
			return LastSaves{Message: MarkSet(t).At(1), File: MarkSet(t).At(2)}
		}
	}
	return AllAt(mark)
}

// standing is some marks, with what is known of them.
type standing struct {
	marks MarkSet
	tally Tally
	saves savesTable
}

func standingAt(mark Mark, tally Tally, saves LastSaves) standing {
	return standing{SetOf(mark), tally, savesTable("").with(mark, saves)}
}

func (s *State) standing() standing { return standing{s.Marks, s.covered, s.saves} }

// savesFor returns the table of some marks that come from a or from b. A stored state has no room
// for that of very many, which can cause a needless warning, but hides no loss.
func savesFor(marks MarkSet, a, b standing) (table savesTable) {
	if marks.Len() > maxGroupMarks {
		return ""
	}
	for mark := range marks.All() {
		switch {
		case !a.marks.Has(mark):
			table = table.with(mark, b.saves.of(mark))
		case !b.marks.Has(mark):
			table = table.with(mark, a.saves.of(mark))
		default:
			table = table.with(mark, a.saves.of(mark).Latest(b.saves.of(mark)))
		}
	}
	return table
}

func (s *State) saveSets() (sets SaveSets) {
	for mark := range s.Marks.All() {
		saves := s.saves.of(mark)
		sets.Messages, sets.Files = sets.Messages.With(SetOf(saves.Message)), sets.Files.With(SetOf(saves.File))
	}
	return sets
}

// recall returns what the state tells an inbox that lacks one of its marks.
func (s *State) recall() *Recent {
	sets := s.saveSets()
	sets.Messages, sets.Files = fitted(sets.Messages, maxGroupMarks), fitted(sets.Files, maxGroupMarks)
	return &Recent{Base: s.recent.base.marks, Items: s.Recent(), Saves: &sets}
}

// appendSaves writes a byte for each mark, which says whether its entry follows.
func (s *State) appendSaves(raw []byte) []byte {
	for mark := range s.Marks.All() {
		saves := s.saves.of(mark)
		if raw = Encode(raw, saves != AllAt(mark)); saves != AllAt(mark) {
			for _, last := range []Mark{saves.Message, saves.File} {
				raw = append(binary.AppendUvarint(raw, last.Count), last.Random[:]...)
			}
		}
	}
	return raw
}

func (r *stateReader) saves(marks MarkSet) (table savesTable) {
	next := func() Mark { return Mark{Count: r.number(), Random: r.eight()} }
	for mark := range marks.All() {
		if r.count(1) == 1 {
			table = table.with(mark, LastSaves{Message: next(), File: next()})
		}
	}
	return table
}
