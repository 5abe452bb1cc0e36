package reporter

import (
	"cmp"
	"errors"
	"slices"
	"strings"
	"unicode/utf8"

	"lanternpost/inbox"
	"lanternpost/internal/base/inert"
	"lanternpost/internal/seal"
)

const previewBytes = 200

// Source is what the index has of one stream.
type Source struct {
	Stream   inbox.Stream
	Stale    bool     // it has to be read again
	Own      bool     // it holds a tip or a reply for this reporter
	Foreign  bool     // it holds a message that is not for this reporter
	Unsealed bool     // it holds a message that only the inbox's operator can read
	Preview  string   // the start of the latest tip
	Words    string   // the distinct WordsOf its texts and files' names
	Trimmed  bool     // to make room for other sources' words
	Wordy    bool     // there are too many of those, so the latest are left out
	Partial  bool     // a text is longer than a search covers
	TakenBy  string   // a colleague, or ""
	Mark     string   // its History's
	Extent            // of what that covers
	News     []string // the names of all that others have written
	Reading
	Progress *progress // or nil for a short stream

	notes []Note // with which it was read, until it is stored
}

// IsUnfinished reports whether the index has read only the stream's start so far.
func (s *Source) IsUnfinished() bool { return s != nil && s.Progress != nil && s.Progress.Unfinished }

// Extent counts what a deletion would take, and the replies that it would leave.
type Extent struct {
	Tips    int `json:"tips"`
	Files   int `json:"files"` // among those
	Waiting int `json:"waiting"`
}

// Extent counts a repeated tip once.
func (h History) Extent() (x Extent) {
	for _, e := range h.Entries {
		if e.isWaiting() {
			x.Waiting++
		} else if e.isOwn && !e.Repeat {
			if x.Tips++; e.File != nil {
				x.Files++
			}
		}
	}
	return x
}

func (t *Thread) sourceOf(stream inbox.Stream, history History, progress *progress) *Source {
	source, reporter := &Source{Stream: stream, Stale: history.Unread != nil, Mark: history.Mark(), Extent: history.Extent()}, t.desk.Name()
	_, source.TakenBy = t.Turn()
	source.Progress, source.notes = progress, t.notes
	source.Trimmed = progress != nil && t.source != nil && t.source.Trimmed && t.gist.full
	source.Stale = source.Stale || source.IsUnfinished()
	for _, e := range history.Entries {
		if e.IsNewsTo(reporter) {
			source.News = append(source.News, e.Name)
		}
		if e.Hidden != nil {
			source.Foreign = source.Foreign || e.Kind == KindTip && e.isRejected()
			source.Unsealed = source.Unsealed || e.Kind == KindTip && errors.Is(e.Hidden, seal.ErrUnsealed)
			continue
		}
		if e.Kind != KindTip && e.File != nil {
			t.gist.add(e.File.Name)
		} else if e.Kind != KindTip {
			t.gist.add(inert.Decode(e.Text))
			t.gist.cut = t.gist.cut || e.IsCut
		}
		source.Own = source.Own || e.Kind == KindTip || e.Kind == KindReply && e.By == reporter
	}
	source.Preview, source.Words, source.Wordy = cmp.Or(t.gist.lastText, t.gist.lastFile), strings.Clone(t.gist.words.String()), t.gist.full
	source.Partial = t.gist.cut
	if !source.Own && !source.Foreign { // a file that no note names may be anyone's
		source.Own = slices.ContainsFunc(history.Entries, func(e Entry) bool { return e.Kind == KindReply && e.By == "" && e.Hidden == nil })
	}
	return source
}

// cut returns the start of a text, and shows where that is not UTF-8.
func cut(text string, most int) string {
	if len(text) > most {
		for end := most; most > end-utf8.UTFMax+1 && !utf8.RuneStart(text[most]); {
			most--
		}
		text = text[:most]
	}
	return inert.ShowBytes(text)
}

// Listed is a source, with the colleague who has taken it, if any.
type Listed struct {
	*Source
	Owner string
}

// Sources returns those that are this reporter's, the latest first, and how many streams hold only other messages.
func (d *Desk) Sources() (own []Listed, others int) {
	d.mu.Lock()
	for _, source := range d.index.Sources {
		if source.Own {
			own = append(own, Listed{source, source.TakenBy})
		} else if source.Foreign && !source.Stale {
			others++
		}
	}
	d.mu.Unlock()
	slices.SortFunc(own, func(a, b Listed) int {
		if order := cmp.Or(b.Stream.Active.Compare(a.Stream.Active), cmp.Compare(b.Stream.Newest, a.Stream.Newest)); order != 0 {
			return order
		}
		return slices.Compare(a.Stream.ID[:], b.Stream.ID[:])
	})
	return own, others
}

// Unsealed returns the streams that hold a message which no reporter can read, as from a source without the invitation.
func (d *Desk) Unsealed() (streams []inbox.StreamID) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for id, source := range d.index.Sources {
		if source.Unsealed {
			streams = append(streams, id)
		}
	}
	return streams
}

// Source returns what the index has of a stream, or nil.
func (d *Desk) Source(id inbox.StreamID) *Source {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.index.Sources[id]
}
