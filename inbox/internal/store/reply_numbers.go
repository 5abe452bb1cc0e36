package store

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"sync"

	"lanternpost/internal/message"
)

// A restored store gives the numbers of lost replies to new ones, so a number alone could then name either. The
// marks recall which replies have had each number. So they show what is lost, and a number that several have had needs a key.

// ErrNumberReused is the answer to such a number.
var ErrNumberReused = errors.New("a restore has lost another reply that had this number, so give the reply's key, or the key " + PresentReply)

// PresentReply stands in for a key, and names whichever reply has the number now.
const PresentReply = "(present)"

// replyMark is a mark of one number of a stream.
type replyMark struct {
	fetched   bool // it says that the source has the reply's file
	kept      bool // it is a keptMark
	withdrawn bool // it says that the reply was deleted before it was taken
	stream    message.StreamID
	number    uint64
	reply     uint32
	key       uint32 // or 0; in a withdrawn mark, its termDate
}

func (r replyMark) name() markName {
	switch {
	case r.fetched:
		return nameOf(markFetched, r.stream, r.number)
	case r.withdrawn:
		return nameOf(markWithdrawn, r.stream, r.number)
	}
	return nameOf(markReply, r.stream, r.number)
}

// markOf takes a reply that is posted again under its key for the same reply.
func markOf(id message.StreamID, number uint64, reply replyRecord) replyMark {
	own := cmp.Or(reply.Key, [16]byte(reply.Tag))
	return replyMark{stream: id, number: number, reply: binary.BigEndian.Uint32(own[12:]), key: reply.keyMark}
}

// keyMarkOf still knows a key once the store has started again from empty, and so digests it under another secret.
func keyMarkOf(id message.StreamID, key string) uint32 {
	digest := digestUnder(key, 'm', id[:], nil)
	return binary.BigEndian.Uint32(digest[:])
}

// tellNumber notes that a caller is about to hear a reply's number.
func (t *txn) tellNumber(s *stream, number uint64, reply replyRecord) {
	t.told = append(t.told, markOf(s.id, number, reply))
}

// record comes after a commit, and before anything that it has done is confirmed. It returns once the marks are durable.
func (f *markFile) record(told []replyMark) {
	if len(told) > 0 {
		f.add(told)
		f.sync()
	}
}

func (f *markFile) add(told []replyMark) {
	f.carryOn(f.write(func(m *openMarks) {
		addAll := sync.OnceValue(func() error {
			for _, r := range told {
				switch {
				case r.fetched:
					m.addFetched(r)
				case r.withdrawn:
					m.addWithdrawn(r)
				case r.kept:
					m.raise(markKept, r.stream, r.number)
				default:
					m.addReply(r)
				}
			}
			return nil
		})
		if slices.ContainsFunc(told, m.reuses) { // the folder's other processes hear of it too, and only one may count it
			f.ledger.locked(addAll)
		}
		_ = addAll() // also if one of them hangs with the lock
	}))
}

// reuses reports whether a mark is the first sign that its reply has taken another's number.
func (m *openMarks) reuses(r replyMark) bool {
	if r.fetched || r.kept || r.withdrawn {
		return false
	}
	others := m.values(r.name())
	return len(others) > 0 && !slices.Contains(others, r.reply) && !m.knowsKey(r)
}

func (m *openMarks) knowsKey(r replyMark) bool {
	return r.key != 0 && slices.Contains(m.values(nameOf(markKey, r.stream, r.number)), r.key)
}

func (m *openMarks) addReply(r replyMark) {
	name, reuses := r.name(), m.reuses(r)
	if others := m.values(name); !slices.Contains(others, r.reply) {
		same := len(others) == 1 && !reuses // as the only one that has had the number
		m.put(name, r.reply, func(old mark) bool { return old.Digest == name.digest && (same || old.Value == r.reply) })
		if r.key != 0 {
			m.add(nameOf(markKey, r.stream, r.number), r.key)
		}
	}
	if !m.raise(markHighest, r.stream, r.number) && reuses {
		m.setNumber(markReused, r.stream, m.number(markReused, r.stream)+1)
		m.setNumber(markFirstReused, r.stream, min(r.number, cmp.Or(m.number(markFirstReused, r.stream), r.number)))
	}
}

// check returns ErrNumberReused if another reply is known to have had a mark's number.
func (f *markFile) check(r replyMark) error {
	var replies []uint32
	err := f.read(func(m *openMarks) { replies = m.values(r.name()) })
	if slices.ContainsFunc(replies, func(other uint32) bool { return other != r.reply }) {
		return ErrNumberReused
	}
	return err
}

// pastReplies is what the marks recall of a stream's numbers.
type pastReplies struct{ highest, reused, firstReused uint64 }

// pastOf must come before the store is read, so that no reply which is added meanwhile looks lost.
func (f *markFile) pastOf(streams []message.StreamID) []pastReplies {
	pasts := make([]pastReplies, len(streams))
	f.carryOn(f.read(func(m *openMarks) {
		for i, id := range streams {
			// The second mark rules out another stream's with the same short name.
			if highest := m.number(markHighest, id); highest > 0 && len(m.values(nameOf(markReply, id, highest))) > 0 {
				pasts[i].highest = highest
			}
			if first := m.number(markFirstReused, id); first > 0 {
				pasts[i].reused, pasts[i].firstReused = m.number(markReused, id), first
			}
		}
	}))
	return pasts
}

// lost returns how many replies are gone from a stream that now has had count, and the lowest of their numbers.
func (p pastReplies) lost(count uint64) (lost, first uint64) {
	if p.highest <= count {
		return p.reused, p.firstReused
	}
	return p.reused + p.highest - count, min(count+1, cmp.Or(p.firstReused, count+1))
}
