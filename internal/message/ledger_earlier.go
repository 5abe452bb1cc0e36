package message

import "slices"

// earlierPast is what a release without a ledger had been told is saved. That kept prints only of its last few items, so
// the rest goes by numbers until a list has shown it. What the inbox had forgotten by its own upgrade always does.
type earlierPast struct {
	Messages Runs `toml:"messages,omitempty"`
	Files    Runs `toml:"files,omitempty"`
	// Told has the messages that are known to be gone, which a later restore may bring back.
	Told Runs `toml:"told,omitempty"`
	// UnknownFiles counts the first files, which have no prints, and the same numbers at the source as at the inbox.
	UnknownFiles uint64 `toml:"unknown_files,omitzero"`
	// UnseenFiles counts those that the inbox had shown it, and that have no number yet.
	UnseenFiles uint64 `toml:"unseen_files,omitzero"`
	// Unbroken says that it had met no loss, so a gap in a list is none that it has been told of.
	Unbroken bool `toml:"unbroken,omitempty"`
	Listed   bool `toml:"listed,omitempty"`
	// After a loss, its marks may cover what it has had no receipt for: some of these messages, and so many files.
	StrayMessages Runs   `toml:"stray_messages,omitempty"`
	StrayFiles    uint64 `toml:"stray_files,omitzero"`
	// MayBeTold says that it had passed a loss without keeping what that took.
	MayBeTold bool `toml:"may_be_told,omitempty"`
	// Sealed says that its parts up to these last numbers had their names from their envelopes, which no repeat has.
	Sealed      bool   `toml:"sealed,omitempty"`
	LastMessage uint64 `toml:"last_message,omitzero"`
	LastFile    uint64 `toml:"last_file,omitzero"`
}

// EarlierRecords is what a conversation of an earlier release has kept beside its state.
type EarlierRecords struct {
	Files     []Item // the last, under the source's numbers
	FileCount uint64
	Told      Loss // the latest
	HadLoss   bool // which the state does not count
	Sealed    bool
}

// CarryOn begins an empty ledger with the past of a state that had none.
func (l Ledger) CarryOn(state State, kept EarlierRecords) {
	if state.Marks == "" && state.Saved.Number == 0 && kept.FileCount == 0 {
		return
	}
	past := &earlierPast{UnknownFiles: kept.FileCount - min(kept.FileCount, uint64(len(kept.Files))), Unbroken: state.Losses == 0 && !state.Marks.Has(OldMark)}
	l.Earlier, l.Files, l.NewAfter = past, kept.FileCount, max(state.covered.Files, state.File.Number)
	if !past.Unbroken {
		l.NewAfter = anyNumber
	}
	numbers := map[Print]uint64{}
	for _, file := range kept.Files {
		numbers[file.Print] = file.Number
		l.add(recordOldFile, Entry{Item: file})
	}
	var recent []uint64
	for _, item := range state.Recent() {
		switch item.Kind {
		case ItemMessage:
			recent = append(recent, item.Number)
		case ItemFile:
			if number, known := numbers[item.Print]; known {
				item.Number = number
			} else {
				item.Number = l.numberFile(item)
			}
			l.add(recordSaved, Entry{Item: item})
		}
	}
	if base := state.recent.base; base.marks != "" { // or else nothing has left the recent list, but what was lost
		past.Messages = Runs{{0, min(base.tally.LastMessage, slices.Min(append(recent, state.Saved.Number)))}}.after(0)
		past.Files = Runs{{0, kept.FileCount}}.after(0)
	}
	if past.Unbroken { // so its marks stand for every number, whether or not it had the receipt
		past.Messages = Runs{{0, state.covered.LastMessage}}.after(0)
		past.UnseenFiles = state.covered.Files - min(state.covered.Files, l.Files)
	}
	past.MayBeTold = kept.HadLoss || state.Losses > 1 || state.Losses == 1 && kept.Told.Harmless()
	past.Sealed, past.LastMessage, past.LastFile = kept.Sealed, max(state.Saved.Number, state.covered.LastMessage), l.Files
	past.noteTold(&kept.Told)
	past.Messages = past.Messages.With(RunsOf(recent...))
	if past.Told = past.Told.Without(past.Messages); !past.Unbroken {
		past.noteStrays(state)
	}
}

// had does nothing with a nil past, and neither does what follows.
func (p *earlierPast) had(message uint64) bool { return p != nil && p.Messages.Has(message) }

func (p *earlierPast) hasTold(e Entry) bool {
	return p != nil && e.Kind == ItemMessage && p.Told.Has(e.Number)
}

func (p *earlierPast) noteTold(told *Loss) {
	if p != nil {
		p.Messages, p.Files, p.Told = p.Messages.Without(told.Messages), p.Files.Without(told.Files), p.Told.With(told.Messages)
	}
}

// narrow leaves what a list, which the ledger has taken in, cannot show.
func (p *earlierPast) narrow(had things, list List) {
	if p != nil {
		p.Messages = p.Messages.Without(p.Messages.after(list.Forgotten))
		p.Files, p.UnseenFiles, p.Listed = p.Files.Without(had.numbers(ItemFile, func(*thing) bool { return true })), 0, true
		p.StrayMessages, p.StrayFiles = nil, 0
	}
}

// earlierLacks goes by the inbox's answer to the state's recent list. Beyond that, all is gone that follows the last which the store has.
func (l Ledger) earlierLacks(had things, held map[*thing]bool, list List, met Verdict) (loss Loss) {
	p := l.Earlier
	if p == nil {
		return loss
	}
	var missing, listed []uint64
	for _, item := range met.missing {
		if item.Kind == ItemMessage && p.had(item.Number) && item.Number+WindowCount > list.Tally.LastMessage {
			missing = append(missing, item.Number)
		}
	}
	if loss.Messages = RunsOf(missing...); met.hasBase && !p.Unbroken {
		return loss
	}
	for _, entry := range list.Entries {
		if entry.Kind == ItemMessage {
			listed = append(listed, entry.Number)
		}
	}
	unseen := p.UnseenFiles - min(p.UnseenFiles, p.unknownFiles(had, list, 0))
	unlisted := p.Messages.after(list.Forgotten).Without(RunsOf(listed...))
	if list.Tally.Messages == list.Tally.LastMessage { // it has no gap, so a place that it does not list is a repeat's
		unlisted = unlisted.after(list.Tally.LastMessage)
	} else if !p.Unbroken {
		unlisted = unlisted.after(p.Messages.Without(unlisted.With(loss.Messages)).last())
	}
	loss.Messages = loss.Messages.With(unlisted)

	numbered := had.numbers(ItemFile, func(*thing) bool { return true })
	absent := had.numbers(ItemFile, func(t *thing) bool {
		return t.news == recordOldFile && !held[t] && p.Files.Has(t.Number) && t.Number+WindowCount > p.Files.last()
	})
	loss.Files = p.Files.Without(numbered).after(list.Tally.Files).With(absent).With(Runs{{0, l.Files + unseen}}.after(l.Files))
	return loss
}

// unknownFiles counts those in a list, beyond a number of the inbox's, for which the source has no number.
func (p *earlierPast) unknownFiles(had things, list List, after uint64) (count uint64) {
	for _, entry := range list.Entries {
		if entry.Kind == ItemFile && entry.Number > max(after, p.UnknownFiles) && had.find(entry) == nil {
			count++
		}
	}
	return count
}
