package embedded

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"math/bits"
	"slices"

	"lanternpost/internal/base/kv"
)

// heldRowCost is the memory that a held row takes beside its key and value.
const heldRowCost = 96

// heldRows are writes that Pebble has yet to see. A nil heldRows is empty.
type heldRows struct {
	rows   []kv.Pair          // one for each key
	index  []heldSlot         // a hash table, at most half full; a map would copy each key, and the collector would walk it
	tables map[byte]heldTable // by the keys' first byte, for those that have been scanned
	bytes  int                // of all the writes, since one row can keep a whole entry in memory
}

// heldSlot has a key's hash, and how many rows end with that key's. It is empty if that is zero.
type heldSlot struct{ hash, end uint32 }

// heldTable has the places of a table's rows among the first so many, in the order of their keys.
type heldTable struct {
	sorted []int
	among  int
}

// newHeldRows has room for a little more than so many.
func newHeldRows(count int) *heldRows {
	count += count / 8
	return &heldRows{rows: make([]kv.Pair, 0, count), index: make([]heldSlot, 2<<bits.Len(uint(count))), tables: map[byte]heldTable{}}
}

// slotOf returns the slot that has a key, or else would take it.
func (h *heldRows) slotOf(key []byte) (_ *heldSlot, hash uint32) {
	hash = uint32(maphash.Bytes(keySeed, key))
	for at := hash; ; at++ {
		if slot := &h.index[at&uint32(len(h.index)-1)]; slot.end == 0 || slot.hash == hash && bytes.Equal(h.rows[slot.end-1].Key, key) {
			return slot, hash
		}
	}
}

func (h *heldRows) add(writes []kv.Pair) {
	for _, pair := range writes {
		h.bytes += len(pair.Key) + len(pair.Value) + heldRowCost
		if slot, hash := h.slotOf(pair.Key); slot.end > 0 {
			h.rows[slot.end-1] = pair
		} else {
			h.rows = append(h.rows, pair)
			*slot = heldSlot{hash, uint32(len(h.rows))}
		}
		if 2*len(h.rows) > len(h.index) {
			h.grow()
		}
	}
}

func (h *heldRows) grow() {
	old := h.index
	h.index = make([]heldSlot, 2*len(old))
	for _, slot := range old {
		for at := slot.hash; slot.end > 0; at++ {
			if free := &h.index[at&uint32(len(h.index)-1)]; free.end == 0 {
				*free = slot
				break
			}
		}
	}
}

func (h *heldRows) find(key []byte) (_ []byte, held bool) {
	if h == nil {
		return nil, false
	} else if slot, _ := h.slotOf(key); slot.end > 0 {
		return h.rows[slot.end-1].Value, true
	}
	return nil, false
}

// before returns how many of some sorted places have lower keys than one.
func (h *heldRows) before(places []int, key []byte) int {
	count, _ := slices.BinarySearchFunc(places, key, func(place int, key []byte) int { return bytes.Compare(h.rows[place].Key, key) })
	return count
}

func (h *heldRows) inOrder(table byte) []int {
	t := h.tables[table]
	var added []int
	for ; t.among < len(h.rows); t.among++ {
		if h.rows[t.among].Key[0] == table {
			added = append(added, t.among)
		}
	}
	slices.SortFunc(added, func(a, b int) int { return bytes.Compare(h.rows[a].Key, h.rows[b].Key) })
	old := len(t.sorted)
	t.sorted = append(t.sorted, added...)
	for i, place := range slices.Backward(added) { // from the end, where the log's new keys belong
		at := h.before(t.sorted[:old], h.rows[place].Key)
		copy(t.sorted[at+i+1:], t.sorted[at:old])
		t.sorted[at+i], old = place, at
	}
	h.tables[table] = t
	return t.sorted
}

// within returns the rows in [from, to) in order, with their deletions.
func (h *heldRows) within(from, to []byte) (rows []kv.Pair) {
	first := 0
	if len(from) > 0 {
		first = int(from[0])
	}
	for table := first; h != nil && table <= int(to[0]) && bytes.Compare([]byte{byte(table)}, to) < 0; table++ {
		places := h.inOrder(byte(table))
		for _, place := range places[h.before(places, from):h.before(places, to)] {
			rows = append(rows, h.rows[place])
		}
	}
	return rows
}

// all returns the rows in the order of their first bytes, which suits Pebble's memtable. It may run beside any call but add.
func (h *heldRows) all() []kv.Pair {
	placeBits := bits.Len(uint(len(h.rows)))
	order := make([]uint64, len(h.rows)) // which sort far faster than keys
	for place, pair := range h.rows {
		var start [8]byte
		copy(start[:], pair.Key)
		order[place] = binary.BigEndian.Uint64(start[:])>>placeBits<<placeBits | uint64(place)
	}
	slices.Sort(order)
	rows := make([]kv.Pair, len(order))
	for i, both := range order {
		rows[i] = h.rows[both&(1<<placeBits-1)]
	}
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
