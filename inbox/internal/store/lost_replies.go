package store

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/message"
)

// LostReply is a reply that a restore has taken before its source had it.
type LostReply struct {
	Stream message.StreamID
	Reply
}

// LostReplies returns those that a replaced shard holds untaken, and that the restored one has never had, or had left out. It goes on past damage, and then returns that too.
func (c *Carry) LostReplies(ctx context.Context, restored, replaced kv.Reader) (lost []LostReply, _ error) {
	inBackup, err := readStopped(ctx, restored)
	inOld, unread := readStopped(ctx, replaced)
	if err := cmp.Or(err, unread); err != nil {
		return nil, err
	}
	var result outcome
	list := inOld()
	for _, k := range list.keysUnder(in(tableReply)) {
		backup, old, id := inBackup(), inOld(), list.names.streamOf(k)
		reply := old.replyAt(old.stream(id), lastNumber(k))
		if !reply.Taken && old.err == nil && (slices.Contains(c.leftOut, reply.content.Body) || !backup.hasHadReply(backup.stream(id), reply.Position)) {
			lost = append(lost, LostReply{id, reply})
		}
		if !result.note(cmp.Or(context.Cause(ctx), backup.err, old.err)) {
			break
		}
	}
	result.note(list.err)
	return lost, result.err()
}

func (t *txn) hasHadReply(s *stream, reply message.Position) bool {
	_, held := t.heldReply(s, reply)
	return held != 0 || t.numberOf(s, reply) != 0
}

// IsNoEarlier compares two shards that do not run. One that is held may have what its operator has done since, which no count shows.
func IsNoEarlier(ctx context.Context, later, earlier kv.Reader) (bool, error) {
	var totals [2]laneRecord
	for i, rows := range []kv.Reader{later, earlier} {
		if begun, err := HasBegun(ctx, rows); !begun {
			return false, err
		}
		begin, err := readStopped(ctx, rows)
		if err != nil {
			return false, err
		}
		t := begin()
		t.header, _ = load[header](t, in(tableHeader))
		if totals[i], _ = load[laneRecord](t, totalsKey()); t.err != nil {
			return false, t.err
		} else if i == 0 && t.isHeld() {
			return true, nil
		}
	}
	return cmp.Or(cmp.Compare(totals[0].Syncs, totals[1].Syncs), cmp.Compare(totals[0].Head, totals[1].Head)) >= 0, nil
}

// readStopped returns what begins a transaction that only reads, on a shard that does not run.
func readStopped(ctx context.Context, from kv.Reader) (begin func() *txn, _ error) {
	read := &snapshot{ctx: ctx, from: from}
	value, err := read.get(in(tableHeader))
	if err != nil {
		return nil, err
	} else if len(value) > 0 && (value[0] < oldestInPlace || value[0] > formatVersion) {
		return nil, errors.New("it has the format of another release")
	}
	found, err := decode[header](value)
	named := newNames(found.Secret)
	return func() *txn { return newTxn(read, named) }, err
}
