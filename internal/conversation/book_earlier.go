package conversation

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"lanternpost/internal/message"
)

// earlierReplies is what the book lacks of the replies that an earlier release, or an app's own stream, has handed over.
type earlierReplies struct {
	// Unsorted is set until the inbox has shown which of those replies are files that are still owed.
	Unsorted bool `toml:"unsorted,omitempty"`
	// Unchecked is set meanwhile for a state from before there were marks. A restore may have brought back a reply that it passed as deleted.
	Unchecked bool `toml:"unchecked,omitempty"`
	// Forgotten is set while some of their IDs are unknown.
	Forgotten bool `toml:"forgotten,omitempty"`
	// Undone is set if version 3 or 4 has gone back in the replies after a restore. It bounds the inbox's numbers for those that a later backup may bring back.
	Undone uint64 `toml:"undone,omitzero"`
	// Unnamed is set if version 5 has saved a sealed file, which only its opening can tell from a new one.
	Unnamed bool `toml:"unnamed,omitempty"`
	// Uncounted is set until the source has heard that version 1 kept no receipts for its files.
	Uncounted bool `toml:"uncounted,omitempty"`
}

// MayKeepReplies reports whether a connection may tell the inbox that the source has all the replies which its state has passed.
func (c *Conversation) MayKeepReplies() bool { return !c.earlierReplies.Unchecked }

// loadReplies reads the conversation's record of replies, or converts that of an earlier version.
func (c *Conversation) loadReplies(d document) (err error) {
	if c.unconfirmed, err = loadConfirmations(d.Unconfirmed); err != nil {
		return err
	} else if d.Version >= 7 {
		c.earlierReplies = d.EarlierReplies
		c.handled, err = d.Handled.load()
		return err
	} else if c.bookRecent(); d.Version < 5 {
		return nil
	}
	return c.bookNumbered(d)
}

// bookRecent begins the book with the last replies, which a stream's state lists.
func (c *Conversation) bookRecent() {
	var known uint64
	for _, item := range c.State.Recent() {
		switch item.Kind {
		case message.ItemReply:
			c.addToBook(bookEntry{name: item.Print, standing: listed})
			known++
		case message.ItemDownload:
			c.addToBook(bookEntry{name: item.Print, standing: whole})
		}
	}
	c.earlierReplies = earlierReplies{
		Unsorted:  c.State.Received() > 0,
		Unchecked: c.State.Received() > 0 && c.State.Marks.Has(message.OldMark),
		Forgotten: c.State.Received() > known,
		Uncounted: c.State.Expiry != 0 && c.State.Marks.Has(message.OldMark),
	}
	if c.earlierReplies.Unchecked && c.State.Received() > c.State.Taken.Number {
		c.earlierReplies.Undone = c.State.Received()
	}
}

// TellUncountedFiles follows a connection. Once, it says what the inbox has had of a conversation that version 1 began.
func (f *File) TellUncountedFiles(notice func(sentences string)) error {
	if !f.earlierReplies.Uncounted {
		return nil
	}
	notice(fmt.Sprintf("The inbox's count of this conversation's files is %d. The first release kept no receipts for files to compare that with, "+
		"so if you have sent more, ask the newsroom which are missing.", f.State.Covered().Files))
	return f.Update(func(c *Conversation) { c.earlierReplies.Uncounted = false })
}

// bookNumbered converts what versions 5 and 6 kept under the replies' numbers.
func (c *Conversation) bookNumbered(d document) error {
	var sealing savedSealing
	if d.Sealing != nil {
		sealing = *d.Sealing
	}
	var failure error
	load := func(saved *savedNumbering) []Numbered {
		loaded, err := saved.load()
		failure = errors.Join(failure, err)
		return loaded.known
	}
	replies, signed, opened := load(d.Replies), load(sealing.Signed), load(sealing.Opened)
	saved, shown, named := map[message.Print]bool{}, map[uint64]bool{}, map[uint64]bool{}
	for _, file := range load(d.Downloads) {
		saved[file.Print] = true
	}
	for _, reply := range signed {
		shown[reply.Number] = true
	}
	for _, reply := range opened {
		named[reply.Number] = true
	}
	for _, claim := range load(d.Claims) {
		c.addToBook(bookEntry{name: claim.Print, standing: listed | doubtful})
	}
	handed := map[uint64]bookEntry{} // by number, the inbox's print under which a sealed reply was handed over
	prints := slices.Concat(replies, signed, opened)
	for i, reply := range prints {
		entry := bookEntry{name: reply.Print, standing: listed}
		if saved[reply.Print] || shown[reply.Number] {
			entry.standing = whole
		}
		c.addToBook(entry)
		c.earlierReplies.Unnamed = c.earlierReplies.Unnamed || saved[reply.Print] && shown[reply.Number] && !named[reply.Number]
		// The last counts, since the word of its deletion may have come first. A saved file's copy is named after its print.
		if i < len(replies) && (shown[reply.Number] || named[reply.Number]) && !saved[handed[reply.Number].name] {
			handed[reply.Number] = entry
		}
	}
	for _, reply := range prints {
		if entry, sealed := handed[reply.Number]; sealed && entry.name != reply.Print {
			c.addToBook(bookEntry{reply.Print, entry.name, entry.standing})
		}
	}
	c.earlierReplies.Unsorted = c.earlierReplies.Unsorted || replies != nil
	c.earlierReplies.Forgotten = d.Replies != nil && d.Replies.Partial
	return failure
}

// catchUp is a converted conversation's first look at the replies that it has passed. It returns errOutdated once it has stored the outcome.
func (r *reader) catchUp(ctx context.Context, state message.State) error {
	earlier := r.File.earlierReplies
	if !earlier.Unsorted {
		return nil
	} else if _, err := r.lookAgain(ctx, state, pass{untaken: true}); err != nil {
		return err
	} else if err := r.finishDownloads(ctx); err != nil {
		return err
	}
	learnt := false
	if earlier.Forgotten && state.Losses == 0 {
		var err error
		if learnt, err = r.lookAgain(ctx, state, pass{}); err != nil {
			return err
		}
	}
	err := r.File.Update(func(c *Conversation) {
		stored := &c.earlierReplies
		stored.Unsorted, stored.Unchecked, stored.Forgotten = false, false, stored.Forgotten && (!learnt || stored.Undone > 0)
	})
	if err != nil {
		return err
	}
	return errOutdated
}

// recall gives a standing to a reply that the book does not know, if an earlier release may have handed it over.
func (r *reader) recall(reply *arrival, p pass) {
	earlier, entry := r.File.earlierReplies, reply.entry(listed|doubtful)
	passed := p.again && p.losses == 0
	switch {
	case !earlier.Forgotten || r.book.standings[reply.name] != unseen || !passed && p.losses == 0 && reply.held.Reply.Number > earlier.Undone:
		return
	case passed && reply.withdrawn: // the source has had either the reply or this word
		r.book.set(bookEntry{name: wordOf(reply.name), standing: listed})
	case passed && (!p.untaken || !earlier.Unchecked):
		entry.standing = listed
	}
	r.book.set(entry)
}
