package conversation

import (
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"slices"

	"lanternpost/internal/base/inert"
	"lanternpost/internal/conversation/folder"
	"lanternpost/internal/message"
	"lanternpost/internal/seal"
)

// claimLeftovers precedes the downloads that are not postponed. Conversations may share a folder, so a sweep takes only what the book names.
// It leaves the book refreshed.
func (b *batch) claimLeftovers(replies []*arrival) error {
	if err := b.refresh(); err != nil {
		return err
	}
	var claims []bookEntry
	for _, reply := range replies {
		if reply.File != nil && !b.book.mentions(reply.print()) {
			claims = append(claims, bookEntry{name: placeOf(reply.print()), standing: unseen})
		}
	}
	if claims == nil {
		return nil
	} else if err := b.File.Update(func(c *Conversation) { c.addToBook(claims...) }); err != nil {
		return err
	}
	return b.book.refresh(&b.File.Conversation)
}

func (b *book) mentions(held message.Print) bool {
	_, named := b.standings[b.nameOf(held)]
	_, placed := b.standings[placeOf(held)]
	_, deleted := b.standings[wordOf(held)]
	return named || placed || deleted
}

// sweep clears the folder of the unfinished downloads whose replies were lost or withdrawn. It follows the
// saving of every file that the inbox has. What is whole may be the only copy, so that gets its name, and the user is told.
// What it cannot do now is left to the next call.
func (r *reader) sweep() {
	if r.Into == "" || r.swept || r.damaged != nil { // damage may have hidden some replies
		return
	}
	r.swept = true
	if found, _ := folder.Leftovers(r.Into); found == nil { // which needs no turn
		return
	}
	done := r.turnIfFree()
	if done == nil {
		return
	}
	defer done()
	b := &batch{reader: r}
	leftovers, err := folder.Leftovers(r.Into)
	if err != nil || b.refresh() != nil {
		return
	}
	for _, left := range leftovers {
		if !r.isDoneWith(left.Print) {
			continue
		}
		path, err := left.Finish()
		if path != "" && left.IsEnvelope {
			path, err = b.openLeftover(left.Print, path)
		}
		if path != "" && err == nil {
			r.Notice(fmt.Sprintf("An interrupted download had fetched all of a reply's file, which is now at %s.", inert.Line(path)))
		}
	}
}

// isDoneWith reports whether a reply is the conversation's, and the call has looked for it, and no download of it can go on.
func (r *reader) isDoneWith(held message.Print) bool {
	name := r.book.nameOf(held)
	isSought := r.chosen == nil || slices.ContainsFunc(r.chosen, func(id string) bool { return folder.Code(id) == folder.Code(hex.EncodeToString(name[:])) })
	return isSought && r.book.mentions(held) && !r.spoilt[held] && r.book.standings[placeOf(held)] != postponed
}

// openLeftover saves what an envelope holds, unless the source has had that or must not have it. It then removes the envelope.
func (b *batch) openLeftover(held message.Print, envelope string) (path string, err error) {
	if b.folder, err = folder.Open(b.Into); err != nil || b.File.Reporters == nil {
		return "", err
	}
	file, err := os.Open(envelope)
	if err != nil {
		return "", err
	}
	reply := &arrival{book: b.book, state: b.File.State}
	reply.File = &message.File{}
	if err = b.openEnvelope(reply, file); err == nil && b.book.standings[reply.signed.Print] != whole {
		if reply.name = b.book.nameOf(held); b.book.standings[reply.name] == unseen {
			reply.nameBy(b.File.printOfName(seal.ReplyFileName(reply.signed.Tag)))
		}
		path, err = b.folder.SaveOpened(reply.id(), string(reply.signed.Name), reply.signed)
	}
	if _ = file.Close(); errors.Is(err, seal.ErrRejected) {
		path = ""
	} else if err != nil {
		return "", err
	}
	return path, os.Remove(envelope)
}
