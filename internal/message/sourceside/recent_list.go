package sourceside

import (
	"encoding/binary"
	"slices"

	"lanternpost/internal/message"
)

const (
	// Items leave a recent list a group at a time, so that a state holds few sets of marks.
	groupSize = 32
	groups    = message.MaxRecent / groupSize
	itemSize  = 1 + 8 + len(message.Print{})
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
	marks   message.MarkSet
	replies uint64        // the state has passed its replies up to this one
	tally   message.Tally // it has saved at least so much
}

type group struct {
	packed     string
	checkpoint // the state's, just after the last item was added
}

func (g *group) add(item message.Item) {
	packed := binary.BigEndian.AppendUint64(append(make([]byte, 0, itemSize), byte(item.Kind)), item.Number)
	g.packed += string(append(packed, item.Print[:]...))
}

func (g *group) items() []message.Item {
	items := make([]message.Item, 0, groupSize)
	for packed := range slices.Chunk([]byte(g.packed), itemSize) {
		items = append(items, message.Item{Kind: message.ItemKind(packed[0]), Number: binary.BigEndian.Uint64(packed[1:]), Print: message.Print(packed[9:])})
	}
	return items
}

func (l *recentList) items() (items []message.Item) {
	for _, group := range l.groups {
		items = append(items, group.items()...)
	}
	return items
}

func (l *recentList) has(item message.Item) bool { return slices.ContainsFunc(l.items(), item.Is) }

// add appends an item. now is the state's checkpoint, which vouches for it.
func (l *recentList) add(item message.Item, now checkpoint) {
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
func (l *recentList) renew(item message.Item, now checkpoint) {
	l.remove(item)
	if l.add(item, now); item.Kind != message.ItemReply {
		return
	}
	items := l.items()
	if i := slices.IndexFunc(items, message.Item{Kind: message.ItemDownload, Print: item.Print}.Is); i >= 0 {
		l.renew(items[i], now)
	}
}

func (l *recentList) remove(items ...message.Item) {
	l.revise(func(item message.Item) (message.Item, bool) { return item, !slices.ContainsFunc(items, item.Is) })
}

// capFiles lowers the places that another copy of the store gave to files, so that none is counted as a later one.
func (l *recentList) capFiles(last uint64) {
	l.revise(func(item message.Item) (message.Item, bool) {
		if item.Kind == message.ItemFile {
			item.Number = min(item.Number, last)
		}
		return item, true
	})
}

func (l *recentList) revise(change func(message.Item) (_ message.Item, keep bool)) {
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
func (l *recentList) replaceOldMark(by message.MarkSet, tally message.Tally) {
	replace := func(c *checkpoint) {
		if c.marks.Has(message.OldMark) {
			c.marks, c.tally = fitted(c.marks.Without(message.SetOf(message.OldMark)).With(by), maxGroupMarks), tally
		}
	}
	replace(&l.base)
	for i := range l.groups {
		replace(&l.groups[i].checkpoint)
	}
}

// fitted replaces a set that is too large by a mark that no store knows. That can cause a needless warning, but hides no loss.
func fitted(set message.MarkSet, most int) message.MarkSet {
	if set.Len() > most {
		return message.SetOf(message.Mark{}.Next())
	}
	return set
}
