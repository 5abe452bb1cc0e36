package inbox

import (
	"cmp"
	"context"
	"maps"
	"slices"
)

// One run of an inbox issues cursors closer together than this. Another copy of its store
// issues none in between, since each run starts at the clock's microseconds.
const cursorsApart = 1 << 16

// Bookmark is the place of a reader that does not delete all that it has read. After a restore it
// knows the cursors that come again, so the reader need not store an ID for each message. It cannot know
// a message that was saved anew, because its source never got the receipt: only the ID shows that.
//
// Its zero value is before everything, and it can be stored as JSON. It grows by up to about one
// kilobyte whenever the inbox restarts or reconnects to a database.
type Bookmark struct {
	// After is the cursor to read on from.
	After Cursor `json:"after"`
	// Restored is as in [Status], so the rest outlasts a renumbering of the log. [Inbox.Follow] has Rewind
	// keep it right. A reader that uses Read instead takes it from the status whenever After is 0.
	Restored Cursor `json:"restored,omitzero"`
	// Read has the first and last cursors of the stretches that have been read, in order, less Restored.
	Read [][2]Cursor `json:"read"`
	// Ends has, for the stretch with each first cursor, how far each of the store's writers was read.
	// A stretch that is not listed was read whole.
	Ends map[Cursor]stretchEnds `json:"ends,omitempty"`
}

// Pass moves the bookmark past the next message's cursor, and reports whether that message is new.
// It changes no copy of the bookmark, so a reader can go back to one if it fails to store what it has done.
func (b *Bookmark) Pass(cursor Cursor) (isNew bool) {
	before := b.After
	b.After = cursor
	if cursor < b.Restored { // so that is not the inbox's
		b.Restored = 0
	}
	before, cursor = before-b.Restored, cursor-b.Restored
	byFirst := func(a, b [2]Cursor) int { return cmp.Compare(a[0], b[0]) }
	if len(b.Ends) == 0 {
		b.Ends = map[Cursor]stretchEnds{}
		b.Read = slices.SortedFunc(slices.Values(b.Read), byFirst) // earlier releases kept them in the order of reading
	}
	next, _ := slices.BinarySearchFunc(b.Read, [2]Cursor{cursor + 1}, byFirst)
	if next > 0 {
		read := b.Read[next-1]
		ends, listed := b.Ends[read[0]]
		inside := cursor <= read[1]
		if inside && (!listed || ends.covers(cursor-read[0])) {
			return false
		} else if listed && (inside || read[1] == before && cursor-before < cursorsApart) {
			b.replace(next-1, next, [2]Cursor{read[0], max(read[1], cursor)}, ends.with(cursor-read[0]))
			return true
		}
	}
	b.replace(next, next, [2]Cursor{cursor, cursor}, packEnds(byWriter, []Cursor{0}))
	return true
}

// replace puts a stretch in the place of Read[from:to]. It writes to nothing that a copy shares.
func (b *Bookmark) replace(from, to int, stretch [2]Cursor, ends stretchEnds) {
	b.Read, b.Ends = slices.Concat(b.Read[:from], [][2]Cursor{stretch}, b.Read[to:]), maps.Clone(b.Ends)
	b.Ends[stretch[0]] = ends
}

// Rewind takes the bookmark back to where the store may first hold something that has not been read.
func (b *Bookmark) Rewind(lost *LostError) { b.After, b.Restored = lost.Resume, lost.Restored }

// checked returns a page that follows the bookmark, unless its cursors are in another numbering.
// The inbox itself refuses any place but 0 then.
func (b *Bookmark) checked(ctx context.Context, page []Message, err error, status func(context.Context) (Status, error)) ([]Message, error) {
	if err != nil || b.After != 0 {
		return page, err
	}
	now, err := status(ctx)
	if err != nil {
		return nil, err
	} else if now.Restored != b.Restored {
		return nil, &LostError{Resume: now.Restored, Restored: now.Restored}
	}
	return page, nil
}
