package reporter

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"

	"lanternpost/inbox"
	"lanternpost/internal/base/config"
	"lanternpost/internal/base/inert"
	"lanternpost/internal/message"
	"lanternpost/internal/seal"
)

// mostDrained is the largest file whose rest costs less than a new connection.
const mostDrained = 128 << 10

// Thread is one source's stream, as one reporter can read it. It is not safe for concurrent use.
type Thread struct {
	remote *inbox.Remote
	key    *seal.Key
	stream inbox.StreamID
	desk   *Desk

	known         seal.Cards // the colleagues, present and former
	notes         []Note
	unopened      []Note            // as the board has
	keys          seal.FileKeys     // of all that was opened
	tips          readership        // of those that were opened, as their source sealed them
	formerWriters map[string]string // by envelope, of the opened replies whose key is no colleague's
	lacksTips     bool              // some could not be read
	weighed       *standing         // or nil

	address seal.ReturnAddress   // from the last tip that was opened
	proof   string               // the stream's, likewise
	proofs  map[inbox.Ref]string // of the tips that were opened
	spared  bool                 // a deletion has left replies, since the stream holds other tips
	claimed bool                 // its notes were checked under a claim
	begun   bool                 // a step of its deletion has been taken
	repeats repeats
	gist    gist

	source   *Source                 // what the index had, or nil
	recalled map[inbox.Ref]*knownTip // its files, once they are needed
	knownIDs []seal.CardID           // likewise
}

// NewThread sends nothing yet.
func NewThread(remote *inbox.Remote, key *seal.Key, stream inbox.StreamID) *Thread {
	return NewDesk(remote, key).Thread(stream)
}

func (d *Desk) newThread(stream inbox.StreamID, notes *board) *Thread {
	return &Thread{
		remote: d.Remote, key: d.key.With(notes.keys), stream: stream, desk: d,
		known: d.everyone(), notes: notes.about[stream], unopened: notes.unopened, keys: seal.FileKeys{}, tips: readership{}, formerWriters: map[string]string{},
		proofs: map[inbox.Ref]string{}, repeats: repeats{map[string]inbox.Ref{}, map[string]inbox.Ref{}}, source: d.index.Sources[stream],
	}
}

// Item is a text or a file's name, whose writer has signed it. Save checks a file's content.
type Item struct {
	Text []byte
	File *inbox.Attachment
	// Repeat is set if the Thread has opened the same tip before.
	Repeat bool
	First  inbox.Ref // where it did
}

func itemOf(opened *seal.Opened, file *inbox.Attachment) (Item, error) {
	if file != nil {
		return Item{File: &inbox.Attachment{Name: string(opened.Name), Size: opened.SizeWithin(file.Size)}}, nil
	}
	text, err := io.ReadAll(opened)
	if err != nil {
		return Item{}, err
	}
	return Item{Text: text}, nil
}

// Open returns a message's tip. If that is not the source's own, or not for this reporter, the error is a seal.ErrRejected.
func (t *Thread) Open(ctx context.Context, m inbox.Message) (Item, error) {
	return t.open(ctx, m, math.MaxInt64, func(*seal.Opened, likeness) {})
}

// open compares no file over a limit with an earlier one. It tells of a head that has opened, even if the rest does not.
func (t *Thread) open(ctx context.Context, m inbox.Message, limit int64, tell func(*seal.Opened, likeness)) (item Item, _ error) {
	err := t.with(ctx, m, func(opened *seal.Opened) (err error) {
		var like likeness
		if item, err = itemOf(opened, m.Attachment); err == nil {
			like, err = t.compare(ctx, m.Ref, opened, item, limit)
		}
		item.Repeat, item.First = like.First != inbox.Ref{}, like.First
		tell(opened, like)
		return err
	})
	if err != nil {
		return Item{}, err
	}
	return item, nil
}

// Text returns all of one tip's, which comes after another or is the first.
func (t *Thread) Text(ctx context.Context, ref, after inbox.Ref) (string, error) {
	for m, err := range messagesAfter(ctx, t.remote, t.stream, after) {
		if err != nil {
			return "", err
		} else if m.Ref == ref {
			item, err := t.Open(ctx, m)
			return inert.Decode(item.Text), err
		}
	}
	return "", inbox.ErrNotFound
}

func fileAt(ref inbox.Ref) inbox.Message {
	return inbox.Message{Ref: ref, Attachment: &inbox.Attachment{Name: seal.FileName}}
}

// with gives use a tip, and again from its start if its transfer breaks off.
func (t *Thread) with(ctx context.Context, m inbox.Message, use func(*seal.Opened) error) error {
	return message.AtEachPlace(func() error { return t.withOnce(ctx, m, use) })
}

func (t *Thread) withOnce(ctx context.Context, m inbox.Message, use func(*seal.Opened) error) error {
	var envelope io.Reader = bytes.NewReader(m.Body)
	if m.Attachment != nil && m.Attachment.Name != seal.FileName {
		return seal.ErrUnsealed
	} else if m.Attachment != nil {
		file, err := t.remote.OpenAttachment(ctx, m.Ref)
		if err != nil {
			return err
		}
		defer file.Close()
		if envelope = file; file.Size <= mostDrained {
			defer func() { _, _ = io.Copy(io.Discard, file) }() // or else the connection is lost
		}
	}
	opened, address, err := t.key.OpenTip(envelope, t.stream, m.Attachment != nil)
	if err != nil {
		return err
	}
	t.address, t.proof, t.proofs[m.Ref] = address, opened.StreamProof(), opened.Proof
	name, key := opened.FileKey()
	t.noteTip(name, key, t.readersOf(opened))
	return use(opened)
}

// Save opens a file into a folder, and returns its path. It gets a name only once all of it is checked and on disk.
func (t *Thread) Save(ctx context.Context, ref inbox.Ref, into string) (string, error) {
	path, err := t.save(ctx, ref, into)
	if errors.Is(err, fs.ErrExist) { // another run has been quicker, so compare
		return t.save(ctx, ref, into)
	}
	return path, err
}

func (t *Thread) save(ctx context.Context, ref inbox.Ref, into string) (path string, _ error) {
	err := t.with(ctx, fileAt(ref), func(opened *seal.Opened) error {
		path = filepath.Join(into, inert.FileName(ref.Short().String(), string(opened.Name)))
		if _, err := os.Lstat(path); err != nil {
			return config.CopyNew(path, opened, 0o600)
		}
		if err := checkSame(path, opened); err != nil {
			return err
		}
		return config.SyncFound(path) // whoever put it there may have been killed before that
	})
	return path, err
}

// checkSame lets an interrupted run be repeated, and still never takes another file for the tip.
func checkSame(path string, content io.Reader) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	held, wanted := sha256.New(), sha256.New()
	_, heldErr := io.Copy(held, file)
	_, wantedErr := io.Copy(wanted, content)
	if err := errors.Join(heldErr, wantedErr); err != nil || bytes.Equal(held.Sum(nil), wanted.Sum(nil)) {
		return err
	}
	return fmt.Errorf("%s exists already, and is not this file", path)
}

// HasTip reports whether the stream holds one that this reporter can open.
func (t *Thread) HasTip(ctx context.Context) (bool, error) {
	unread := t.openTips(ctx, false)
	if len(t.tips) > 0 {
		return true, nil
	}
	return false, unread
}

// openTips opens the heads of all the tips that it can, or only of the first. Its error names one that it could not read.
func (t *Thread) openTips(ctx context.Context, all bool) (unread error) {
	for m, err := range Messages(ctx, t.remote, t.stream) {
		if known, found := t.recall(m); found && (known.Envelope == "" || t.address != seal.ReturnAddress{}) { // the index has no address
			continue
		} else if err == nil {
			err = t.with(ctx, m, func(*seal.Opened) error { return nil })
		}
		if err == nil && !all {
			break
		} else if err != nil && !errors.Is(err, seal.ErrRejected) && !errors.Is(err, inbox.ErrNotFound) {
			unread, t.lacksTips = err, true
		}
	}
	return unread
}
