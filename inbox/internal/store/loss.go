package store

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"lanternpost/internal/message"
)

// maxRejoin bounds the number that a stream may go on from after a loss, so that none overflows.
const maxRejoin = 1 << 48

// newTag returns a reply's hash. Its series ends with the term, so no restore can continue it. The
// salt is never stored, so the store cannot tell which term a series was.
func (t *txn) newTag(s *stream) message.Hash {
	series := sha256.Sum256(binary.BigEndian.AppendUint64(slices.Concat(t.seriesSalt[:], s.id[:]), uint64(t.Term.Start)))
	tag := message.Hash(randomID())
	copy(tag[:len(message.SeriesID{})], series[:])
	return tag
}

// lastHad returns the last of the store's replies that the source has had. It has had all before that one too.
func (t *txn) lastHad(s *stream, batch Batch) (had message.Position) {
	if t.confirmsTaken(s, batch) {
		had = batch.Taken
	}
	most := min(s.Replies.Count, batch.Recall.Furthest())
	for had = t.surelyHad(s, batch.Recall, had, most); had.Number < most; {
		middle := most - (most-had.Number)/2
		if forgotten := batch.Recall.Forgotten; middle <= forgotten && forgotten < most {
			middle = forgotten + 1 // which can vouch for those before it
		}
		reply := t.replyPosition(s, middle)
		if t.forgotUnkept(s, middle) {
			if next := min(t.nextHeld(s, middle), s.Replies.forgotten()+1); next <= most {
				reply = t.replyPosition(s, next) // which can vouch for it
			}
		}
		oneSideForgot := reply.Number <= batch.Recall.Forgotten || reply.Hash == message.Hash{}
		if batch.Recall.Has(reply) || oneSideForgot && (reply.Number <= s.Kept || t.numbers.wasKept(reply)) {
			had = reply
		} else {
			most = middle - 1
		}
	}
	if taken := batch.Taken.Number; had.Number < taken && t.forgotUnkept(s, taken) && t.nextHeld(s, max(had.Number, s.Kept)) > taken {
		return batch.Taken // nothing is left that it would pass
	}
	return had
}

// surelyHad returns the last reply up to most that a recall names, if that is after had and is in the trail or ends a series.
// Halving alone could stop before it, since a source does not recall a reply that came without its tag.
func (t *txn) surelyHad(s *stream, recall message.Recall, had message.Position, most uint64) message.Position {
	try := func(number uint64) {
		if number <= had.Number {
			return
		} else if reply := t.replyPosition(s, number); recall.Has(reply) {
			had = reply
		}
	}
	for _, series := range recall.Series {
		try(min(series.Last, most))
	}
	for number := most; number > max(had.Number, s.Replies.forgotten()); number-- {
		try(number)
	}
	return had
}

// confirmsTaken reports whether the store holds a batch's last reply, so surely that the source has had all before it.
func (t *txn) confirmsTaken(s *stream, batch Batch) bool {
	return t.holdsReply(s, batch.Taken) && (!batch.opensStream() || !t.forgotUnkept(s, batch.Taken.Number))
}

// forgotUnkept reports whether the store has forgotten the tag of a reply that the source is not known to have had.
func (t *txn) forgotUnkept(s *stream, number uint64) bool {
	return s.Kept < number && number <= s.Replies.forgotten() && t.replyPosition(s, number).Hash == message.Hash{}
}

// nextHeld returns the number of the first reply after one that the store still holds, or of the next to come.
func (t *txn) nextHeld(s *stream, number uint64) uint64 {
	for _, pair := range t.scan(replyKey(s.alias, number+1), replyKey(s.alias, s.Replies.Count+1), 1) {
		return lastNumber(pair.Key)
	}
	return s.Replies.Count + 1
}

// lost refuses a batch from a source that has been served from another copy of the store, and says what this one has.
func (t *txn) lost(s *stream, batch Batch) Outcome {
	remains := message.Remains{
		HasSaved: t.messages(s).leadsTo(batch.After), HasFile: t.holdsLastFile(s, batch),
		Saved: t.messages(s).last(), File: s.LastFile, Had: t.lastHad(s, batch),
	}
	// Where the store parts from the source's past can be found only with all that the source recalls.
	parted := s.Replies.Count > 0 && !t.confirmsTaken(s, batch) || s.LastFile.Number > 0 && !remains.HasFile
	if parted && batch.opensStream() && !batch.Recall.Whole {
		return Outcome{Saved: batch.After, Refusal: message.ErrRecall}
	}
	if i := slices.IndexFunc(batch.Recall.FirstFiles, func(file message.Position) bool { return !t.holdsFile(s, file) }); i >= 0 {
		remains.LacksFile = batch.Recall.FirstFiles[i].Number
	}
	remains.LacksUnchecked, remains.Files = !t.holdsFiles(s, batch.Recall.Unchecked), t.findFiles(s, batch.Recall)
	if last := min(batch.After.Number, s.Messages.Count); !remains.HasSaved {
		for number := last - min(last, message.PrintsKept) + 1; number <= last; number++ {
			remains.Messages.End(t.messages(s).position(number))
		}
	}
	t.LossClaims++
	return Outcome{Saved: batch.After, Refusal: message.ErrLost, Remains: remains}
}

func (t *txn) holdsFiles(s *stream, files []message.Position) bool {
	return !slices.ContainsFunc(files, func(file message.Position) bool { return !t.holdsFile(s, file) })
}

// leadsTo reports whether a source may go on from a position, which is held or was skipped to.
func (o openTrail) leadsTo(position message.Position) bool {
	return o.holds(position) || o.holds(skipped(position))
}

// skipped returns what stands in a trail for a lost message that the stream has gone on from. It differs
// from the message's own position, so that a copy which comes again is not taken for saved.
func skipped(position message.Position) message.Position {
	position.Hash[0] ^= 0xff
	return position
}

// growthTo returns how much more the trail will count for once it has count items.
func (o openTrail) growthTo(count uint64) int64 {
	later := trail{Count: count}
	return (int64(count-later.forgotten()) - int64(o.Count-o.forgotten())) * o.itemCost()
}

// skipTo ends a trail of hashes with a later position. Those between match nothing.
func (o openTrail) skipTo(position message.Position) {
	if position.Number-o.Count > remembered {
		o.restart(position.Number - 1)
	}
	for o.Count < position.Number-1 {
		o.add(make([]byte, o.size))
	}
	o.add(new(skipped(position)).Hash[:])
}
