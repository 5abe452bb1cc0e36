package consensus

import "bytes"

// Trail is enough of a document, its base, to encode a later one as a difference from it. It takes
// 16 bytes for each relay, and must be followed through the documents in between. It is never changed.
type Trail struct {
	Epoch     uint64
	hash      Hash
	handovers []Handover
	numbers   [][3]uint32 // of the base's relays
	lines     []trailLine
}

// trailLine says where one of the base's relays is in the latest document, and what else than its numbers has changed.
type trailLine struct {
	index   uint16 // which holds MaxRelays
	changes byte
}

// TrailOf begins a trail.
func TrailOf(base *Document) Trail {
	t := Trail{base.Epoch, base.Hash(), base.Handovers, make([][3]uint32, len(base.Relays)), make([]trailLine, len(base.Relays))}
	for i := range base.Relays {
		for j, n := range base.Relays[i].numbers() {
			t.numbers[i][j] = *n
		}
		t.lines[i].index = uint16(i)
	}
	return t
}

// Follow takes a trail from the document that it has reached to another.
func (t Trail) Follow(from, to *Document) Trail { return FollowAll([]Trail{t}, from, to)[0] }

// FollowAll is Follow for trails that have all reached the same document.
func FollowAll(trails []Trail, from, to *Document) []Trail {
	steps := make([]trailLine, len(from.Relays))
	var before, after []byte
	for i := range from.Relays {
		old, index := &from.Relays[i], to.Index(from.Relays[i].ID)
		if index < 0 {
			steps[i].changes = removed
			continue
		}
		steps[i].index = uint16(index)
		if to.Relays[index].OnionKey != old.OnionKey {
			steps[i].changes |= changedKey
		}
		if before, after = appendPlace(before[:0], old), appendPlace(after[:0], &to.Relays[index]); !bytes.Equal(before, after) {
			steps[i].changes |= changedPlace
		}
	}
	followed := make([]Trail, len(trails))
	for n, t := range trails {
		followed[n] = t
		followed[n].lines = make([]trailLine, len(t.lines))
		for i, line := range t.lines {
			if line.changes == removed || steps[line.index].changes == removed { // a relay that returns counts as new
				followed[n].lines[i].changes = removed
			} else {
				followed[n].lines[i] = trailLine{steps[line.index].index, line.changes | steps[line.index].changes}
			}
		}
	}
	return followed
}
