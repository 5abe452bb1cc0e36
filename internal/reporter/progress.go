package reporter

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"lanternpost/inbox"
	"lanternpost/internal/base/inert"
	"lanternpost/internal/seal"
)

// A stream with more than shortTips messages, or more than shortBytes of texts, is not read again from its start when it grows.
const shortTips, shortBytes = 16, 1 << 20

// progress is how far the index has read a long stream's messages. It is never changed.
type progress struct {
	Tips       []knownTip
	Unfinished bool
	Turns      int    // how often it has been gone on with, since it was last finished
	Began      uint64 // the stream's sum when it was read from its start
	Handed     string // names the hand-overs with whose keys it was read
	Proof      string // the stream's

	WordBytes     int // of the Source's Words, which are the tips'
	PreviewIsText bool
}

// knownTip is all that opening a message has shown, but for its text.
type knownTip struct {
	Ref      inbox.Ref
	ID       inbox.MessageID
	Size     int64             // of a file's envelope, which is never empty
	File     *inbox.Attachment // within that
	Rejected int               // its place in rejections, counted from 1
	Failed   bool              // so it is tried again

	Envelope string // if its head has opened
	Key      []byte
	Proof    string
	ForAll   bool
	Readers  []seal.CardID // unless it is that
	likeness
}

var rejections = []error{seal.ErrUnsealed, seal.ErrForOthers, seal.ErrForged}

// handed names the notes that hold keys, since a tip that did not open may do so with new ones.
func (t *Thread) handed() string {
	sum := sha256.New()
	for _, note := range t.notes {
		if note.Keys != nil {
			fmt.Fprintln(sum, note.Ref)
		}
	}
	return fmt.Sprintf("%.8x", sum.Sum(nil))
}

// earlier returns the index's progress in the stream, if that still holds.
func (t *Thread) earlier() *progress {
	if t.source == nil || t.source.Progress == nil || t.source.Progress.Handed != t.handed() {
		return nil
	}
	return t.source.Progress
}

// recall takes a file's head from the index, which spares a download. A repeat counts as one only after its first.
func (t *Thread) recall(m inbox.Message) (_ knownTip, found bool) {
	if t.recalled == nil {
		t.recalled = map[inbox.Ref]*knownTip{}
		if earlier := t.earlier(); earlier != nil {
			for i, tip := range earlier.Tips {
				if tip.Size > 0 && !tip.Failed {
					t.recalled[tip.Ref] = &earlier.Tips[i]
				}
			}
		}
	}
	tip := t.recalled[m.Ref]
	if tip == nil {
		return knownTip{}, false
	} else if _, hasFirst := t.proofs[tip.First]; tip.First != (inbox.Ref{}) && !hasFirst {
		return knownTip{}, false
	}
	t.restore(*tip)
	return *tip, true
}

// restore leaves the Thread as if it had opened a tip.
func (t *Thread) restore(tip knownTip) {
	if tip.Envelope == "" {
		return
	}
	readers := tip.Readers
	if tip.ForAll {
		readers = t.everyoneIDs()
	}
	t.proof, t.proofs[tip.Ref] = t.source.Progress.Proof, tip.Proof
	t.noteTip(tip.Envelope, tip.Key, readers)
	t.repeats.restore(tip.Ref, tip.likeness)
}

func (t *Thread) everyoneIDs() []seal.CardID {
	if t.knownIDs == nil {
		for _, card := range t.known {
			t.knownIDs = append(t.knownIDs, card.ID())
		}
	}
	return t.knownIDs
}

// learn opens a message, or recalls it. The text is decoded.
func (t *Thread) learn(ctx context.Context, m inbox.Message) (tip knownTip, text string, _ error) {
	if tip, found := t.recall(m); found {
		return tip, "", tip.rejection()
	}
	tip = knownTip{Ref: m.Ref, ID: m.ID}
	if m.Attachment != nil {
		tip.Size = m.Attachment.Size
	}
	item, err := t.open(ctx, m, mostCompared, func(opened *seal.Opened, like likeness) {
		tip.Envelope, tip.Key = opened.FileKey()
		tip.Proof, tip.likeness = opened.Proof, like
		if tip.ForAll = slices.Equal(t.tips[tip.Envelope], t.everyoneIDs()); !tip.ForAll {
			tip.Readers = t.tips[tip.Envelope]
		}
	})
	if errors.Is(err, inbox.ErrForbidden) {
		err = seal.ErrUnsealed
	}
	tip.File, tip.Rejected = item.File, 1+slices.IndexFunc(rejections, func(cause error) bool { return errors.Is(err, cause) })
	tip.Failed = err != nil && tip.Rejected == 0
	return tip, inert.Decode(item.Text), err
}

func (tip knownTip) rejection() error {
	if tip.Rejected == 0 {
		return nil
	}
	return rejections[tip.Rejected-1]
}

// readOn goes on with a stream's messages from where the index has stopped, until they end or its time is up. It always gets somewhere.
func (t *Thread) readOn(ctx context.Context, stream inbox.Stream, until time.Time) (h History, now *progress) {
	earlier := t.earlier()
	if earlier != nil && (stream.Messages < t.source.Stream.Messages || stream.Bytes-stream.ReplyBytes < t.source.Stream.Bytes-t.source.Stream.ReplyBytes) {
		earlier = nil // something has been deleted
	}
	now, after := &progress{Began: inbox.StreamSum(stream), Handed: t.handed()}, inbox.Ref{}
	if earlier != nil {
		now.Began, now.Turns, after = earlier.Began, earlier.Turns+1, t.resume(ctx, &h, earlier)
	}
	var textBytes int
	for page, err := range pagesAfter(ctx, t.remote, t.stream, after) {
		if err != nil {
			h.missedTips(err)
			break
		}
		for _, m := range page {
			t.addTip(ctx, &h, m)
			if textBytes += len(m.Body); m.Attachment != nil && time.Now().After(until) {
				break
			}
		}
		if time.Now().After(until) {
			now.Unfinished = h.last().Place() < stream.Newest
			break
		}
	}
	listed := int64(len(slices.DeleteFunc(slices.Clone(h.tips), func(tip knownTip) bool { return tip.Ref.Place() > stream.Newest })))
	if !now.Unfinished && earlier != nil && h.unlisted == nil && listed != stream.Messages && now.Began != inbox.StreamSum(stream) {
		t.gist = gist{} // one has gone and another has come, so it begins again
		return History{}, &progress{Unfinished: true, Began: inbox.StreamSum(stream), Handed: now.Handed}
	} else if !now.Unfinished && earlier == nil && len(h.tips) <= shortTips && textBytes <= shortBytes {
		return h, nil
	} else if !now.Unfinished {
		now.Turns = 0
	}
	now.Tips, now.Proof, now.WordBytes, now.PreviewIsText = h.tips, t.proof, t.gist.words.Len(), t.gist.lastText != ""
	return h, now
}

// resume fills a History with the tips that the index has read, and returns the last.
func (t *Thread) resume(ctx context.Context, h *History, earlier *progress) (last inbox.Ref) {
	t.gist.resume(t.source.Words[:min(earlier.WordBytes, len(t.source.Words))], t.source.Wordy && earlier.WordBytes >= len(t.source.Words), t.source.Partial)
	if preview := t.source.Preview; earlier.PreviewIsText {
		t.gist.lastText = preview
	} else {
		t.gist.lastFile = preview
	}
	for _, tip := range earlier.Tips {
		if last = tip.Ref; tip.Failed {
			t.addTip(ctx, h, inbox.Message{Ref: tip.Ref, ID: tip.ID, Attachment: &inbox.Attachment{Name: seal.FileName, Size: tip.Size}})
		} else {
			t.restore(tip)
			h.add(tip, time.Time{}, tip.rejection())
		}
	}
	return last
}

func (h *History) last() inbox.Ref {
	if len(h.tips) == 0 {
		return inbox.Ref{}
	}
	return h.tips[len(h.tips)-1].Ref
}

// gist is what the list and a search have of a source.
type gist struct {
	vocabulary
	lastText, lastFile string // of the tips
}

func (g *gist) addTip(text string, file *inbox.Attachment) {
	if file != nil {
		text, g.lastFile = file.Name, "File: "+cut(file.Name, previewBytes)
	} else {
		g.lastText = cmp.Or(strings.Clone(cut(strings.TrimSpace(text), previewBytes)), g.lastText)
	}
	g.add(text)
}
