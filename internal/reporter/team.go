package reporter

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"lanternpost/inbox"
	"lanternpost/internal/seal"
)

// Why a source cannot be taken or handed over.
var (
	ErrOvertaken   = errors.New("a colleague has just changed who has this source, so look again")
	ErrNoColleague = errors.New("the invitation that you last checked has no such colleague")
	ErrRevoked     = errors.New("the newsroom has revoked that colleague's key. If they have a new one, run `lanternpost reporter check` on the new invitation, and open the page again")
)

// noteReaders counts an opened tip into who shares the stream.
func (t *Thread) noteReaders(tip *seal.Opened) {
	envelope, readers := t.keepKey(tip), t.colleagues.Readers(tip)
	for _, note := range t.notes {
		if note.By != "" && slices.Contains(note.Handed, envelope) {
			readers = append(readers, note.Owner)
		}
	}
	t.readers[envelope] = readers
}

func (t *Thread) keepKey(opened *seal.Opened) (envelope string) {
	envelope, key := opened.FileKey()
	t.keys[envelope] = key
	return envelope
}

// Sharers returns the colleagues who can read some of the tips that the Thread has opened, and those who can read all of them.
// Only the latter get its replies and notes, which may speak of any.
func (t *Thread) Sharers() (some, all []string) {
	for _, name := range t.colleagues.Names() {
		tips := 0
		for _, readers := range t.readers {
			if slices.Contains(readers, name) {
				tips++
			}
		}
		if tips > 0 && name != t.key.Card().Name {
			if some = append(some, name); tips == len(t.readers) {
				all = append(all, name)
			}
		}
	}
	return some, all
}

// Readers returns the colleagues who would get a reply or a note now.
func (t *Thread) Readers(ctx context.Context) ([]string, error) {
	_, all := t.Sharers()
	readers, err := unrevoked(ctx, t.dir, t.remote, t.colleagues.Named(all...))
	return readers.Names(), err
}

// Turn returns the count of the source's changes of hands, and who has it now, if anyone.
func (t *Thread) Turn() (turn uint64, owner string) {
	last := lastTurn(t.notes)
	return last.Turn, last.Owner
}

// begin opens all of a stream, and returns the start of a note about it.
func (d *Desk) begin(ctx context.Context, id inbox.StreamID) (*Thread, Said, error) {
	said := Said{About: id, Written: time.Now().UTC().Truncate(time.Second)}
	if err := d.ReadNotes(ctx); err != nil {
		return nil, said, err
	}
	t := d.Thread(id)
	history := t.History(ctx)
	if _, damaged := damagedIn(history.Unread); history.Unread != nil && !damaged || len(t.readers) == 0 {
		return nil, said, cmp.Or(history.Unread, ErrNoTip)
	}
	for _, e := range history.Entries {
		if said.After = max(said.After, e.after); e.Kind == KindReply {
			said.AfterReply = e.Reply.Number
		}
	}
	return t, said, nil
}

// WriteNote tells the colleagues who share all of a source's tips. The source never gets it. Under the same key, it is saved only once.
func (d *Desk) WriteNote(ctx context.Context, id inbox.StreamID, key, text string) error {
	t, said, err := d.begin(ctx, id)
	if err != nil {
		return err
	}
	_, readers := t.Sharers()
	said.Text = text
	return t.post(ctx, key, said, d.Colleagues.Named(readers...))
}

// ReplyFile is [Thread.ReplyFile], and then tells the file's name to the colleagues who get the replies.
func (d *Desk) ReplyFile(ctx context.Context, id inbox.StreamID, key string, file inbox.Attachment, content io.ReaderAt) error {
	t := d.Thread(id)
	if err := t.ReplyFile(ctx, key, file.Name, content); err != nil || t.sentFile == "" {
		return err
	}
	// The file is saved whatever becomes of this, and without it only shows as nameless.
	_ = t.post(ctx, t.sentFile, Said{About: id, File: &file, Sealed: t.sentFile}, t.replyReaders(ctx))
	return nil
}

// Assign says who has a source: this reporter, nobody, or a colleague, who is handed the keys of all that this reporter can
// read of it. It fails with ErrOvertaken unless turn is still the Thread's.
func (d *Desk) Assign(ctx context.Context, id inbox.StreamID, turn uint64, owner string) error {
	if owner != "" && len(d.Colleagues.Named(owner)) == 0 {
		return fmt.Errorf("%w: %.40q", ErrNoColleague, owner)
	}
	t, said, err := d.begin(ctx, id)
	if err != nil {
		return err
	} else if present, _ := t.Turn(); present != turn {
		return ErrOvertaken
	}
	readers, _ := t.Sharers()
	if owner != "" && owner != d.Name() {
		if current, err := unrevoked(ctx, d.dir, d.Remote, d.Colleagues.Named(owner)); len(current) == 0 {
			return cmp.Or(err, ErrRevoked)
		}
		keys := said // in a note of their own, since those who hear of the hand-over may not read every tip
		keys.Keys = maps.Clone(t.keys)
		for _, note := range t.notes {
			if note.Keys == nil {
				keys.Keys[note.Envelope] = note.FileKey
			}
		}
		if err := t.post(ctx, rand.Text(), keys, d.Colleagues.Named(owner)); err != nil {
			return err
		}
		readers, said.Handed = append(readers, owner), slices.Sorted(maps.Keys(t.readers))
	}
	said.Turn, said.Owner = turn+1, owner
	if err := t.post(ctx, rand.Text(), said, d.Colleagues.Named(readers...)); err != nil {
		return err
	} else if err := d.ReadNotes(ctx); err != nil {
		return err
	} else if _, present := d.Thread(id).Turn(); present != owner {
		return ErrOvertaken
	}
	return nil
}
