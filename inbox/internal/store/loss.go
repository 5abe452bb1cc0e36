package store

import (
	"bytes"
	"slices"

	"lanternpost/internal/message"
)

// maxRejoin bounds the number that a stream may go on from after a loss, so that none overflows.
const maxRejoin = 1 << 48

var oldMarkAlone = message.SetOf(message.OldMark)

// accepts is knows, for marks that a batch brings. They may include the old mark.
func (t *txn) accepts(s *stream, batch Batch, marks message.MarkSet) bool {
	if marks.Has(message.OldMark) {
		return t.knows(s, marks.Without(oldMarkAlone)) && batch.Shown.Has(message.OldMark) && t.holdsOldPast(s, batch)
	}
	return t.knows(s, marks)
}

// holdsOldPast reports whether the store has the last message, file and reply of a state from before there
// were marks. A transfer's hello names only the file, since its other positions are the transfer's own.
func (t *txn) holdsOldPast(s *stream, batch Batch) bool {
	told := batch.Rejoin == s.Messages.Count+1 && batch.Rejoin <= batch.After.Number
	return t.holdsFile(s, batch.File) && (batch.isTransfer() || (told || t.messages(s).leadsTo(batch.After)) && t.holdsTaken(s, batch.Taken))
}

// refuseUnknown answers a batch with a mark that the stream lacks.
func (t *txn) refuseUnknown(s *stream, batch Batch) Outcome {
	outcome := Outcome{Saved: batch.After, Refusal: message.ErrRecall}
	if batch.Recent != nil {
		outcome.Refusal, outcome.Remains = message.ErrLost, t.remains(s, batch)
	}
	return outcome
}

// surelyLacks reports whether a batch has an unknown mark that is not merely too old to be known.
func (t *txn) surelyLacks(s *stream, batch Batch) bool {
	return slices.ContainsFunc(slices.Collect(batch.Shown.All()), func(mark message.Mark) bool {
		return !s.Marks.hasDropped(mark) && !t.accepts(s, batch, message.SetOf(mark))
	})
}

// lossClaim stands for the last loss that has been counted for a stream, since a source may ask about one many times.
type lossClaim [16]byte

func (l *lossClaim) fields(c *codec) { c.array(l[:]) }

func claimKey(a alias) key { return in(tableClaim).id(a) }

// countClaim counts the loss that a batch meets, once. Anyone can name a stream that the store lacks, so all those share 65,536 rows.
func (t *txn) countClaim(s *stream, batch Batch) {
	which := keyBuilder(nil).number(uint64(batch.Losses)).number(0)
	claim, own := lossClaim(t.names.digest(tableClaim, s.id, [16]byte(which))), claimKey(s.alias)
	shared := own[:3]
	if bytes.Equal(t.get(own), claim[:]) || bytes.Equal(t.get(shared), claim[:]) {
		return
	} else if s.exists() {
		t.saveRemembered(own, &claim)
	} else {
		t.save(shared, &claim)
	}
	t.LossClaims++
	s.countLost(batch)
}

// countLost counts the messages after the stream's last for which its source has receipts.
func (s *stream) countLost(batch Batch) {
	counted, last := max(s.Messages.Count, s.Answers.LastLost), batch.After.Number
	if s.exists() && !batch.isTransfer() && counted < last && last < maxRejoin {
		s.Lost, s.Answers.LastLost = s.Lost+last-counted, last
	}
}

// remains says what the store has of a source's recent list.
func (t *txn) remains(s *stream, batch Batch) message.Remains {
	items := batch.Recent.Items
	remains := message.Remains{Has: make([]bool, len(items)), Tally: s.tally(), Extent: message.Extent{
		Mark: s.newestMark(), Messages: s.Messages.Count, Files: s.LastFile.Number, Replies: s.Replies.Count,
		HasBase: t.accepts(s, batch, batch.Recent.Base),
	}}
	if !t.surelyLacks(s, batch) { // after a restore, what cannot be checked is better sent again
		remains.Forgotten = message.Forgotten{Messages: s.Messages.forgotten(), Files: s.Files.forgotten()}
	}
	files := t.findFiles(s, items)
	for i, item := range items {
		switch item.Kind {
		case message.ItemMessage:
			remains.Has[i] = t.messages(s).knows(item.Number) && message.MessageItem(t.messages(s).position(item.Number)) == item
		case message.ItemFile:
			remains.Has[i] = files[item.Print]
		case message.ItemReply, message.ItemDownload:
			remains.Has[i] = t.hasReply(s, item)
		}
	}
	return remains
}

// skipLost lets a stream go on from a message that the store lacks. A source whose marks are known has been told that it is gone.
func (t *txn) skipLost(s *stream, last message.Position) message.Code {
	messages := t.messages(s)
	if last.Number <= messages.Count {
		return 0
	} else if last.Number >= maxRejoin {
		return message.ErrProtocol
	}
	// Anyone can claim a loss, so what is remembered of it must fit as a message would.
	if growth := messages.growthTo(last.Number); growth > 0 && t.fitsStore(s, &s.Sent, growth) != 0 {
		return message.ErrFull
	}
	s.Answers.Skipped += last.Number - messages.Count
	messages.skipTo(last)
	return 0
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
