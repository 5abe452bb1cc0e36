package store

import (
	"lanternpost/internal/message"

	"lanternpost/internal/base/kv"
)

// oldSaves returns the last saves of a stream from before there were marks. Each upgrade of an old backup gives
// it another first mark, so they are digests of what it holds, wherever the store can tell all of that.
func (t *txn) oldSaves(s *stream) message.LastSaves {
	saves := message.AllAt(s.newestMark())
	// A hash stands for all the messages before it, and the store has those unless it has gone on after a loss.
	if last := t.messages(s).last(); s.Lost == 0 && (last.Number == 0 || last.Hash != message.Hash{}) {
		sum := t.seals.digest(tableLog, s.id, last.Hash)
		saves.Message.Random = [markRandom]byte(sum[:])
	}
	if sum, whole := t.digestFiles(s); whole {
		saves.File.Random = [markRandom]byte(sum[:])
	}
	return saves
}

// digestFiles covers the ID and the content of each finished file, and reports whether none is forgotten or damaged.
func (t *txn) digestFiles(s *stream) (sum [16]byte, whole bool) {
	if t.err != nil || s.Files.forgotten() > 0 {
		return sum, false
	}
	add := func(part [16]byte) { sum = t.seals.digest(tableTrail, sum, part) }
	add(s.id)
	var count uint64
	for number := range s.Files.Count {
		id := t.files(s).position(number + 1).Hash
		if closed, _ := load[closedRecord](t, closedKey(s.alias, id)); closed.Number != 0 && !closed.Spoilt {
			add(id)
			add(closed.Hash)
			count++
		}
	}
	t.err = kv.UnlessLasting(t.err) // which must not keep the source out
	return sum, count == s.LastFile.Number
}
