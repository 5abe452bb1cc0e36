package reporter

import (
	"bytes"
	"context"
	"errors"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/go-json-experiment/json"

	"lanternpost/inbox"
	"lanternpost/internal/seal"
)

// Said is what a reporter tells colleagues about a source. It travels sealed in inbox.NotesStream, so the operator does not see which source.
type Said struct {
	About inbox.StreamID `json:"about"`
	// StreamProof shows that its writer had opened a tip of that stream.
	StreamProof string `json:"proof,omitzero"`

	Written    time.Time   `json:"written"`
	After      inbox.Place `json:"after,omitzero"`       // the last tip that its writer had seen
	AfterReply uint64      `json:"after_reply,omitzero"` // and the last reply
	Text       string      `json:"text,omitzero"`

	// A Turn, counted from 1, says who has the source from now on, if anyone.
	Turn   uint64   `json:"turn,omitzero"`
	Owner  string   `json:"owner,omitzero"`
	Handed []string `json:"handed,omitzero"` // the envelopes whose keys Owner was given
	// Retracts is the envelope of a turn of the same writer's that was refused. Not every token may withdraw one.
	Retracts string `json:"retracts,omitzero"`

	// Deleting has the sources of a [Claim], in place of About.
	Deleting []inbox.StreamID `json:"deleting,omitzero"`

	Keys    seal.FileKeys     `json:"keys,omitzero"`
	Writers map[string]string `json:"writers,omitempty"` // of those envelopes whose signers have left, and whom a new colleague never knew

	// A reporter cannot fetch a reply's file, so its writer says what the File is that the inbox calls Sealed.
	File   *inbox.Attachment `json:"file,omitzero"`
	Sealed string            `json:"sealed,omitzero"`
	Tag    string            `json:"tag,omitzero"` // under which it is posted
}

// Note is one reply of inbox.NotesStream. If this reporter cannot open it, it has only its Ref and Subject, and a claim the time at which it was first seen.
type Note struct {
	Ref     inbox.Ref
	Subject seal.Subject
	Said
	Signer   seal.CardID // empty for a key that has never been a colleague's
	To       []seal.CardID
	Envelope string
	FileKey  []byte
	Proof    string
}

func isSameNote(a, b Note) bool { return a.Ref == b.Ref && a.Envelope == b.Envelope }

// board is the notes, by what they are for. It never changes.
type board struct {
	about map[inbox.StreamID][]Note
	keys  seal.HandedKeys

	unopened []Note // those for others
}

func newBoard(notes []Note) *board {
	b := &board{about: map[inbox.StreamID][]Note{}, keys: seal.HandedKeys{}}
	for _, note := range notes {
		for envelope, key := range note.Keys {
			b.keys[envelope] = append(b.keys[envelope], key)
		}
		if note.Envelope == "" {
			b.unopened = append(b.unopened, note)
		}
		for _, id := range note.Deleting[:min(len(note.Deleting), MostClaimed)] {
			b.about[id] = append(b.about[id], note)
		}
		if note.Envelope != "" && note.Deleting == nil {
			b.about[note.About] = append(b.about[note.About], note)
		}
	}
	return b
}

// hasNewNotes costs only one small call while nobody has written any.
func (d *Desk) hasNewNotes(ctx context.Context) (bool, error) {
	d.mu.Lock()
	var read uint64 // all the notes up to this number
	stream, notes := d.index.Sources[inbox.NotesStream], d.index.Notes
	if stream != nil && !stream.Stale {
		if read = stream.Stream.Replies; len(notes) > 0 {
			read = max(read, notes[len(notes)-1].Ref.Number)
		}
	}
	d.mu.Unlock()
	later, err := d.othersNotesAfter(ctx, read)
	return len(later) > 0 || read == 0 && len(notes) > 0, err
}

// othersNotesAfter leaves out the reporter's own claims, or else deleting many sources would fetch all notes for each.
func (d *Desk) othersNotesAfter(ctx context.Context, number uint64) ([]inbox.Reply, error) {
	later, err := repliesAfter(ctx, d.Remote, inbox.NotesStream, number)
	if errors.Is(err, inbox.ErrNotFound) || isDamage(err) {
		err = nil
	}
	return slices.DeleteFunc(later, func(reply inbox.Reply) bool { return d.isOwnClaim(d.openNote(reply, nil)) }), err
}

func (d *Desk) isOwnClaim(note Note) bool { return note.Deleting != nil && note.Signer == d.me }

// readChangedNotes is readNewNotes that also notices if the inbox has gone back, and has given the notes' numbers anew.
func (d *Desk) readChangedNotes(ctx context.Context) error {
	d.mu.Lock()
	notes := d.index.Notes
	d.mu.Unlock()
	var last inbox.Ref
	for _, note := range notes {
		if !d.isOwnClaim(note) {
			last = note.Ref
		}
	}
	later, err := d.othersNotesAfter(ctx, max(last.Number, 1)-1)
	if err != nil || len(later) == 0 && last.Number == 0 || len(later) == 1 && later[0].Ref == last {
		return err
	}
	return d.ReadNotes(ctx)
}

func (d *Desk) readNewNotes(ctx context.Context) error {
	if has, err := d.hasNewNotes(ctx); !has || err != nil {
		return err
	}
	return d.ReadNotes(ctx)
}

// notesPatience keeps another shard's trouble from hiding a source.
const notesPatience = 2 * time.Second

// Open returns a stream with the latest notes, if those come soon, and all that can be read of it. The index then agrees on who has it.
func (d *Desk) Open(ctx context.Context, id inbox.StreamID) (*Thread, History) {
	soon, cancel := context.WithTimeout(ctx, notesPatience)
	defer cancel()
	_ = d.readNewNotes(soon) // a look tells of any failure
	t := d.Thread(id)
	history := t.History(ctx)
	_, owner := t.Turn()
	d.changeIf(func() bool {
		known := d.index.Sources[id]
		if known == nil || !known.Stale || known.TakenBy == owner || history.Unread != nil || !slices.EqualFunc(t.notes, d.board.about[id], isSameNote) {
			return false
		}
		taken := *known
		taken.TakenBy, d.index.Sources[id] = owner, &taken
		return true
	})
	return t, history
}

// ReadNotes fetches the colleagues' notes, and opens the new ones.
func (d *Desk) ReadNotes(ctx context.Context) error {
	d.noting.Lock()
	defer d.noting.Unlock()
	replies, err := Replies(ctx, d.Remote, inbox.NotesStream)
	if err != nil && !errors.Is(err, inbox.ErrNotFound) && !isDamage(err) { // or else there is none, or the rest are sound
		return err
	}
	d.mu.Lock()
	earlier, before := d.index.Notes, d.board
	d.mu.Unlock()
	known := map[inbox.Ref]Note{}
	for _, note := range earlier {
		known[note.Ref] = note
	}
	notes, after := make([]Note, len(replies)), before
	for again := true; again; { // a note's keys may open earlier notes
		keys := after.keys
		for i, reply := range replies {
			var tried bool
			if notes[i], tried = known[reply.Ref]; !tried || notes[i].Envelope == "" && after != before && notes[i].Written.IsZero() { // no key of a claim is needed
				notes[i] = d.openNote(reply, keys)
				known[reply.Ref] = notes[i]
			}
		}
		after = newBoard(notes)
		again = !maps.EqualFunc(after.keys, keys, func(a, b [][]byte) bool { return slices.EqualFunc(a, b, bytes.Equal) })
	}
	if slices.EqualFunc(earlier, notes, isSameNote) {
		return nil
	}
	d.change(func() {
		d.index.Notes, d.board = notes, after
		d.hasDropped = d.hasDropped || len(earlier) > len(notes) || !slices.EqualFunc(earlier, notes[:len(earlier)], func(a, b Note) bool { return a.Ref == b.Ref })
		for _, note := range slices.Concat(earlier, notes) {
			if note.Envelope != "" && !slices.EqualFunc(before.about[note.About], after.about[note.About], isSameNote) {
				d.markStale(note.About)
			}
		}
	})
	return nil
}

func (d *Desk) openNote(reply inbox.Reply, handed seal.HandedKeys) Note {
	unopened := Note{Ref: reply.Ref, Subject: seal.SubjectOf(reply.Body)}
	if unopened.Subject.Is(claimSubject) {
		unopened.Written = time.Now().UTC().Truncate(time.Second)
	}
	opened, err := d.key.With(handed).OpenNote(bytes.NewReader(reply.Body), inbox.NotesStream)
	if err != nil {
		return unopened
	}
	known := d.everyone()
	note := Note{Ref: reply.Ref, Subject: unopened.Subject, Signer: known.Writer(opened), To: known.Readers(opened), Proof: opened.Proof}
	if text, err := io.ReadAll(opened); err != nil || json.Unmarshal(text, &note.Said) != nil {
		return unopened
	}
	note.Envelope, note.FileKey = opened.FileKey()
	return note
}

// post seals a note for some colleagues. Under the same key, it is saved only once.
func (t *Thread) post(ctx context.Context, key string, said Said, readers seal.Cards) error {
	readers, err := t.desk.mayGet(ctx, readers)
	if err != nil {
		return err
	}
	if _, err = t.postFor(ctx, key, said, readers); errors.Is(err, inbox.ErrConflict) {
		return nil // it is there, in another envelope
	}
	return err
}

// postFor takes the readers as they are.
func (t *Thread) postFor(ctx context.Context, key string, said Said, readers seal.Cards) (Note, error) {
	text, err := json.Marshal(said)
	var envelope bytes.Buffer
	if err := errors.Join(err, t.key.SealNote(&envelope, inbox.NotesStream, readers, bytes.NewReader(text), said.subject())); err != nil {
		return Note{}, err
	}
	tag := t.key.Tag("note " + said.About.String() + key + " " + said.Text)
	if said.Deleting != nil {
		tag = inbox.ClaimKey + tag
	}
	ref, err := t.remote.Post(ctx, inbox.Outgoing{Stream: inbox.NotesStream, Key: tag, Body: envelope.Bytes()})
	if err != nil {
		return Note{}, err
	}
	return t.desk.openNote(inbox.Reply{Ref: ref, Body: envelope.Bytes()}, nil), nil
}
