package path

import "lanternpost/internal/base/keys"

// Testimony is what the middles of one circuit have said under seal, while its exit owed an answer.
type Testimony struct {
	Legs      int
	Accusers  int // middles that say that the exit is silent
	Witnesses int // accusers that are no standbys, so that no entry has chosen them
	Unheard   int // other middles, less those that the circuit's entry cannot reach
}

// Quorum is how many of a path's middles must agree. Only a tiny network has paths with one.
func Quorum(legs int) int { return min(2, legs) }

// Unanimous reports whether every middle within the entry's reach accuses the exit. An entry can
// feign that with one accomplice, but an honest entry then asks the middles that the other has hidden.
func (w Testimony) Unanimous() bool { return w.Accusers > 0 && w.Unheard == 0 }

// Judge is the rule for an exit that middles call silent. It gives the exit up on the word of two witnesses, or on a unanimous
// word through each of two entries, which comes out of the budget if it is one middle's. It reports whether
// the exit should be tried through another entry. onlyEntry is as for FailedThrough.
func (t *Term) Judge(exit, entry keys.ID, onlyEntry bool, w Testimony) (retry bool) {
	switch quorum := Quorum(w.Legs); {
	case w.Witnesses >= quorum:
		t.GiveUp(exit, Witnessed)
	case !w.Unanimous():
	case !t.accused.confirmedBy(exit, entry, onlyEntry):
		t.accused = suspicion{exit, entry}
		return true
	case w.Accusers >= quorum:
		t.GiveUp(exit, Witnessed)
	default:
		t.GiveUp(exit, BothEntries)
	}
	return false
}
