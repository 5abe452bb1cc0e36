package reporter

import (
	"bytes"
	"cmp"
	"context"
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
	KindTip   Kind = "tip"
	KindReply Kind = "reply"
	KindNote  Kind = "note"
)

var errUnknownWriter = fmt.Errorf("it is signed by nobody in the invitation that you last checked%.0w", seal.ErrRejected)

// Entry is a tip, a reply or a colleague's note.
type Entry struct {
	Kind Kind
	Ref  inbox.Ref
	Time time.Time
	Item
	By     string       // a reporter. It may be unknown for a reply's file.
	Hidden error        // why it is not shown
	Reply  *inbox.Reply // or nil
	Note   *Note        // or nil

	after inbox.Place // the place of a tip, or of the tip that it follows
	name  string      // which outlasts a restore
}

func (e Entry) isRejected() bool { return errors.Is(e.Hidden, seal.ErrRejected) }

func (e Entry) isNewsTo(reporter string) bool {
	switch e.Kind {
	case KindTip:
		return !e.Repeat
	case KindNote:
		return e.By != reporter && (len(e.Text) > 0 || e.Note.Owner == reporter)
	}
	return e.By != reporter && e.By != ""
}

// History is all of a stream, oldest first.
type History struct {
	Entries []Entry
	Unread  error // why some may be missing, or hidden only for now
}

// History opens all of the stream that it can.
func (t *Thread) History(ctx context.Context) History {
	return t.historyOf(ctx, inbox.Stream{Messages: -1, ReplyBytes: -1}, nil)
}

// historyOf asks only for what a stream's summary and first messages leave open.
func (t *Thread) historyOf(ctx context.Context, stream inbox.Stream, start []inbox.Message) (h History) {
	if int64(len(start)) == stream.Messages {
		for _, m := range start {
			t.addTip(ctx, &h, m)
		}
	} else {
		for m, err := range Messages(ctx, t.remote, t.stream) {
			if err == nil {
				t.addTip(ctx, &h, m)
			}
			h.missed(err)
		}
	}
	if stream.ReplyBytes != 0 {
		replies, err := Replies(ctx, t.remote, t.stream)
		h.missed(err)
		for _, reply := range replies {
			e := Entry{Kind: KindReply, Ref: reply.Ref, Time: reply.Time, Reply: &reply, after: reply.After, name: reply.ID.String()}
			e.Item, e.By, e.Hidden = t.OpenReply(reply)
			h.Entries = append(h.Entries, e)
		}
	}
	for _, note := range t.notes {
		if note.By != "" && (note.Text != "" || note.Turn > 0) {
			e := Entry{Kind: KindNote, Ref: note.Ref, Time: note.Written, By: note.By, Item: Item{Text: []byte(note.Text)}, Note: &note, after: note.After, name: note.Envelope}
			h.Entries = append(h.Entries, e)
		}
	}
	slices.SortStableFunc(h.Entries, func(a, b Entry) int { return cmp.Or(cmp.Compare(a.after, b.after), cmp.Compare(a.rank(), b.rank())) })
	return h
}

// rank orders what follows one tip. The inbox rounds a reply's time down, so a note follows the replies that its writer had seen.
func (e Entry) rank() uint64 {
	switch e.Kind {
	case KindReply:
		return 2 * e.Reply.Number
	case KindNote:
		return 2*e.Note.AfterReply + 1
	}
	return 0
}

func (t *Thread) addTip(ctx context.Context, h *History, m inbox.Message) {
	e := Entry{Kind: KindTip, Ref: m.Ref, Time: m.Time, after: m.Ref.Place(), name: m.ID.String()}
	if e.Item, e.Hidden = t.Open(ctx, m); errors.Is(e.Hidden, inbox.ErrForbidden) {
		e.Hidden = seal.ErrUnsealed
	} else if errors.Is(e.Hidden, inbox.ErrNotFound) { // a colleague has just deleted it
		return
	} else if !e.isRejected() {
		h.missed(e.Hidden)
	}
	h.Entries = append(h.Entries, e)
}

func (h *History) missed(err error) { h.Unread = cmp.Or(h.Unread, err) }

// OpenReply returns what this reporter or a colleague has sent, and who has. Of a file that no note names, it knows only the envelope's size.
func (t *Thread) OpenReply(reply inbox.Reply) (_ Item, by string, _ error) {
	if file := reply.Attachment; file != nil && !seal.IsFileName(file.Name) {
		return Item{}, "", seal.ErrUnsealed
	} else if file != nil {
		if i := slices.IndexFunc(t.notes, func(n Note) bool { return n.By != "" && n.File != nil && n.Sealed == file.Name }); i >= 0 {
			return Item{File: t.notes[i].File}, t.notes[i].By, nil
		}
		return Item{File: &inbox.Attachment{Size: file.Size}}, "", nil
	}
	opened, err := t.key.OpenAnyReply(bytes.NewReader(reply.Body), t.stream)
	if err != nil {
		return Item{}, "", err
	} else if by = t.colleagues.Writer(opened); by == "" {
		return Item{}, "", errUnknownWriter
	}
	item, err := itemOf(opened, nil)
	if err != nil {
		return Item{}, "", err
	}
	t.keepKey(opened)
	return item, by, nil
}
