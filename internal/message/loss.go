package message

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// LossError says what an inbox has lost of a stream. It wraps ErrLost. Replies that the
// source had yet to fetch may be lost too, and nobody is left who knows of those.
type LossError struct {
	// FirstMessage and LastMessage are the numbers of the messages that had a receipt and
	// are gone. Both are zero if none is.
	FirstMessage, LastMessage uint64
	// SomeMayRemain is set if the inbox has some of the messages between those two.
	SomeMayRemain bool
	// Files is how many attachments at least are gone. They are the last that were saved.
	Files uint64
	// EarlierMessages and EarlierFiles are set if others than those may be gone too, which takes a loss of about a hundred
	// or a state from an earlier release, or something that another copy of the state has sent.
	// Neither is set if the inbox shows that it has all of that kind. EarlierFiles is also set if a file is gone although a later one remains.
	EarlierMessages, EarlierFiles bool
	// RepliesMayRepeat is set if the source has ever had a reply. One that is not among the last hundred or so may come again.
	RepliesMayRepeat bool

	forgotten   Forgotten // zero unless it covers a recent item
	unlisted    kinds     // which of the Earlier flags are set only for what the state has no receipt for
	filesUnsure bool      // EarlierFiles is set alone, but no file is known to be gone for it
	allNamed    bool      // the range may reach beyond the recent list, though EarlierMessages is not set
}

// OwnLoss leaves out of a loss the doubt about what the state has no receipt for, and reports whether there was any.
// Its EarlierMessages then says whether the recent list may lack a message that is gone, even if the range names it.
func OwnLoss(loss LossError) (_ LossError, others bool) {
	loss.EarlierMessages, loss.EarlierFiles = loss.EarlierMessages && !loss.unlisted.messages, loss.EarlierFiles && !loss.unlisted.files
	loss.EarlierMessages, loss.allNamed = loss.EarlierMessages || loss.allNamed, false
	others, loss.unlisted, loss.filesUnsure = loss.unlisted.any(), kinds{}, loss.filesUnsure && loss.EarlierFiles
	return loss, others
}

// IsUnsure reports whether an item that a loss has taken from the recent list may be in the store all the same.
func IsUnsure(loss LossError, item Item) bool { return loss.forgotten.Covers(item) }

func (e *LossError) Error() string {
	var lost []string
	name := func(what string, earlier bool) {
		if earlier {
			what += " (perhaps earlier ones too)"
		}
		lost = append(lost, what)
	}
	switch {
	case e.SomeMayRemain:
		name(fmt.Sprintf("some of messages %d to %d", e.FirstMessage, e.LastMessage), e.EarlierMessages)
	case e.FirstMessage != e.LastMessage:
		name(fmt.Sprintf("messages %d to %d", e.FirstMessage, e.LastMessage), e.EarlierMessages)
	case e.FirstMessage != 0:
		name(fmt.Sprintf("message %d", e.FirstMessage), e.EarlierMessages)
	}
	switch {
	case e.Files > 1:
		name(fmt.Sprintf("the last %d files", e.Files), e.EarlierFiles)
	case e.Files == 1:
		name("the last file", e.EarlierFiles)
	case e.EarlierFiles && !e.EarlierMessages && !e.filesUnsure:
		name("one or more files", false)
	}
	text := "the inbox has gone back to an older copy of its store, and may have lost replies"
	if lost == nil && e.forgotten != (Forgotten{}) {
		text = "this copy of the stream is too old for the inbox to check"
	} else if lost != nil {
		text = fmt.Sprintf("%v: %s", ErrLost, strings.Join(lost, ", and "))
	}
	if e.EarlierMessages && e.FirstMessage == 0 {
		text += "; any messages from long ago may be gone"
	}
	if (e.EarlierMessages || e.filesUnsure) && e.EarlierFiles && e.Files == 0 {
		text += "; one or more files may be gone"
	}
	if e.RepliesMayRepeat {
		text += "; replies from long ago may come again"
	}
	return text
}

// Unwrap returns ErrLost.
func (e *LossError) Unwrap() error { return ErrLost }

// Verdict is what an inbox has said of the recent list of a state whose marks it lacks. Only the past of an earlier release needs it.
type Verdict struct {
	missing []Item
	hasBase bool
}

// Verdict returns that of the loss which has ended the stream.
func (s *Stream) Verdict() Verdict {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.verdict
}

// finding is an inbox's answer to a state whose marks it lacks.
type finding struct {
	Remains
	shown   MarkSet
	missing []Item // the messages and files of the recent list that are gone
}

// onLost is called with the lock held. It returns the cause of the stream's end, or ErrBusy if the inbox must be asked again.
// The state stays before the loss until Tell, so that a copy which is stored meanwhile meets the loss again.
func (s *Stream) onLost(c *connection, additions Additions) error {
	if c.recalled == nil {
		return ErrVersion // only an inbox from before there were marks says so unasked
	}
	remains, err := additions.Remains(len(c.recalled.Recent()))
	if err != nil {
		return err
	} else if remains == nil {
		return ErrVersion
	} else if !s.state.isAt(c.recalled) {
		return ErrBusy
	}
	s.loss, s.untold = s.state.assess(*remains)
	s.verdict = Verdict{s.untold.missing, s.untold.HasBase}
	return s.loss
}

// assess works out what is gone, from the answer to the state's recent list.
func (s *State) assess(remains Remains) (*LossError, *finding) {
	loss, found := &LossError{RepliesMayRepeat: s.received > 0}, &finding{Remains: remains, shown: s.Marks}
	var held []uint64 // the numbers of the messages that remain
	fileRemains := false
	for i, item := range s.Recent() {
		switch has := remains.Has[i]; {
		case item.Kind == ItemMessage && has:
			held = append(held, item.Number)
		case !has && remains.Forgotten.Covers(item):
			found.missing = append(found.missing, item)
			loss.forgotten, found.HasBase = remains.Forgotten, false
		case item.Kind == ItemMessage:
			found.missing = append(found.missing, item)
			loss.cover(item.Number, item.Number)
		case item.Kind == ItemFile && has:
			fileRemains, loss.EarlierFiles, loss.Files = true, loss.EarlierFiles || loss.Files > 0, 0
		case item.Kind == ItemFile:
			found.missing = append(found.missing, item)
			loss.Files++
		}
	}
	s.doubtTheRest(loss, found, held, fileRemains)
	loss.SomeMayRemain = slices.ContainsFunc(held, func(number uint64) bool { return loss.FirstMessage <= number && number <= loss.LastMessage })
	return loss, found
}

// doubtTheRest adds what may be gone beyond the recent list, unless the store has shown that it holds all of that kind.
func (s *State) doubtTheRest(loss *LossError, found *finding, held []uint64, fileRemains bool) {
	intact := found.Intact
	if loss.forgotten != (Forgotten{}) {
		intact = Intact{}
	}
	var older kinds
	if !found.HasBase {
		uncounted := s.Expiry != 0 && !intact.Files // version 1 did not count its files
		older = kinds{s.Saved.Number > 0 && !intact.Messages || uncounted, s.File.Number > 0 && !intact.Files || uncounted}
	}
	if older.messages && found.Messages < s.Saved.Number {
		loss.cover(found.Messages+1, s.Saved.Number)
	}
	if older.files && found.Files < s.File.Number && !fileRemains {
		loss.Files = max(loss.Files, s.File.Number-found.Files)
	}
	others := s.unreceipted(found)
	others = kinds{others.messages && !intact.Messages, others.files && !intact.Files}
	if older.messages && loss.forgotten == (Forgotten{}) && s.accountsForEachMessage(found, held) {
		older.messages, others.messages, loss.allNamed = false, false, true
	}
	loss.filesUnsure = (older.files || others.files) && !older.messages && !others.messages && !loss.EarlierFiles
	loss.unlisted = kinds{others.messages && !older.messages, others.files && !older.files && !loss.EarlierFiles}
	loss.EarlierMessages, loss.EarlierFiles = older.messages || others.messages, older.files || others.files || loss.EarlierFiles
}

// accountsForEachMessage reports whether each that the state's marks cover is either shown to be held, or past the store's last
// and so named as gone. That takes a single history, in which no number has two messages. Version 1's uncounted files keep its doubt.
func (s *State) accountsForEachMessage(found *finding, held []uint64) bool {
	single := s.Losses == 0 && s.Marks.Len() == 1 && !s.mayDiverge && !s.Marks.Has(OldMark) && s.Expiry == 0
	shown := uint64(len(slices.Compact(slices.Sorted(slices.Values(held)))))
	return single && shown == found.Messages && shown < s.Saved.Number && s.covered.LastMessage == s.Saved.Number
}

// unreceipted reports whether the state's marks may cover something that it has no receipt for.
func (s *State) unreceipted(found *finding) kinds {
	// Counts do not show it if the marks may be from rival copies of the store, and no listed item explains why this one lacks them.
	hidden := func(kind ItemKind, saves MarkSet) bool {
		explained := slices.ContainsFunc(found.missing, func(item Item) bool { return item.Kind == kind })
		agreed := saves.Len() <= 1 && saves != s.Marks // all are known to have the same last save
		return !found.HasBase || s.mayDiverge && !agreed && !explained
	}
	unlisted, sets := s.unlisted(), s.saveSets()
	return kinds{
		unlisted.messages || s.covered.Messages > 0 && hidden(ItemMessage, sets.Messages),
		unlisted.files || s.covered.Files > 0 && hidden(ItemFile, sets.Files),
	}
}

// cover widens the range of lost messages.
func (e *LossError) cover(first, last uint64) {
	if e.FirstMessage == 0 || first < e.FirstMessage {
		e.FirstMessage = first
	}
	e.LastMessage = max(e.LastMessage, last)
}

// pass moves the state on to the store that the inbox has now. It keeps its message number, since the service may have seen the lost ones.
func (s *State) pass(found *finding) {
	now := checkpoint{marks: SetOf(found.Mark), tally: found.Tally}
	s.replaceMarks(found.shown, standingAt(found.Mark, found.Tally, found.Saves))
	s.recent.remove(found.missing...)
	s.recent.capFiles(found.Files)
	// Any other reply that the store calls taken may have gone to another copy of the state, so it must come again.
	if found.HasBase {
		now.replies = s.recent.base.replies
		s.recent.remark(now)
	} else {
		s.recent.rebase(now)
	}
	if s.received > 0 {
		s.recent.beforeLoss = groups
	}
	s.Replay, s.Reader, s.covered = found.Replies, Reader{now.replies, s.Losses + 1}, now.tally
	s.Had = Had{File: Position{Number: found.Files}} // unkept stays, so that no repeat counts as kept before the application has stored it
}

// Tell takes an error that the application is being given, and returns it. If it holds the stream's loss, the state moves past that.
func (s *Stream) Tell(err error) error {
	if loss, ok := errors.AsType[*LossError](err); ok {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.untold != nil && loss == s.loss {
			s.state.pass(s.untold)
			s.untold, s.runs = nil, nil
		}
	}
	return err
}

// ownLoss follows an upload's ErrLost, which may be about its own pieces, and does not move the stream's state.
// It has the stream ask for itself, and returns its loss, or nil if the inbox still takes it.
func (s *Stream) ownLoss(ctx context.Context) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.askAgain()
	err := s.await(ctx, func() bool { return !s.askingAgain })
	if s.loss != nil {
		return s.loss
	} else if s.life.Err() == nil && s.ctx.Err() != nil {
		return fmt.Errorf("%w: %s", ErrClosed, context.Cause(s.ctx).Error()) // the cause must not pass for the upload's
	}
	return err
}

// insistOnLoss is called with the lock held. It makes the state meet a loss, and so a replay, even if the store goes forward first.
func (s *Stream) insistOnLoss() {
	if s.loss != nil && s.untold == nil {
		return // it has just passed one
	}
	unknown := standingAt(Mark{}.Next(), Tally{}, LastSaves{})
	if s.state.replaceMarks("", unknown); s.untold != nil {
		s.untold.shown = s.untold.shown.With(unknown.marks)
	}
	s.wakeWriter()
}

// askAgain is called with the lock held. It brings about a new hello, since only that is told what is lost.
func (s *Stream) askAgain() {
	if s.askingAgain {
		return
	}
	s.askingAgain = true
	if s.carrier != nil && s.carrier.welcomed {
		s.carrier.fail(ErrBusy)
	}
	s.announce()
	s.wakeWriter()
}
