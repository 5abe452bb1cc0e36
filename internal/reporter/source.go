package reporter

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"

	"lanternpost/inbox"
	"lanternpost/internal/base/inert"
	"lanternpost/internal/seal"
)

const (
	previewBytes = 200
	// searchBytes is how much of each text a search covers, and sourceBytes how much of all of a source's.
	searchBytes, sourceBytes = 16 << 10, 256 << 10
)

// Source is what the index has of one stream.
type Source struct {
	Stream   inbox.Stream
	Stale    bool     // it has to be read again
	Own      bool     // it holds a tip or a reply for this reporter
	Foreign  bool     // it holds a message that is not for this reporter
	Unsealed bool     // it holds a message that only the inbox's operator can read
	Preview  string   // the start of the latest tip
	Words    string   // its texts and files' names, in lower case
	Mark     string   // its History's
	News     []string // the names of all that others have written
	Seen     []string // the News that the reporter has been shown
}

func sourceOf(stream inbox.Stream, history History, reporter string) *Source {
	source := &Source{Stream: stream, Stale: history.Unread != nil, Mark: history.Mark()}
	var words strings.Builder
	for _, e := range slices.Backward(history.Entries) {
		if e.Hidden != nil {
			source.Foreign = source.Foreign || e.Kind == KindTip && e.isRejected()
			source.Unsealed = source.Unsealed || e.Kind == KindTip && errors.Is(e.Hidden, seal.ErrUnsealed)
			continue
		}
		text := inert.Decode(e.Text)
		if e.File != nil {
			text = e.File.Name
		}
		if words.Len() < sourceBytes {
			words.WriteString(strings.ToLower(cut(text, searchBytes)) + "\n")
		}
		if e.Kind == KindTip && e.File == nil && source.Preview == "" {
			source.Preview = strings.Clone(cut(strings.TrimSpace(text), previewBytes))
		}
		source.Own = source.Own || e.Kind == KindTip || e.Kind == KindReply && e.By == reporter
		if e.isNewsTo(reporter) {
			source.News = append(source.News, e.name)
		}
	}
	if source.Words = words.String(); !source.Own && !source.Foreign { // a file that no note names may be anyone's
		source.Own = slices.ContainsFunc(history.Entries, func(e Entry) bool { return e.Kind == KindReply && e.By == "" && e.Hidden == nil })
	}
	for _, e := range slices.Backward(history.Entries) {
		if source.Preview == "" && e.Kind == KindTip && e.File != nil {
			source.Preview = "File: " + cut(e.File.Name, previewBytes)
		}
	}
	return source
}

func cut(text string, most int) string { return strings.ToValidUTF8(text[:min(len(text), most)], "") }

// Unread counts what others have written that the reporter has not been shown.
func (s *Source) Unread() (unread int) {
	for _, name := range s.News {
		if _, seen := slices.BinarySearch(s.Seen, name); !seen {
			unread++
		}
	}
	return unread
}

// Mark changes whenever the reporter's tips in the stream do.
func (h History) Mark() string {
	var tips []inbox.Ref
	for _, e := range h.Entries {
		if e.Kind == KindTip && e.Hidden == nil {
			tips = append(tips, e.Ref)
		}
	}
	sum := sha256.Sum256(fmt.Append(nil, tips))
	return fmt.Sprintf("%x", sum[:8])
}

// Listed is a source, with the colleague who has taken it, if any.
type Listed struct {
	*Source
	Owner string
}

// Sources returns those that are this reporter's, the latest first, and how many streams hold only other messages.
func (d *Desk) Sources() (own []Listed, others int) {
	d.mu.Lock()
	for id, source := range d.index.Sources {
		if source.Own {
			own = append(own, Listed{source, lastTurn(d.board.about[id]).Owner})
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

// SetSeen records what a reporter has been shown of a stream. With an empty History, all of it is unread again.
func (d *Desk) SetSeen(id inbox.StreamID, shown History) {
	seen := sourceOf(inbox.Stream{}, shown, d.Name()).News
	slices.Sort(seen)
	if known := d.Source(id); known == nil || slices.Equal(known.Seen, seen) {
		return
	}
	d.change(func() {
		if known := d.index.Sources[id]; known != nil {
			marked := *known
			marked.Seen, d.index.Sources[id] = seen, &marked
		}
	})
}
