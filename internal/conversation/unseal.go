package conversation

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"lanternpost/internal/conversation/folder"
	"lanternpost/internal/message"
	"lanternpost/internal/seal"
)

var errCopy = fmt.Errorf("it is a copy of an earlier reply%.0w", seal.ErrRejected)

// identify names a reply by all that can be known of it without a download.
func (b *batch) identify(reply *arrival) (err error) {
	reply.book, reply.name = b.book, b.book.nameOf(reply.print())
	if b.File.Reporters == nil || reply.Withdrawn {
		return nil
	} else if reply.File != nil {
		if name := reply.File.Name; b.book.standings[reply.name] == unseen && seal.IsFileName(name) && name != seal.FileName {
			reply.nameBy(b.File.printOfName(name))
		}
		return nil
	}
	if err = b.openEnvelope(reply, bytes.NewReader(reply.Body)); err == nil {
		reply.plain, err = io.ReadAll(reply.signed)
	}
	// An earlier release has handed it over under the inbox's ID.
	if first := b.book.standings[reply.print()]; err == nil && first != whole && first != listed|doubtful {
		reply.nameBy(reply.signed.Print)
	}
	return b.reject(reply, err)
}

// printOfName stands for the part of its tag that a sealed file has in its name at the inbox.
func (c *Conversation) printOfName(name string) message.Print {
	sum := sha256.Sum256([]byte(c.digest(name)))
	return message.Print(sum[:])
}

// openEnvelope opens what one of the reporters has signed. A former reporter's key may have been
// stolen, so it vouches only for the very envelopes that were shown before.
func (b *batch) openEnvelope(reply *arrival, envelope io.ReadSeeker) (err error) {
	digest := hmac.New(sha256.New, []byte(b.File.digest("lanternpost opened envelope")))
	if _, err := io.Copy(digest, envelope); err != nil {
		return err
	} else if _, err := envelope.Seek(0, io.SeekStart); err != nil {
		return err
	}
	keys, very := b.File.Sealer(), message.Print(digest.Sum(nil))
	if keys.Former = b.File.formerReporters; b.book.standings[very] != unseen {
		keys.Reporters = slices.Concat(keys.Reporters, keys.Former)
	}
	if reply.signed, err = keys.OpenReply(envelope, !reply.isText()); err == nil {
		reply.aliases = []message.Print{very, reply.signed.Print}
	}
	return err
}

// reject takes the outcome of opening a reply, and returns any failure that says nothing of the envelope.
func (b *batch) reject(reply *arrival, err error) error {
	if !errors.Is(err, seal.ErrRejected) {
		return err
	}
	reply.rejection, reply.signed, reply.aliases, reply.withdrawn = err, seal.Reply{}, nil, false
	// A forgery must not take the name of a reporter's reply, unless it was itself announced under that.
	if was := b.book.standings[reply.name]; b.book.nameOf(reply.print()) != reply.name || reply.isWithheld() && (was == whole || was == unseen) {
		reply.name = reply.print()
	}
	return nil
}

// openFile opens as much of a sealed file as was downloaded.
func (b *batch) openFile(reply *arrival) error {
	switch {
	case reply.start != nil:
		keys := b.File.Sealer()
		keys.Reporters = slices.Concat(keys.Reporters, b.File.formerReporters)
		if signed, err := keys.OpenReply(bytes.NewReader(reply.start), true); err == nil && b.book.standings[signed.Print] == whole {
			reply.nameBy(signed.Print)
		}
	case reply.envelope != "":
		envelope, atInbox := reply.envelope, reply.File != nil && !reply.withdrawn
		err := b.saveOpened(reply)
		if atInbox && folder.IsFull(err) { // the conversation may need that room to send
			return errors.Join(fmt.Errorf("a sealed file needs room for twice its size: %w", err), os.Remove(envelope))
		}
		return b.reject(reply, err)
	case reply.rejection != nil:
		return b.reject(reply, reply.rejection)
	}
	return nil
}

func (b *batch) saveOpened(reply *arrival) error {
	envelope, err := os.Open(reply.envelope)
	if err != nil {
		return err
	}
	defer envelope.Close()
	if err := b.openEnvelope(reply, envelope); err != nil {
		return err
	}
	fileName := seal.ReplyFileName(reply.signed.Tag)
	if reply.File != nil && reply.File.Name != seal.FileName && reply.File.Name != fileName {
		return seal.ErrForged
	}
	byTag := b.File.printOfName(fileName)
	reply.aliases, reply.withdrawn = append(reply.aliases, byTag), false
	switch was, isCopy := b.book.standings[reply.name], b.book.standings[reply.signed.Print] == whole; {
	case was == whole:
	case isCopy && was.handled():
		return errCopy
	case isCopy:
		reply.nameBy(reply.signed.Print)
	case was == rejected || was == unseen:
		reply.nameBy(byTag)
	}
	if b.book.standings[reply.name] == whole && (!reply.all || b.wasGiven(reply)) {
		return nil
	}
	path, err := b.folder.SaveOpened(reply.id(), string(reply.signed.Name), reply.signed)
	if err != nil {
		return err
	}
	saved, err := os.Stat(path)
	if err == nil {
		reply.path, reply.opened = path, &message.File{Name: string(reply.signed.Name), Size: saved.Size()}
	}
	return err
}

// noteEnvelope follows the handling of a reply. It notes what else a sealed one is known by, and removes its envelope.
func (b *batch) noteEnvelope(reply *arrival) error {
	for _, name := range reply.aliases {
		b.book.set(bookEntry{name: name, standing: whole})
	}
	if b.File.Reporters != nil && reply.rejection == nil && !reply.withdrawn && (reply.inherits || reply.name == reply.print()) {
		b.keepID(reply)
	}
	if reply.isWithheld() && reply.name != reply.print() {
		b.book.set(bookEntry{name: reply.print(), standing: rejected})
	}
	if reply.envelope == "" {
		return nil
	}
	return os.Remove(reply.envelope)
}

// keepID has every later envelope get the ID of a reply that is named by the inbox's print, as an earlier release's are.
func (b *batch) keepID(reply *arrival) {
	id := reply.id()
	b.book.set(bookEntry{startOf(reply.name), message.Print(id[:]), listed})
	for _, alias := range reply.aliases {
		if b.book.nameOf(alias) == alias && alias != reply.name {
			b.book.set(bookEntry{alias, reply.name, b.book.standings[reply.name]})
		}
	}
}
