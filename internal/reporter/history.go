package reporter

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"lanternpost/inbox"
	"lanternpost/internal/seal"
)

// Kind says what an Entry is.
type Kind string

// The kinds of entries.
const (
	KindTip    Kind = "tip"
	KindReply  Kind = "reply"
	KindNote   Kind = "note"
	KindTurn   Kind = "turn"   // a change of hands
	KindKeys   Kind = "keys"   // a hand-over that lost to another change of hands, and still opened the tips
	KindUnsent Kind = "unsent" // a file that this reporter began to send, and that the inbox has not saved
)

var errUnknownWriter = fmt.Errorf("it is signed by nobody in the invitation that you last checked%.0w", seal.ErrRejected)

// A History keeps at most searchBytes of each tip's text, and only previewBytes once it has historyBytes of them.
const historyBytes = 4 << 20

// Entry is a tip, a reply or a colleague's note.
type Entry struct {
	Kind Kind
	Ref  inbox.Ref
	Name string // which outlasts a restore
	Time time.Time
	Item
	Author
	IsCut    bool         // [Thread.Text] has the rest
	Namesake bool         // it may repeat an earlier file, and was too large to compare
	Hidden   error        // why it is not shown
	Reply    *inbox.Reply // or nil
	Note     *Note        // or nil

	after inbox.Place // the place of a tip, or of the tip that it follows
	isOwn bool        // it is a tip that this reporter may delete
	from  string      // who had the source before a change of hands
}

// Author is the reporter who has signed a reply or a note. That may be unknown for a reply's file.
type Author struct {
	By       string
	Former   bool // the key is no longer a colleague's
	Outsider bool // nothing shows that they could read any of the source's tips
}

func (e Entry) isRejected() bool { return errors.Is(e.Hidden, seal.ErrRejected) }

func (e Entry) isWaiting() bool { return e.Kind == KindReply && !e.Reply.Taken }

// IsNewsTo reports whether an entry is unread until the reporter has seen it.
func (e Entry) IsNewsTo(reporter string) bool {
	switch {
	case e.Hidden != nil:
		return e.Kind == KindNote // it may be a new colleague's Take
	case e.Kind == KindTip:
		return !e.Repeat
	case e.Kind == KindTurn || e.Kind == KindKeys:
		return e.By != reporter && (e.Note.Owner == reporter || e.from == reporter)
	}
	return e.By != reporter && e.By != ""
}

// History is all of a stream, oldest first.
type History struct {
	Entries []Entry
	Unread  error // why some may be missing, or hidden only for now

	unlisted  error // why some tips may be missing
	tips      []knownTip
	textBytes int
}

// Mark names the tips that a deletion would take, the replies that it may withdraw, and the notes beside them.
func (h History) Mark() string {
	sum := sha256.New()
	for _, e := range h.Entries {
		if e.isOwn || e.Kind == KindNote || e.Kind == KindReply || e.Hidden == nil && e.Kind != KindUnsent {
			fmt.Fprintln(sum, e.Kind, e.Ref)
		}
	}
	return fmt.Sprintf("%.8x", sum.Sum(nil))
}

// History opens all of the stream that it can.
func (t *Thread) History(ctx context.Context) History {
	h := t.readAll(ctx)
	t.addUnsent(ctx, &h)
	h.sort()
	return h
}

func (t *Thread) readAll(ctx context.Context) (h History) {
	for m, err := range Messages(ctx, t.remote, t.stream) {
		if err != nil {
			h.missedTips(err)
		} else {
			t.addTip(ctx, &h, m)
		}
	}
	t.lacksTips = h.Unread != nil
	t.addAnswers(ctx, &h, true)
	return h
}

// addAnswers completes a History that has its tips.
func (t *Thread) addAnswers(ctx context.Context, h *History, hasReplies bool) {
	for i, e := range h.Entries { // any of a source's reporters may delete a file that nobody can open
		h.Entries[i].isOwn = e.isOwn || t.proof != "" && isDamage(e.Hidden)
	}
	if hasReplies {
		replies, err := Replies(ctx, t.remote, t.stream)
		h.missed(err)
		for _, reply := range replies {
			e := Entry{Kind: KindReply, Ref: reply.Ref, Name: reply.ID.String(), Time: reply.Time, Reply: &reply, after: reply.After}
			e.Item, e.Author, e.Hidden = t.OpenReply(reply)
			h.Entries = append(h.Entries, e)
		}
	}
	for _, note := range t.standing().notes {
		t.addNote(h, note)
	}
	h.sort()
}

func (h History) sort() {
	slices.SortStableFunc(h.Entries, func(a, b Entry) int { return cmp.Or(cmp.Compare(a.after, b.after), cmp.Compare(a.rank(), b.rank())) })
}

// rank orders what follows one tip. The inbox rounds a reply's time down, so a note follows the replies that its writer had seen.
func (e Entry) rank() uint64 {
	if e.Reply != nil {
		return 2 * e.Reply.Number
	} else if e.Note != nil {
		return 2*e.Note.AfterReply + 1
	}
	return 0
}

func (t *Thread) addTip(ctx context.Context, h *History, m inbox.Message) {
	tip, text, err := t.learn(ctx, m)
	if errors.Is(err, inbox.ErrNotFound) { // a colleague has just deleted it
		return
	} else if err == nil {
		t.gist.addTip(text, tip.File)
	} else if tip.Failed {
		h.missed(err)
	}
	most := searchBytes
	if h.textBytes >= historyBytes {
		most = previewBytes
	}
	e := h.add(tip, m.Time, err)
	if e.IsCut = len(text) > most; e.IsCut {
		text = cut(text, most)
	}
	e.Text = []byte(text)
	h.textBytes += len(text)
}

func (h *History) add(tip knownTip, saved time.Time, hidden error) *Entry {
	h.tips = append(h.tips, tip)
	h.Entries = append(h.Entries, Entry{
		Kind: KindTip, Ref: tip.Ref, Name: tip.ID.String(), Time: saved, Item: Item{File: tip.File, Repeat: tip.First != inbox.Ref{}, First: tip.First},
		Namesake: tip.Namesake, Hidden: hidden, after: tip.Ref.Place(), isOwn: tip.Envelope != "" && !tip.Failed,
	})
	return &h.Entries[len(h.Entries)-1]
}

// addNote passes over a stranger's in silence, unless that could read a tip, as a new colleague can.
func (t *Thread) addNote(h *History, note weighedNote) {
	e := t.entryOf(note)
	switch {
	case note.inEffect:
		e.Kind, e.from = KindTurn, note.from
	case note.opens:
		e.Kind = KindKeys
	case note.by == "" && (note.Text != "" || note.Turn > 0) && seal.ProvesStream([]string{note.StreamProof}, t.stream):
		e.Kind, e.Author, e.Hidden = KindNote, Author{}, errUnknownWriter
	case note.by != "" && note.Text != "":
		e.Kind, e.Text = KindNote, []byte(note.Text)
	default:
		return
	}
	h.Entries = append(h.Entries, e)
}

func (t *Thread) entryOf(note weighedNote) Entry {
	author := Author{note.by, !t.isColleague(note.Signer), !note.counts}
	return Entry{Ref: note.Ref, Name: note.Envelope, Time: note.Written, Author: author, Note: &note.Note, after: note.After}
}

func (t *Thread) isColleague(id seal.CardID) bool {
	return slices.ContainsFunc(t.desk.Colleagues, func(c seal.Card) bool { return c.ID() == id })
}

func (h *History) missedTips(err error) {
	h.unlisted = err
	h.missed(err)
}

// missed lets no lasting damage hide a failure that a second try may not meet.
func (h *History) missed(err error) {
	if h.Unread == nil || err != nil && isDamage(h.Unread) {
		h.Unread = err
	}
}

// OpenReply returns what this reporter or a colleague has sent, and who has. Of a file that no note names, it knows only the envelope's size.
func (t *Thread) OpenReply(reply inbox.Reply) (Item, Author, error) {
	if file := reply.Attachment; file != nil && !seal.IsFileName(file.Name) {
		return Item{}, Author{}, seal.ErrUnsealed
	} else if file != nil {
		for _, note := range t.standing().notes {
			if note.counts && note.File != nil && note.Sealed == file.Name {
				return Item{File: note.File}, t.entryOf(note).Author, nil
			}
		}
		return Item{File: &inbox.Attachment{Size: file.Size}}, Author{}, nil
	}
	opened, err := t.key.OpenAnyReply(bytes.NewReader(reply.Body), t.stream)
	if err != nil {
		return Item{}, Author{}, err
	}
	signer := t.known.Writer(opened)
	envelope, key := opened.FileKey()
	author := Author{By: cmp.Or(signer.Name(), t.standing().writers[envelope]), Former: !t.isColleague(signer)}
	if author.By == "" {
		return Item{}, Author{}, errUnknownWriter
	}
	item, err := itemOf(opened, nil)
	if err != nil {
		return Item{}, Author{}, err
	} else if t.keys[envelope] = key; author.Former {
		t.formerWriters[envelope] = author.By
	}
	return item, author, nil
}
