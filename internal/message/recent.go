package message

import "crypto/sha256"

// MaxRecent is the most items in a recent list.
const MaxRecent = 128

// ItemKind says what an Item is.
type ItemKind uint8

// The kinds of Item.
const (
	ItemMessage ItemKind = iota + 1
	ItemFile
	ItemReply
	ItemDownload
)

// Print is a fingerprint. It tells an item from another that has its number in another copy of the store.
type Print [8]byte

// Item is something that a source has had a receipt for, or has received.
type Item struct {
	Kind   ItemKind
	Number uint64 // the inbox's, of the message or the reply, or a file's place among the stream's
	Print  Print
}

// MessageItem returns a saved message's Item. Its print is a hash of the position, whose own bytes would help to confirm a guess at the text.
func MessageItem(saved Position) Item {
	sum := sha256.Sum256(Encode([]byte("lanternpost print 3"), saved))
	return Item{ItemMessage, saved.Number, Print(sum[:])}
}

// ReplyItem returns the Item of a reply or of its download. Its print ends the reply's ID, since the
// replies that an earlier release stored begin alike.
func ReplyItem(kind ItemKind, reply Position) Item {
	return Item{kind, reply.Number, Print(reply.Hash[HashSize-len(Print{}):])}
}

// Recent is what a source tells an inbox that has refused it with ErrRecall.
type Recent struct {
	Base  MarkSet // a store that knows these holds all that is older than Items
	Items []Item  // oldest first
}

// Remains is an inbox's answer to a Recent, when it lacks one of the source's marks.
type Remains struct {
	Extent
	Tally Tally  // of the Mark
	Has   []bool // for each of the Items
}

// Extent is how far a stream goes in one copy of a store.
type Extent struct {
	Mark                     Mark   // the stream's newest
	Messages, Files, Replies uint64 // how many the stream has had in this copy of the store
	HasBase                  bool
	_                        [12]byte // no longer used
	Forgotten                Forgotten
}

// Forgotten counts a stream's first messages and files, of which a store can no longer say whether it has had them.
type Forgotten struct{ Messages, Files uint64 }

// Covers reports whether an item is among them.
func (f Forgotten) Covers(item Item) bool {
	return item.Kind == ItemMessage && item.Number <= f.Messages || item.Kind == ItemFile && item.Number <= f.Files
}
