package store

import (
	"cmp"
	"context"
	"errors"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/message"
)

// Comparison holds a restored shard against the one that it replaces. The old store's lack of
// something shows a deletion only if that store is known to have had it, since it may itself come from an earlier backup.
type Comparison struct {
	Carry
	// Lost are the replies that the old store holds untaken, and that the backup has never had.
	Lost []LostReply

	progress []carried // see KeepProgress
	// Unsure counts the streams with something of which the old store cannot say whether it has been deleted. That is kept.
	Unsure int
}

// LostReply is a reply that a restore has taken before its source had it.
type LostReply struct {
	Stream message.StreamID
	Reply
}

// stoppedShard reads the rows of a shard that does not run.
type stoppedShard struct {
	read   *snapshot
	header header
	names  *names
}

func readStopped(ctx context.Context, from kv.Reader) (s stoppedShard, _ error) {
	s.read = &snapshot{ctx: ctx, from: from}
	value, err := s.read.get(in(tableHeader))
	if err != nil {
		return s, err
	} else if len(value) > 0 && (value[0] < oldestInPlace || value[0] > formatVersion) {
		return s, errors.New("it has the format of another release")
	}
	s.header, err = decode[header](value)
	s.names = newNames(s.header.Secret)
	return s, err
}

// Against makes the comparison. It goes on past damage, and then returns that.
func (c *Comparison) Against(ctx context.Context, restored, replaced kv.Reader) error {
	backup, err := readStopped(ctx, restored)
	old, unread := readStopped(ctx, replaced)
	if err := cmp.Or(err, unread); err != nil {
		return err
	}
	var result outcome
	result.note(eachStream(old, backup, old, c.noteAdditions))
	result.note(eachStream(backup, backup, old, c.noteDeletions))
	result.note(c.noteProgress(backup, old))
	return result.err()
}

// streamView is a stream as one store has it.
type streamView struct {
	*stream
	t *txn
}

// eachStream visits the streams that one of two stores lists.
func eachStream(listed, backup, old stoppedShard, visit func(was, is streamView)) error {
	var result outcome
	view := func(s stoppedShard, id message.StreamID) streamView {
		t := newTxn(s.read, s.names)
		t.header = s.header
		return streamView{t.stream(id), t}
	}
	roster := newTxn(listed.read, listed.names)
	for _, k := range roster.keysUnder(in(tableRoster)) {
		was, is := view(backup, lastID(k)), view(old, lastID(k))
		if visit(was, is); !result.note(cmp.Or(context.Cause(listed.read.ctx), was.t.err, is.t.err)) {
			break
		}
		was.t.recycle()
		is.t.recycle()
	}
	result.note(roster.err)
	return result.err()
}

// noteAdditions looks for a ban, and for lost replies.
func (c *Comparison) noteAdditions(was, is streamView) {
	backupIsLater := was.Marks.Count > is.Marks.Count && was.follows(is) || was.t.verdict(banVerdicts, was.id).isAfter(is.t.verdict(banVerdicts, is.id))
	if is.Banned && !was.Banned && !backupIsLater {
		c.items = append(c.items, carried{stream: is.id})
	}
	for _, number := range is.heldReplies() {
		reply := is.t.replyAt(is.stream, number)
		if _, held := was.t.heldReply(was.stream, reply.Position); !reply.Taken && !reply.Withdrawn && held == 0 && was.t.numberOf(was.stream, reply.Position) == 0 {
			c.Lost = append(c.Lost, LostReply{is.id, reply})
		}
	}
}

// noteDeletions goes through all that the backup holds of a stream.
func (c *Comparison) noteDeletions(was, is streamView) {
	follows, unsure := is.follows(was), false
	var deleted []carried
	judge := func(item carried, held, had, taken bool) {
		if !held && !had && !follows {
			unsure = true
		} else if item.taken = taken; !held {
			deleted = append(deleted, item)
		}
	}
	type name struct {
		number uint64
		id     MessageID
	}
	held := map[name]bool{} // one that was sent again has another place, and perhaps another number or ID
	is.eachEntry(func(place Place, entry entryRecord) {
		held[name{number: entry.Number}], held[name{id: entry.id(place)}] = entry.Number != 0, true
	})
	was.eachEntry(func(place Place, entry entryRecord) {
		item := carried{stream: was.id, message: NewRef(uint64(place), entry.id(place))}
		judge(item, held[name{number: entry.Number}] || held[name{id: entry.id(place)}], !follows && is.hasHad(was, entry), false)
	})
	tags := map[message.Hash]bool{}
	for _, number := range is.heldReplies() {
		tags[is.t.replyAt(is.stream, number).Hash] = true
	}
	for _, number := range was.heldReplies() {
		reply, there := was.t.replyAt(was.stream, number).Position, number
		if !follows {
			there = is.t.numberOf(is.stream, reply)
		}
		judge(carried{stream: was.id, reply: reply}, tags[reply.Hash], there != 0, there != 0 && is.t.replyAt(is.stream, there).Taken)
	}
	if through := min(is.Dismissed, was.Replies.Count); follows && through > was.Dismissed && was.Received.Bytes > 0 {
		deleted = append(deleted, carried{stream: was.id, reply: was.t.replyPosition(was.stream, through), dismisses: true})
	}
	if was.t.err != nil || is.t.err != nil {
		deleted, unsure = nil, true
	}
	if c.items = append(c.items, deleted...); unsure {
		c.Unsure++
	}
}

// follows reports whether the stream has had all that it has in another store. One that has lost something to damage has new marks, and does not.
func (v streamView) follows(other streamView) bool {
	if !other.Marks.any() { // it has not changed since its store was upgraded
		return v.exists() && v.t.Secret == other.t.Secret && v.t.Upgrade == other.t.Upgrade && !v.Marks.any()
	}
	return v.t.hasMark(v.stream, other.newestMark())
}

// hasHad reports whether the stream remembers one entry of another store's, and has not given it up as damaged.
func (v streamView) hasHad(other streamView, entry entryRecord) bool {
	if entry.Number == 0 {
		closed, found := load[closedRecord](v.t, closedKey(v.alias, entry.Upload))
		theirs, _ := load[closedRecord](other.t, closedKey(other.alias, entry.Upload))
		closed.Held, theirs.Held = 0, 0
		return found && !closed.Spoilt && closed == theirs
	}
	own := v.t.messages(v.stream)
	return own.knows(entry.Number) && own.position(entry.Number).Hash != message.Hash{} && own.position(entry.Number) == other.t.messages(other.stream).position(entry.Number)
}

func (v streamView) heldReplies() (numbers []uint64) {
	if v.Received.Bytes > 0 {
		for _, k := range v.t.keysUnder(in(tableReply).id(v.alias)) {
			numbers = append(numbers, lastNumber(k))
		}
	}
	return numbers
}

func (v streamView) eachEntry(visit func(Place, entryRecord)) {
	at := func(place Place) {
		if entry, held := load[entryRecord](v.t, logKey(place)); held {
			visit(place, entry)
		}
	}
	if v.Entries > int64(len(v.Newest)) {
		for _, k := range v.t.keysUnder(in(tableIndex).id(v.alias)) {
			at(Place(lastNumber(k)))
		}
	}
	for _, entry := range v.Newest {
		at(entry.Place)
	}
}
