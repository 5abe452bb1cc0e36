package store

import (
	"slices"

	"lanternpost/internal/message"
)

const (
	// remembered is how many of a stream's last messages, replies and files are sure to be
	// recognised if they come again. A source never has more than this without a receipt.
	remembered = message.WindowCount
	// rememberedKeys is the same for replies' keys. It is over MaxPage, since a service may answer a whole page again.
	rememberedKeys = 4096
	// trailPage is how many items of a trail share a row.
	trailPage = 8
	// extraShift is where a trail's Extra is stored in its Count. So one that an earlier release stored has none.
	extraShift = 48
)

// trailKind says what a trail's items are.
type trailKind struct {
	letter    byte   // in the keys of its pages
	size      int    // of an item
	mostExtra uint64 // items that it keeps beyond remembered
}

var (
	messageTrail = trailKind{'m', 16, 0}
	replyTrail   = trailKind{'r', 32, 0}
	keyTrail     = trailKind{'k', 24, rememberedKeys - remembered}
	fileTrail    = trailKind{'f', 16, 0}
	chunkTrail   = trailKind{'c', 16, 0}
)

// trail is the end of a list that only grows, whose items are numbered from 1. The last
// few are in the record that holds the trail, so most additions write no row of their own.
// Those before are in pages, and the oldest page goes as a new one is filled.
type trail struct {
	Count uint64
	Extra uint64 // items that it has beyond remembered
	Tail  []byte // the items of the last page, which may be full
}

func (r *trail) fields(c *codec, kind trailKind) {
	if both := r.Count | r.Extra<<extraShift; kind.mostExtra == 0 {
		numbers(c, &r.Count)
	} else if numbers(c, &both); c.reading {
		r.Count, r.Extra = both&(1<<extraShift-1), both>>extraShift
	}
	c.slice(&r.Tail, int(r.Count-r.paged())*kind.size)
}

// hasSecondHalves reports whether a trail of replies has any digest in its tail, as only those from before format 4 do.
func (r *trail) hasSecondHalves() bool {
	for item := range slices.Chunk(r.Tail, replyTrail.size) {
		if [16]byte(item[16:]) != [16]byte{} {
			return true
		}
	}
	return false
}

// firstHalves is fields, for a trail of replies that has none.
func (r *trail) firstHalves(c *codec) {
	if numbers(c, &r.Count); c.reading {
		r.Tail = make([]byte, int(r.Count-r.paged())*replyTrail.size)
	}
	for item := range slices.Chunk(r.Tail, replyTrail.size) {
		c.array(item[:16])
	}
}

// paged returns how many items come before the tail.
func (r *trail) paged() uint64 { return (max(r.Count, 1) - 1) / trailPage * trailPage }

// forgotten returns how many of the first items are gone.
func (r *trail) forgotten() uint64 { return max(r.paged(), remembered) - remembered - r.Extra }

// openTrail is a trail within a transaction.
type openTrail struct {
	*trail
	trailKind
	t     *txn
	owner [16]byte
	// forget, if set, is told of each item that goes.
	forget func(number uint64, item []byte)
}

func (o openTrail) pageKey(number uint64) key {
	return in(tableTrail).id(o.owner).byte(o.letter).number((number - 1) / trailPage)
}

// page returns the items that are stored with number. A page that was never written is all zeros.
func (o openTrail) page(number uint64) []byte {
	if number > o.paged() {
		return o.Tail
	}
	page := o.t.get(o.pageKey(number))
	if len(page) != trailPage*o.size {
		if page != nil {
			o.t.note(errDamaged)
		}
		return make([]byte, trailPage*o.size)
	}
	return page
}

func (o openTrail) within(page []byte, number uint64) []byte {
	return page[int((number-1)%trailPage)*o.size:][:o.size]
}

func (o openTrail) knows(number uint64) bool { return number > o.forgotten() && number <= o.Count }

// position returns a number with the start of its item, which is zero unless it is known.
func (o openTrail) position(number uint64) message.Position {
	position := message.Position{Number: number}
	if o.knows(number) {
		copy(position.Hash[:], o.within(o.page(number), number))
	}
	return position
}

func (o openTrail) last() message.Position { return o.position(o.Count) }

// set changes part of an item, if it is known.
func (o openTrail) set(number uint64, offset int, part [16]byte) {
	if !o.knows(number) {
		return
	}
	page := slices.Clone(o.page(number))
	copy(o.within(page, number)[offset:], part[:])
	if number > o.paged() {
		o.Tail = page
	} else {
		o.t.put(o.pageKey(number), page)
	}
}

func (o openTrail) add(item []byte) {
	if len(o.Tail) == trailPage*o.size {
		o.t.put(o.pageKey(o.Count), o.Tail)
		if o.Count > remembered && o.Extra < o.mostExtra {
			o.Extra += trailPage
		} else if o.Count > remembered {
			o.dropPage(o.forgotten() + 1)
		}
		o.Tail = nil
	}
	o.Count, o.Tail = o.Count+1, append(o.Tail, item...)
	o.t.remember(o.itemCost())
}

func (k trailKind) itemCost() int64 { return int64(k.size) + rowCost/trailPage }

// dropPage deletes the page that starts at first.
func (o openTrail) dropPage(first uint64) {
	count := min(trailPage, o.Count+1-first)
	if o.forget != nil {
		page := o.page(first)
		for number := first; number < first+count; number++ {
			o.forget(number, o.within(page, number))
		}
	}
	if first <= o.paged() {
		o.t.delete(o.pageKey(first))
	}
	o.t.remember(-int64(count) * o.itemCost())
}

// restart forgets every item, and goes on from count items of zeros.
func (o openTrail) restart(count uint64) {
	for first := o.forgotten() + 1; first <= o.Count; first += trailPage {
		o.dropPage(first)
	}
	o.Count, o.Extra = count, 0
	o.Tail = make([]byte, int(count-o.paged())*o.size)
	o.t.remember(int64(count-o.forgotten()) * o.itemCost())
}
