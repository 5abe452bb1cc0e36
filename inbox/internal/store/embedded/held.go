package embedded

import (
	"bytes"
	"slices"

	"lanternpost/internal/base/kv"
)

// heldRowCost is the memory that a held row takes beside its key and value.
const heldRowCost = 96

// heldRows are writes that Pebble has yet to see. A nil heldRows is empty.
type heldRows struct {
	rows   []kv.Pair      // one for each key
	places map[string]int // in rows
	tables [256]heldTable // by the keys' first byte
	bytes  int            // of all the writes, since one row can keep a whole entry in memory
}

// heldTable has places, which are put in the order of their keys only when that is needed. On a follower that is once.
type heldTable struct{ sorted, added []int }

// newHeldRows has room for so many.
func newHeldRows(count int) *heldRows {
	return &heldRows{rows: make([]kv.Pair, 0, count), places: make(map[string]int, count)}
}

func (h *heldRows) add(writes []kv.Pair) {
	for _, pair := range writes {
		h.bytes += len(pair.Key) + len(pair.Value) + heldRowCost
		if place, held := h.places[string(pair.Key)]; held {
			h.rows[place].Value = pair.Value
			continue
		}
		table := &h.tables[pair.Key[0]]
		h.places[string(pair.Key)], table.added, h.rows = len(h.rows), append(table.added, len(h.rows)), append(h.rows, pair)
	}
}

func (h *heldRows) find(key []byte) (_ []byte, held bool) {
	if h == nil {
		return nil, false
	} else if place, held := h.places[string(key)]; held {
		return h.rows[place].Value, true
	}
	return nil, false
}

// before returns how many of some sorted places have lower keys than one.
func (h *heldRows) before(places []int, key []byte) int {
	count, _ := slices.BinarySearchFunc(places, key, func(place int, key []byte) int { return bytes.Compare(h.rows[place].Key, key) })
	return count
}

func (h *heldRows) inOrder(t *heldTable) []int {
	slices.SortFunc(t.added, func(a, b int) int { return bytes.Compare(h.rows[a].Key, h.rows[b].Key) })
	old := len(t.sorted)
	t.sorted = append(t.sorted, t.added...)
	for i, place := range slices.Backward(t.added) { // from the end, where the log's new keys belong
		at := h.before(t.sorted[:old], h.rows[place].Key)
		copy(t.sorted[at+i+1:], t.sorted[at:old])
		t.sorted[at+i], old = place, at
	}
	t.added = t.added[:0]
	return t.sorted
}

// within returns the rows in [from, to) in order, with their deletions.
func (h *heldRows) within(from, to []byte) (rows []kv.Pair) {
	first := 0
	if len(from) > 0 {
		first = int(from[0])
	}
	for table := first; h != nil && table <= int(to[0]); table++ {
		places := h.inOrder(&h.tables[table])
		for _, place := range places[h.before(places, from):h.before(places, to)] {
			rows = append(rows, h.rows[place])
		}
	}
	return rows
}

// all returns the rows in order, which suits Pebble's memtable. It may run beside any call but add.
func (h *heldRows) all() []kv.Pair {
	rows := slices.Clone(h.rows)
	slices.SortFunc(rows, func(a, b kv.Pair) int { return bytes.Compare(a.Key, b.Key) })
	return rows
}

// overlaid merges rows that are in order. Of two with one key, it keeps the newer.
func overlaid(older, newer []kv.Pair) []kv.Pair {
	rows := make([]kv.Pair, 0, len(older)+len(newer))
	for len(older) > 0 && len(newer) > 0 {
		order := bytes.Compare(older[0].Key, newer[0].Key)
		if order < 0 {
			rows = append(rows, older[0])
		} else {
			rows, newer = append(rows, newer[0]), newer[1:]
		}
		if order <= 0 {
			older = older[1:]
		}
	}
	return append(append(rows, older...), newer...)
}
