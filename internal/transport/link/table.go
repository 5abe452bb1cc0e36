package link

import "hash/maphash"

// linkTable finds a link by any of its ids. A lookup in a built-in map that is not in the
// cache waits for memory four times in a row, and one here waits once. The zero value is empty.
type linkTable struct {
	slots []linkSlot // a power of two of them, probed in order
	used  int
}

type linkSlot struct {
	id   uint32
	link *Link // nil if the slot is free
}

// tableSeed keeps peers, who choose ids, from choosing slots.
var tableSeed = maphash.MakeSeed()

func (t *linkTable) home(id uint32) int {
	return int(maphash.Comparable(tableSeed, id) & uint64(len(t.slots)-1))
}

// place returns the slot that has id, or the free one where it belongs.
func (t *linkTable) place(id uint32) int {
	i := t.home(id)
	for t.slots[i].link != nil && t.slots[i].id != id {
		i = (i + 1) & (len(t.slots) - 1)
	}
	return i
}

// get returns nil for an unknown id.
func (t *linkTable) get(id uint32) *Link {
	if t.used == 0 {
		return nil
	}
	return t.slots[t.place(id)].link
}

func (t *linkTable) set(id uint32, l *Link) {
	if old := t.slots; 4*t.used >= 3*len(old) {
		t.slots = make([]linkSlot, max(2*len(old), 8))
		for _, slot := range old {
			if slot.link != nil {
				t.slots[t.place(slot.id)] = slot
			}
		}
	}
	slot := &t.slots[t.place(id)]
	if slot.link == nil {
		t.used++
	}
	*slot = linkSlot{id, l}
}

// remove forgets id, if it is l's.
func (t *linkTable) remove(id uint32, l *Link) {
	if t.get(id) != l {
		return
	}
	hole, mask := t.place(id), len(t.slots)-1
	for i := (hole + 1) & mask; t.slots[i].link != nil; i = (i + 1) & mask {
		if (i-t.home(t.slots[i].id))&mask >= (i-hole)&mask { // its search passes the hole
			t.slots[hole], hole = t.slots[i], i
		}
	}
	t.slots[hole] = linkSlot{}
	t.used--
}
