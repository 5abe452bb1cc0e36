package message

import (
	"encoding/binary"
	"slices"
)

const (
	// Items leave a recent list a group at a time, so that a state holds few sets of marks.
	groupSize = 32
	groups    = MaxRecent / groupSize
	itemSize  = 1 + 8 + len(Print{})
	// maxGroupMarks is enough for a stream's own connection and its uploads.
	maxGroupMarks = 1 + MaxTransfers
)

// recentList is a state's last items. It is made of strings, so that a state can be copied and compared.
// A reply must not outlast its download in it, or a loss would have the file passed over and never confirmed.
type recentList struct {
	base   checkpoint    // vouches for all that has left the list
	groups [groups]group // oldest first
	// beforeLoss counts the oldest groups that may have replies from before a loss. Only those can come again.
	beforeLoss uint8
}

// checkpoint is what holds of every copy of a store that knows some marks.
type checkpoint struct {
	marks   MarkSet
	replies uint64 // the state has passed its replies up to this one
	tally   Tally  // it has saved at least so much
}

type group struct {
	packed     string
	checkpoint // the state's, just after the last item was added
}

func (g *group) add(item Item) {
	packed := binary.BigEndian.AppendUint64(append(make([]byte, 0, itemSize), byte(item.Kind)), item.Number)
	g.packed += string(append(packed, item.Print[:]...))
}

func (g *group) items() []Item {
	items := make([]Item, 0, groupSize)
	for packed := range slices.Chunk([]byte(g.packed), itemSize) {
		items = append(items, Item{ItemKind(packed[0]), binary.BigEndian.Uint64(packed[1:]), Print(packed[9:])})
	}
	return items
}

// is reports whether two items name one thing, which a loss may have given another number.
func (i Item) is(other Item) bool { return i.Kind == other.Kind && i.Print == other.Print }

func (l *recentList) items() (items []Item) {
	for _, group := range l.groups {
		items = append(items, group.items()...)
	}
	return items
}

func (l *recentList) has(item Item) bool { return slices.ContainsFunc(l.items(), item.is) }

// add appends an item. now is the state's checkpoint, which vouches for it.
func (l *recentList) add(item Item, now checkpoint) {
	last := &l.groups[groups-1]
	if len(last.packed) == groupSize*itemSize {
		if oldest := l.groups[0]; oldest.packed != "" {
			l.base = oldest.checkpoint
		}
		copy(l.groups[:], l.groups[1:])
		*last, l.beforeLoss = group{}, max(l.beforeLoss, 1)-1
	}
	last.add(item)
	last.checkpoint = now
}

// renew is add, for an item that may be in the list already. A reply's download stays after it.
func (l *recentList) renew(item Item, now checkpoint) {
	l.remove(item)
	if l.add(item, now); item.Kind != ItemReply {
		return
	}
	items := l.items()
	if i := slices.IndexFunc(items, Item{Kind: ItemDownload, Print: item.Print}.is); i >= 0 {
		l.renew(items[i], now)
	}
}

func (l *recentList) remove(items ...Item) {
	l.revise(func(item Item) (Item, bool) { return item, !slices.ContainsFunc(items, item.is) })
}

// capFiles lowers the places that another copy of the store gave to files, so that none is counted as a later one.
func (l *recentList) capFiles(last uint64) {
	l.revise(func(item Item) (Item, bool) {
		if item.Kind == ItemFile {
			item.Number = min(item.Number, last)
		}
		return item, true
	})
}

func (l *recentList) revise(change func(Item) (_ Item, keep bool)) {
	for i, old := range l.groups {
		l.groups[i].packed = ""
		for _, item := range old.items() {
			if item, keep := change(item); keep {
				l.groups[i].add(item)
			}
		}
	}
}

// remark has a checkpoint vouch for every group, in place of its own.
func (l *recentList) remark(now checkpoint) {
	for i := range l.groups {
		l.groups[i].checkpoint = now
	}
}

// rebase has it vouch for all that is not listed, too.
func (l *recentList) rebase(now checkpoint) {
	l.base = now
	l.remark(now)
}

// noteReplayed counts a reply that the mark of the last loss stands for, as every group's then do.
func (l *recentList) noteReplayed(number uint64) {
	for i := range l.groups {
		if l.groups[i].replies == number-1 {
			l.groups[i].replies = number
		}
	}
}

// replaceOldMark puts the marks that have come to stand for OldMark in its place.
func (l *recentList) replaceOldMark(by MarkSet, tally Tally) {
	replace := func(c *checkpoint) {
		if c.marks.Has(OldMark) {
			c.marks, c.tally = fitted(c.marks.Without(SetOf(OldMark)).With(by), maxGroupMarks), tally
		}
	}
	replace(&l.base)
	for i := range l.groups {
		replace(&l.groups[i].checkpoint)
	}
}

// fitted replaces a set that is too large by a mark that no store knows. That can cause a needless warning, but hides no loss.
func fitted(set MarkSet, most int) MarkSet {
	if set.Len() > most {
		return SetOf(Mark{}.Next())
	}
	return set
}
