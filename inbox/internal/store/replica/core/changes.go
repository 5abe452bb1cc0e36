package core

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"

	"lanternpost/inbox/internal/store/replica/raftlog"
	"lanternpost/internal/base/kv"
)

const (
	longestPrefix = 64
	// finePrefix is the length below which prefixes lose one byte at a time, and not half. No more of a key
	// is ever saved, since the numbers of a deleted body's pieces would show its size.
	finePrefix = 8
)

// changes covers every key that was written or deleted after an entry. It keeps the keys' first bytes, and fewer of
// those whenever there are too many, so it covers more and more of the state and never grows past its limit.
type changes struct {
	since    tip
	most     int
	length   int // a member of this length is a prefix, and a shorter one a whole key
	prefixes map[string]struct{}
}

func (r *Replica) newChanges(since tip) *changes {
	return &changes{since, r.limits.Changes, longestPrefix, map[string]struct{}{}}
}

// everything covers all keys.
func everything() *changes { return &changes{most: 1, prefixes: map[string]struct{}{"": {}}} }

func (c *changes) add(key []byte) {
	c.prefixes[string(key[:min(len(key), c.length)])] = struct{}{}
	for len(c.prefixes) > c.most {
		c.shorten(max(c.length/2, min(c.length-1, finePrefix)))
	}
}

func (c *changes) addWrites(writes []kv.Pair) {
	for _, pair := range writes {
		c.add(pair.Key)
	}
}

func (c *changes) merge(other *changes) {
	c.shorten(other.length)
	for prefix := range other.prefixes {
		c.add([]byte(prefix))
	}
}

func (c *changes) shorten(length int) {
	if length >= c.length {
		return
	}
	shorter := map[string]struct{}{}
	for prefix := range c.prefixes {
		shorter[prefix[:min(len(prefix), length)]] = struct{}{}
	}
	c.length, c.prefixes = length, shorter
}

// span is the keys from one up to another, or with no end that one alone.
type span struct{ from, to []byte }

// spans returns what is covered, in order.
func (c *changes) spans() []span {
	if c.length == 0 {
		return []span{{[]byte{1}, []byte{255}}}
	}
	spans := make([]span, 0, len(c.prefixes))
	for _, prefix := range slices.Sorted(maps.Keys(c.prefixes)) {
		next := span{from: []byte(prefix)}
		if len(prefix) == c.length {
			next.to = kv.End(next.from)
		}
		spans = append(spans, next)
	}
	return spans
}

func covers(spans []span, key []byte) bool {
	at, found := slices.BinarySearchFunc(spans, key, func(s span, key []byte) int { return bytes.Compare(s.from, key) })
	return found || at > 0 && bytes.Compare(key, spans[at-1].to) < 0
}

// noteEntries adds the log's entries up to an index, all of which have been applied.
func (r *Replica) noteEntries(c *changes, through uint64) {
	for index := max(c.since.Index, r.log.Cut.Index); index < through && c.length > 0; index++ {
		writes, _ := new(Mark).pass(r.log.entries[index-r.log.Cut.Index]) // as it did then
		c.addWrites(writes)
	}
}

// noteMissed comes before the log is cut. It costs nothing unless a peer lacks some of what goes.
func (r *Replica) noteMissed(through uint64) {
	for _, p := range r.peers {
		if p.missed != nil || r.has(p) < through {
			r.noteEntries(r.missedBy(p, through), through)
		}
		if out := p.outgoing; out != nil && out.later != nil {
			r.noteEntries(out.later, through)
		}
	}
}

// missedBy returns what a peer has missed. If that is nothing yet, it begins no later than at an index.
func (r *Replica) missedBy(p *peer, latest uint64) *changes {
	if p.missed == nil {
		p.missed = r.newChanges(r.log.tipAt(max(r.log.Cut.Index, min(r.has(p), latest))))
	}
	return p.missed
}

// savedChanges is the value of a write whose key is a peer's ID, and is followed by the digest of Since. That peer's prefixes come next, as deletions.
type savedChanges struct {
	Since  raftlog.Position
	Length uint8
}

// firstNote is the key of each record's first write. Its value is the digest of the last entry that was cut, the leaps before
// that entry if the record begins a log, and a recollection.
const firstNote = 4

// note returns that write.
func (r *Replica) note(leaps []leap) []byte {
	value := appendLeaps(binary.BigEndian.AppendUint64(nil, r.log.cutDigest), leaps)
	value, _ = binary.Append(value, binary.BigEndian, recollection{r.decided, r.witnessed, [2]tip{r.peers[0].leftAt, r.peers[1].leftAt}}) // its size is fixed
	return appendWrites(nil, []kv.Pair{{Key: []byte{firstNote}, Value: value}})
}

// parseNotes returns the zero value for each part of that write that an earlier release has not saved.
func parseNotes(notes []byte) (digest uint64, leaps []leap, found recollection, others []kv.Pair) {
	pairs, _ := parseWrites(notes)
	if len(pairs) == 0 || pairs[0].Key[0] != firstNote {
		return 0, nil, found, pairs
	}
	size, _ := binary.Decode(pairs[0].Value, binary.BigEndian, &digest)
	leaps, rest, _ := parseLeaps(pairs[0].Value[size:])
	_, _ = binary.Decode(rest, binary.BigEndian, &found)
	return digest, leaps, found, pairs[1:]
}

// notes returns that write and what the peers have missed, to be saved with a cut.
func (r *Replica) notes() []byte {
	notes := r.note(r.log.cutLeaps)
	for _, p := range r.peers {
		if p.missed == nil || p.missed.length == 0 {
			continue
		}
		head, _ := binary.Append(nil, binary.BigEndian, savedChanges{p.missed.since.Position, uint8(min(p.missed.length, finePrefix))}) // its size is fixed
		head = binary.BigEndian.AppendUint64(head, p.missed.since.Digest)
		notes = appendWrites(notes, []kv.Pair{{Key: []byte{byte(p.id)}, Value: head}})
		for prefix := range p.missed.prefixes {
			notes = appendWrites(notes, []kv.Pair{{Key: []byte(prefix[:min(len(prefix), finePrefix)])}})
		}
	}
	return notes
}

// readNotes ignores what it cannot read, which only makes a snapshot whole.
func (r *Replica) readNotes(notes []byte) {
	var pairs []kv.Pair
	r.log.cutDigest, r.log.cutLeaps, _, pairs = parseNotes(notes)
	missed := everything()
	for _, pair := range pairs {
		var head savedChanges
		size, err := binary.Decode(pair.Value, binary.BigEndian, &head)
		if err != nil {
			missed.add(pair.Key)
			continue
		}
		missed = r.newChanges(tip{Position: head.Since})
		_, _ = binary.Decode(pair.Value[size:], binary.BigEndian, &missed.since.Digest) // earlier releases saved none
		missed.shorten(int(head.Length))
		p := r.peer(ID(pair.Key[0]))
		p.missed, p.report.Commit = missed, head.Since.Index
	}
}
