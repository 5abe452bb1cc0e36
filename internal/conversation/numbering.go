package conversation

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"slices"

	"lanternpost/internal/message"
)

const (
	// maxReplies keeps the file small enough to read. A stream's state has room for far fewer,
	// and an inbox that goes back beyond those sends its replies again.
	maxReplies = 16384
	// maxClaims covers what two commands number at a time.
	maxClaims = 2 * MaxFiles
	// maxFiles covers every file that a loss can name, and every one that the inbox recognises in a repeat.
	maxFiles = 1024 + message.MaxRecent
)

var errDamagedNumbers = errors.New("its record of replies and files is damaged")

// Numbered is a reply or a file, with the number under which the source knows it.
type Numbered struct {
	Print  message.Print // the zero one matches nothing
	Number uint64
}

// numbering counts the replies that the source was shown, or the files that it was told are saved. Unlike
// the inbox's numbers, these are never used again, and one that comes back after a restore keeps its own.
type numbering struct {
	known   []Numbered // the latest, oldest first
	last    uint64
	partial bool // some are not known: they are too old, or from an earlier version
}

// unknownUpTo returns the numbering of a stream that an app has kept by itself so far.
func unknownUpTo(last uint64) numbering { return numbering{last: last, partial: last > 0} }

func (n *numbering) clone() numbering { return numbering{slices.Clone(n.known), n.last, n.partial} }

func (n *numbering) numberOf(p message.Print) (_ uint64, known bool) {
	if i := slices.IndexFunc(n.known, func(old Numbered) bool { return old.Print == p }); i >= 0 {
		return n.known[i].Number, true
	}
	return 0, false
}

// take returns the number of something known, or else adds it under the next.
func (n *numbering) take(p message.Print, most int) (number uint64, known bool) {
	if number, known = n.numberOf(p); known {
		return number, true
	}
	n.add(Numbered{p, n.last + 1}, most)
	return n.last, false
}

func (n *numbering) add(item Numbered, most int) {
	n.last = max(n.last, item.Number)
	if _, known := n.numberOf(item.Print); !known && item.Print != (message.Print{}) {
		n.push(item, most)
	}
}

func (n *numbering) push(item Numbered, most int) {
	if len(n.known) >= most {
		n.known, n.partial = n.known[1:], true
	}
	n.known = append(n.known, item)
}

// savedNumbering has in Known each print, and then the step from the number before, which mostly takes one byte.
type savedNumbering struct {
	Last    uint64 `toml:"last"`
	Known   string `toml:"known,omitempty"`
	Partial bool   `toml:"partial,omitempty"`
}

func (n *numbering) save() *savedNumbering {
	if n.last == 0 {
		return nil
	}
	var raw []byte
	var before uint64
	for _, item := range n.known {
		raw, before = binary.AppendVarint(append(raw, item.Print[:]...), int64(item.Number-before)), item.Number
	}
	return &savedNumbering{n.last, base64.RawURLEncoding.EncodeToString(raw), n.partial}
}

func (saved *savedNumbering) load() (n numbering, _ error) {
	if saved == nil || saved.Last == 0 {
		return n, nil
	}
	raw, err := base64.RawURLEncoding.DecodeString(saved.Known)
	if err != nil {
		return n, errDamagedNumbers
	}
	for item := (Numbered{}); len(raw) > 0; n.known = append(n.known, item) {
		raw = raw[copy(item.Print[:], raw):]
		step, size := binary.Varint(raw)
		if size <= 0 || item.Print == (message.Print{}) {
			return n, errDamagedNumbers
		}
		raw, item.Number = raw[size:], item.Number+uint64(step)
	}
	n.last, n.partial = saved.Last, saved.Partial
	return n, nil
}

// Reading numbers the replies that one connection brings. What other commands show meanwhile is still new to it.
type Reading struct {
	replies numbering
	stored  *Conversation // as its file was last read
}

// BeginReading starts from the replies that have been shown so far.
func (c *Conversation) BeginReading() *Reading { return &Reading{c.replies.clone(), c} }

// Draft returns a Reading that gives the numbers which r would, and claims none.
func (r *Reading) Draft() *Reading {
	stored := *r.stored
	stored.claims = stored.claims.clone()
	return &Reading{r.replies.clone(), &stored}
}

// replyPrint keeps word that a reply is deleted apart from the reply, which a restore can bring back.
func replyPrint(id message.Hash, deleted bool) message.Print {
	p := message.ReplyItem(message.ItemReply, message.Position{Hash: id}).Print
	if deleted && p != (message.Print{}) {
		return wordOf(p)
	}
	return p
}

func wordOf(reply message.Print) message.Print {
	reply[0] ^= 0xff
	return reply
}

// Find returns the number under which the source was shown a reply, or word that it is deleted.
func (r *Reading) Find(id message.Hash) (number uint64, shown bool) {
	if number, shown = r.replies.numberOf(replyPrint(id, false)); shown {
		return number, true
	}
	return r.replies.numberOf(replyPrint(id, true))
}

// CameBack reports whether the source has had only word that a reply is deleted. It returns the entry for the reply itself under that word's number.
func (r *Reading) CameBack(id message.Hash) (_ Numbered, onlyWord bool) {
	_, shown := r.replies.numberOf(replyPrint(id, false))
	number, told := r.replies.numberOf(replyPrint(id, true))
	return Numbered{replyPrint(id, false), number}, told && !shown
}

// Equate has a reply count as one that was shown under a number, unless it has its own.
func (r *Reading) Equate(id message.Hash, number uint64) {
	r.replies.add(Numbered{replyPrint(id, false), number}, maxReplies)
}

// Take numbers a reply as Receive has given it, and reports whether the source has been shown it before.
// Call it within a change of the file, and just before the reply is shown. Without GiveBack, no other reply gets that number, even if this one never comes again.
func (r *Reading) Take(reply message.Position, deleted bool) (_ Numbered, before bool) {
	live, word := replyPrint(reply.Hash, false), replyPrint(reply.Hash, true)
	_, shown := r.replies.numberOf(live)
	taken := Numbered{Print: replyPrint(reply.Hash, deleted && !shown)}
	if taken.Number, before = r.replies.numberOf(taken.Print); before {
		return taken, true
	}
	_, cameBack := r.replies.numberOf(word)
	if taken.Number, _ = r.stored.replies.numberOf(live); taken.Number == 0 && !cameBack {
		taken.Number, _ = r.stored.replies.numberOf(word)
	}
	if taken.Number == 0 {
		if live == (message.Print{}) { // without an ID, commands know it by its place
			binary.BigEndian.PutUint64(live[:], uint64(r.stored.State.Losses)<<40|reply.Number)
		}
		taken.Number = r.stored.claim(live)
	}
	r.replies.add(taken, maxReplies)
	return taken, false
}

// claim adds an entry each time, so that a command can give up its own and leave those of others.
func (c *Conversation) claim(reply message.Print) uint64 {
	c.claims.last = max(c.claims.last, c.replies.last)
	number, before := c.claims.take(reply, maxClaims)
	if before {
		c.claims.push(Numbered{reply, number}, maxClaims)
	}
	return number
}

// GiveBack undoes one Take of a reply that could not be shown. The number is free again unless another command may have shown it.
func (c *Conversation) GiveBack(number uint64) {
	claims, isOfIt := &c.claims, func(claim Numbered) bool { return claim.Number == number }
	own := slices.IndexFunc(claims.known, isOfIt)
	if own < 0 {
		return
	}
	if claims.known = slices.Delete(claims.known, own, own+1); claims.last == number && !slices.ContainsFunc(claims.known, isOfIt) {
		claims.last--
	}
}

// AsDeleted returns a new reply's entry for when the source is only told that it is deleted.
func (n Numbered) AsDeleted(id message.Hash) Numbered {
	return Numbered{replyPrint(id, true), n.Number}
}

// NoteShown records a reply that a Reading has numbered.
func (c *Conversation) NoteShown(reply Numbered) {
	if c.replies.add(reply, maxReplies); reply.Print != (message.Print{}) {
		c.claims.known = slices.DeleteFunc(c.claims.known, func(claim Numbered) bool { return claim.Number == reply.Number })
	}
	if len(c.claims.known) == 0 {
		c.claims = numbering{}
	}
}

// GuessNumber returns the number under which a reply was probably shown, if a Reading does not find it.
func (c *Conversation) GuessNumber(state message.State, reply message.Position) uint64 {
	for _, series := range c.series {
		if series.Start == [8]byte(reply.Hash[:]) && reply.Number <= series.Last {
			return reply.Number + series.Shift
		}
	}
	return state.NumberOf(reply)
}

// KnowsAllShown reports whether Find knows every reply that the source was shown with its ID.
func (r *Reading) KnowsAllShown() bool { return !r.replies.partial }

// FilesSaved returns how many files the source has been told are saved.
func (c *Conversation) FilesSaved() uint64 { return c.files.last }

// NumberFile returns the number of a file that has had its receipt.
func (c *Conversation) NumberFile(saved message.Print) uint64 {
	number, _ := c.files.take(saved, maxFiles)
	return number
}
