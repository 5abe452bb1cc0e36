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
type recentList struct {
	base   MarkSet
	groups [groups]group // oldest first
	// beforeLoss counts the oldest groups that may have replies from before a loss. Only those can come again.
	beforeLoss uint8
}

type group struct {
	packed string
	marks  MarkSet // the state's, just after the last item was added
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

// add appends an item. marks are the state's, which vouch for it.
func (l *recentList) add(item Item, marks MarkSet) {
	last := &l.groups[groups-1]
	if len(last.packed) == groupSize*itemSize {
		if oldest := l.groups[0]; oldest.packed != "" {
			l.base = oldest.marks
		}
		copy(l.groups[:], l.groups[1:])
		*last, l.beforeLoss = group{}, max(l.beforeLoss, 1)-1
	}
	last.add(item)
	last.marks = fitted(marks, maxGroupMarks)
}

// renew is add, for an item that may be in the list already.
func (l *recentList) renew(item Item, marks MarkSet) {
	l.remove(item)
	l.add(item, marks)
}

func (l *recentList) remove(items ...Item) {
	for i, old := range l.groups {
		l.groups[i].packed = ""
		for _, item := range old.items() {
			if !slices.ContainsFunc(items, item.is) {
				l.groups[i].add(item)
			}
		}
	}
}

// remark has some marks vouch for every group, in place of its own, and returns them as they are stored.
func (l *recentList) remark(marks MarkSet) MarkSet {
	marks = fitted(marks, maxGroupMarks)
	for i := range l.groups {
		l.groups[i].marks = marks
	}
	return marks
}

// replaceOldMark puts the marks that have come to stand for OldMark in its place.
func (l *recentList) replaceOldMark(by MarkSet) {
	replace := func(set *MarkSet) {
		if set.Has(OldMark) {
			*set = fitted(set.Without(SetOf(OldMark)).With(by), maxGroupMarks)
		}
	}
	replace(&l.base)
	for i := range l.groups {
		replace(&l.groups[i].marks)
	}
}

// fitted replaces a set that is too large by a mark that no store knows. That can cause a needless warning, but hides no loss.
func fitted(set MarkSet, most int) MarkSet {
	if set.Len() > most {
		return SetOf(Mark{}.Next())
	}
	return set
}
