package store

import (
	"context"
	"fmt"
	"slices"
	"time"

	"lanternpost/inbox/internal/store/route"
	"lanternpost/internal/base/kv"
	"lanternpost/internal/message"
)

// carryStep is how many items of a Carry share a commit.
const carryStep = 256

var errHeldBack = fmt.Errorf("%w: what was deleted since its backup has yet to be deleted again", kv.ErrUnavailable)

// Carry is what a shard's service has done since a backup, and what a restore must therefore do again. Each item
// names exactly what it may touch, so it is safe to repeat. Replicas are restored to equal bytes, so it is done by calls afterwards.
type Carry struct{ items []carried }

// carried is a deletion of a message or of a reply, a body that the backup lacks, a run of a consumer's acknowledgements, or else a ban.
type carried struct {
	stream  message.StreamID
	message Ref
	reply   message.Position
	taken   bool // the reply had arrived before it was deleted
	leftOut BodyID
	// dismisses stands for all replies up to that one, which are deleted only once they are taken.
	dismisses bool

	consumer consumer
	acked    [2]Place
}

func (c *Carry) fields(to *codec) {
	many(to, &c.items, func(item *carried, c *codec) {
		c.array(item.stream[:])
		item.message.fields(c)
		c.positions(&item.reply)
		c.flags(&item.taken, &item.dismisses)
		c.array(item.leftOut[:])
		characters(&item.consumer, c)
		numbers(c, &item.acked[0], &item.acked[1])
	})
}

// ParseCarry reads what Encode has written.
func ParseCarry(encoded []byte) (Carry, error) { return decode[Carry](encoded) }

// Encode returns no text and no name of a file.
func (c *Carry) Encode() []byte { return encode(c) }

// Add takes in another's items, but for acknowledgements, whose places hold only in the backup that they were found for.
func (c *Carry) Add(other Carry) {
	c.items = slices.DeleteFunc(append(c.items, other.items...), func(item carried) bool { return item.consumer != "" })
}

// AddLeftOut takes in the bodies of which a backup's page lacks a piece, so that their sources are told.
func (c *Carry) AddLeftOut(page BackupPage) {
	for _, row := range page.Writes {
		if len(row.Key) == kv.PieceKeyBytes && row.Key[0] == tablePiece && isLeftOut(row.Value) {
			if item := (carried{leftOut: BodyID(row.Key[1:])}); !slices.Contains(c.items, item) {
				c.items = append(c.items, item)
			}
		}
	}
}

// Count returns how many it has of each kind.
func (c *Carry) Count() (messages, replies, bans int) {
	seen := map[carried]bool{}
	for _, item := range c.items {
		switch {
		case seen[item] || item.dismisses || item.leftOut != BodyID{}:
		case item.message.Number != 0:
			messages++
		case item.reply.Number != 0:
			replies++
		default:
			bans++
		}
		seen[item] = true
	}
	return messages, replies, bans
}

// HoldBack makes the other calls that this process makes or serves for a shard wait until release is called. It must come before them all.
func (store *Store) HoldBack(shard int) (release func()) {
	held := make(chan struct{})
	store.heldBack[shard].Store(&held)
	return func() {
		store.heldBack[shard].Store(nil)
		close(held)
	}
}

func (all *common) awaitRelease(ctx context.Context, shard int, c call) error {
	held := all.heldBack[shard].Load()
	if _, carries := c.(*carryCall); held == nil || carries {
		return nil
	}
	select {
	case <-*held:
		return nil
	case <-time.After(route.Patience):
		return errHeldBack
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// CarryOver does it all in a shard. It passes over what is no longer there.
func (store *Store) CarryOver(ctx context.Context, shard int, c Carry) error {
	for items := range slices.Chunk(c.items, carryStep) {
		if err := store.do(ctx, shard, &carryCall{Carry: Carry{items}}); err != nil {
			return err
		}
	}
	return nil
}

type carryCall struct {
	plainCall
	Carry
}

func (k *carryCall) request(c *codec) { k.fields(c) }
func (*carryCall) shape() route.Shape { return route.Shape{Class: route.Pages} }

func (k *carryCall) on(ctx context.Context, s *shard) error {
	var tasks []task
	for _, item := range k.items {
		if item.consumer != "" {
			tasks = append(tasks, task{lane: item.consumer.lane(s), apply: func(t *txn) { t.acknowledgeAgain(item) }})
		} else if item.leftOut == (BodyID{}) {
			tasks = append(tasks, task{lane: s.laneOf(item.stream), apply: func(t *txn) { t.redo(t.stream(item.stream), item) }})
		} else if err := s.loseBody(ctx, item.leftOut); err != nil {
			return err
		}
	}
	return s.performAll(ctx, tasks)
}

func (t *txn) redo(s *stream, item carried) {
	switch place := item.message.Place(); {
	case place != 0:
		if entry, held := load[entryRecord](t, logKey(place)); held && entry.Stream == s.id && entry.isNamedBy(item.message) {
			t.remove(place, entry)
		}
	case item.dismisses:
		if item.reply.Number <= s.Replies.Count && t.replyPosition(s, item.reply.Number) == item.reply {
			t.dismiss(s, item.reply.Number)
		}
	case item.reply.Number != 0:
		t.deleteReplyAgain(s, item.reply, item.taken)
	case !s.Banned && (s.exists() || !t.ended(s.id)):
		t.setBanned(s, true)
	}
}

func (t *txn) deleteReplyAgain(s *stream, reply message.Position, taken bool) {
	if record, held := t.reply(s, reply.Number); held && record.Tag == reply.Hash {
		if t.deleteReply(s, reply.Number, record); taken {
			t.noteArrival(s, reply.Number, (*arrivals).fetched)
		}
	}
}
