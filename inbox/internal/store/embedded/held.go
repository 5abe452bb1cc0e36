package embedded

import (
	"bytes"
	"slices"
	"strings"

	"lanternpost/internal/base/kv"
)

// heldRowCost is the memory that a held row takes beside its key and value.
const heldRowCost = 96

// heldRows are writes that Pebble has yet to see. A nil value is a deletion. A nil heldRows is empty.
type heldRows struct {
	places map[string]int // in values
	values [][]byte
	tables [256]heldKeys // by their first byte
	bytes  int           // of all the writes, since one row can keep a whole entry in memory
}

// heldKeys are put in order only when that is needed, which on a follower is once.
type heldKeys struct{ sorted, added []string }

// newHeldRows has room for so many.
func newHeldRows(count int) *heldRows {
	return &heldRows{places: make(map[string]int, count), values: make([][]byte, 0, count)}
}

func (h *heldRows) add(writes []kv.Pair) {
	for _, pair := range writes {
		h.bytes += len(pair.Key) + len(pair.Value) + heldRowCost
		if place, held := h.places[string(pair.Key)]; held {
			h.values[place] = pair.Value
			continue
		}
		key, table := string(pair.Key), &h.tables[pair.Key[0]]
		h.places[key], h.values, table.added = len(h.values), append(h.values, pair.Value), append(table.added, key)
	}
}

func (h *heldRows) find(key []byte) (_ []byte, held bool) {
	if h == nil {
		return nil, false
	} else if place, held := h.places[string(key)]; held {
		return h.values[place], true
	}
	return nil, false
}

func (k *heldKeys) inOrder() []string {
	slices.Sort(k.added)
	old := len(k.sorted)
	k.sorted = append(k.sorted, k.added...)
	for left := len(k.added); left > 0; left-- { // from the end, where the log's new keys belong
		at, _ := slices.BinarySearch(k.sorted[:old], k.added[left-1])
		copy(k.sorted[at+left:], k.sorted[at:old])
		k.sorted[at+left-1], old = k.added[left-1], at
	}
	k.added = k.added[:0]
	return k.sorted
}

// within returns the rows in [from, to) in order, with their deletions. A nil to is past all keys.
func (h *heldRows) within(from, to []byte) (rows []kv.Pair) {
	for table := 0; h != nil && table < len(h.tables) && (to == nil || table <= int(to[0])); table++ {
		if len(from) > 0 && table < int(from[0]) {
			continue
		}
		keys := h.tables[table].inOrder()
		first, _ := slices.BinarySearch(keys, string(from))
		for _, key := range keys[first:] {
			if to != nil && strings.Compare(key, string(to)) >= 0 {
				break
			}
			rows = append(rows, kv.Pair{Key: []byte(key), Value: h.values[h.places[key]]})
		}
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
