package message

import (
	"cmp"
	"encoding/binary"
	"slices"
)

const (
	// MaxSeries is how many series of replies a source remembers.
	MaxSeries = 32
	// maxFreshStarts is for how many losses it remembers how its files went on.
	maxFreshStarts = 8
	// maxUnchecked is how many files it asks for beside its last.
	maxUnchecked = 8
)

// SeriesID is how a reply's hash begins. The replies that share it were made by one process with no restore
// in between. So whoever has had one of them has had all those before it, and need remember only the last.
type SeriesID [8]byte

func seriesOf(reply Position) SeriesID { return SeriesID(reply.Hash[:]) }

// takenSeries is a series, with the Shift under which the application got it.
type takenSeries struct {
	Series
	Shift uint64
}

// freshStart is where a stream went on after it had lost files. A store that lacks First lacks all since.
type freshStart struct {
	After uint64
	First Position // zero until a file has been saved
}

// disorder spans the places of the files that were confirmed after a file in a later place, and those later places.
type disorder struct{ From, To uint64 }

func (d *disorder) widen(other disorder) {
	if other.From < other.To {
		d.From, d.To = min(cmp.Or(d.From, other.From), other.From), max(d.To, other.To)
	}
}

// packed is a list that a State can hold and still be copied and compared.
type packed[Item any] string

func pack[Item any](items []Item) packed[Item] { return packed[Item](Encode(nil, items)) }

// items leaves out one that is cut short.
func (p packed[Item]) items() []Item {
	items := make([]Item, len(p)/binary.Size(new(Item)))
	_, _ = binary.Decode([]byte(p), binary.BigEndian, items) // there are enough bytes
	return items
}

// pushed appends an item, and drops the oldest if there are more than most.
func pushed[Item any](items []Item, item Item, most int) packed[Item] {
	return pack(append(items[max(0, len(items)+1-most):], item))
}

// History is what lets a stream go on with whichever copy of its store the inbox comes back with.
type History struct {
	Losses uint32 // how often that has happened
	// Shift is how far the application's numbers for replies are ahead of the inbox's, which
	// are used again after a loss.
	Shift uint64

	series      packed[takenSeries] // the one that was last taken from is last
	forgotten   uint64              // the highest number of a reply whose series is no longer among them
	freshStarts packed[freshStart]
	messages    Prints
	files       Prints
	fileAtLoss  uint64 // the number of the last file as the latest loss was met
	// unchecked has files that other copies of the state had as their last, until a store has been found to hold them too.
	unchecked packed[Position]
	fetched   packed[Series] // the replies whose files it has downloaded, the latest last
	disorder  disorder
}

// Received returns the application's number for the last reply that it was handed.
func (s State) Received() uint64 { return s.Taken.Number + s.Shift }

// NumberOf returns the number that the application was given with a reply, or a guess if that was long ago.
func (s State) NumberOf(reply Position) uint64 {
	if series, had := s.seriesWith(reply); had {
		return reply.Number + series.Shift
	}
	return reply.Number
}

func (h History) seriesWith(reply Position) (_ takenSeries, had bool) {
	for _, series := range h.series.items() {
		if series.has(reply) {
			return series, true
		}
	}
	return takenSeries{}, false
}

// Rewound returns a state that receives again all that the inbox holds. It is not for storing.
func (s State) Rewound() State {
	s.Taken, s.Kept, s.History = Position{}, 0, History{}
	return s
}

func (s *State) take(reply Position) {
	if s.Taken = reply; reply.Hash == (Hash{}) {
		return // a piece of a file, or a reply that the inbox deleted long ago
	}
	taken := takenSeries{SeriesUpTo(reply), s.Shift}
	all := slices.DeleteFunc(s.series.items(), func(old takenSeries) bool { return old.ID == taken.ID && old.Shift == taken.Shift })
	s.setSeries(append(all, taken))
}

// setSeries takes at most one too many.
func (h *History) setSeries(all []takenSeries) {
	if len(all) > MaxSeries {
		h.forgotten, all = max(h.forgotten, all[0].Last), all[1:]
	}
	h.series = pack(all)
}

// learnSeries adds the replies that another copy of the state has had from another copy of the store.
func (h *History) learnSeries(other History) {
	for _, series := range other.series.items() {
		all := h.series.items()
		if series.Last > h.forgotten && !slices.ContainsFunc(all, func(own takenSeries) bool { return own.ID == series.ID && own.Last >= series.Last }) {
			h.setSeries(slices.Insert(all, max(0, len(all)-1), series))
		}
	}
}

// Adopt moves the state on to a message of a store that holds its Saved. A receipt can come without a
// welcome, so Rejoin ends here too, or it would let a restored inbox skip that message as well.
func (s *State) Adopt(message Position) {
	s.messages.End(s.Saved)
	s.messages.End(message)
	s.Saved, s.Rejoin = message, 0
}

// filesChecked notes that one store holds the state's last file and the unchecked ones.
func (s *State) filesChecked() {
	for _, file := range s.unchecked.items() {
		s.fileSaved(file)
	}
	s.unchecked = ""
}

// Covers reports whether s is as far on as other in every way, and knows of its files.
func (s State) Covers(other State) bool {
	unknown := func(file Position) bool {
		return file.Number != 0 && file != s.File && !s.files.hasFile(file) && !slices.Contains(s.unchecked.items(), file)
	}
	return other.Saved.Number <= s.Saved.Number && other.Received() <= s.Received() &&
		!slices.ContainsFunc(append(other.unchecked.items(), other.File), unknown)
}

// mergeFiles takes the later of two states' last files. Nothing shows that a store which holds it holds the earlier
// too, unless the state that has the later knows of that one.
func (s *State) mergeFiles(other State) {
	earlier := other.File
	s.disorder.widen(other.disorder)
	if other.File.Number > s.File.Number {
		earlier, s.File, s.freshStarts, s.files = s.File, other.File, other.freshStarts, other.files
	}
	candidates := slices.Concat(other.unchecked.items(), s.unchecked.items(), []Position{earlier})
	s.unchecked = ""
	for _, file := range candidates {
		if unchecked := s.unchecked.items(); file.Number != 0 && file != s.File && !s.files.hasFile(file) && !slices.Contains(unchecked, file) {
			s.unchecked = pushed(unchecked, file, maxUnchecked)
		}
	}
}

// fileSaved takes a file that one store has held together with the state's last.
func (s *State) fileSaved(file Position) {
	s.files.endFiles(s.File)
	s.disorder.widen(disorder{file.Number, s.File.Number})
	s.File = furthest(s.File, file)
	s.files.endFiles(s.File)
	s.files.swapInto(file)
	s.files.setFile(file, Seal{})
	starts := s.freshStarts.items()
	if len(starts) == 0 {
		return
	}
	// Files that travel together are noted in any order.
	if last := &starts[len(starts)-1]; file.Number > last.After && (last.First.Number == 0 || file.Number < last.First.Number) {
		last.First = file
		s.freshStarts = pack(starts)
	}
}
