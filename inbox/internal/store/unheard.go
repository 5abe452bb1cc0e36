package store

import (
	"context"
	"slices"

	"lanternpost/internal/message"
)

// A process that was down has not heard which replies have taken lost ones' numbers. So before it lists a stream,
// it compares the store's replies with its marks. It goes by the trails, which outlast the replies themselves.

// comparedAtOnce is how many streams' trails one transaction may read.
const comparedAtOnce = 64

// comparison is the result for one stream.
type comparison struct {
	stream  message.StreamID
	last    uint32      // for markCompared
	unheard []replyMark // of replies whose numbers are marked only for others
}

// markUnheard brings some streams' marks up to date.
func (s *shard) markUnheard(ctx context.Context, ids []message.StreamID) error {
	if !s.db.Shared() {
		return nil
	}
	f, highest := &s.log.numbers, map[message.StreamID]uint64{}
	var marked []message.StreamID
	for i, past := range f.pastOf(ids) {
		if past.highest > 0 {
			marked, highest[ids[i]] = append(marked, ids[i]), past.highest
		}
	}
	for part := range slices.Chunk(marked, comparedAtOnce) {
		op := operation{looks: true}
		for _, id := range part {
			op.expect = append(op.expect, streamKey(s.alias(id)))
		}
		results, err := transact(ctx, s.onlooker, op, func(t *txn) (results []comparison, _ error) {
			f.carryOn(f.read(func(m *openMarks) {
				for _, id := range part {
					if result, news := t.compare(m, t.stream(id), highest[id]); news {
						results = append(results, result)
					}
				}
			}))
			return results, nil
		})
		if err != nil {
			return err
		}
		f.recordCompared(results)
	}
	return nil
}

// compare goes back from a number to the last reply that has been compared. A tag stands for all replies before it too.
func (t *txn) compare(m *openMarks, s *stream, highest uint64) (result comparison, news bool) {
	replies, last := t.replies(s), min(highest, s.Replies.Count)
	if replies.position(last).Hash == (message.Hash{}) { // it is forgotten, or its page is yet to be read
		return result, false
	}
	compared, first := m.values(nameOf(markCompared, s.id, 0)), last+1
	// Of an older reply, one trail may have the tag although the other has forgotten the key.
	passedOver := max(s.Inherited, max(s.Replies.Count, remembered)-remembered)
	for first-1 > passedOver && !slices.Contains(compared, shortTag(replies.position(first-1).Hash)) {
		first--
	}
	if first > last {
		return result, false
	}
	result = comparison{stream: s.id, last: shortTag(replies.position(last).Hash)}
	keys := t.keysFrom(s, first)
	for number := first; number <= last; number++ {
		reply := replyRecord{Tag: replies.position(number).Hash, Key: keys[number]}
		if others := m.values(nameOf(markReply, s.id, number)); len(others) == 0 || slices.Contains(others, markOf(s.id, number, reply).reply) {
			continue
		}
		// Without its key's mark, a reply that was posted again to an empty store would look like another.
		if used := t.keyOf(s, reply.Key); reply.Key == [16]byte{} || used.Number == number && used.Mark != 0 {
			reply.keyMark = used.Mark
			result.unheard = append(result.unheard, markOf(s.id, number, reply))
		}
	}
	return result, true
}

// keysFrom returns the digests of the keys of the replies from a number on, by their numbers.
func (t *txn) keysFrom(s *stream, first uint64) map[uint64][16]byte {
	keys, digests := t.keys(s), map[uint64][16]byte{}
	// There is at most one for each reply, so the count does not depend on pages that are yet to be read.
	for place := keys.Count; keys.knows(place) && keys.Count-place <= s.Replies.Count-first; place-- {
		item := keys.within(keys.page(place), place)
		digests[lastNumber(item)] = [16]byte(item)
	}
	return digests
}

func (f *markFile) recordCompared(results []comparison) {
	if len(results) == 0 {
		return
	}
	var unheard []replyMark
	for _, result := range results {
		unheard = append(unheard, result.unheard...)
	}
	f.record(unheard)
	f.carryOn(f.write(func(m *openMarks) {
		for _, result := range results {
			m.set(nameOf(markCompared, result.stream, 0), result.last)
		}
	}))
}
