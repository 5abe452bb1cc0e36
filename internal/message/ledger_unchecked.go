package message

import (
	"cmp"
	"slices"
)

// What an earlier release has sent is called saved only if the store proves that it has it, and lost only if the store shows nothing
// else that could be it. All the rest is unchecked.

// withDoubts applies that rule to what a list lacks.
func (l Ledger) withDoubts(lacked *Loss, had things, held map[*thing]bool, list List, met Verdict) *Loss {
	p := l.past()
	loss := lacked.Doubting(p.mistakable(had, list, met))
	if p.MayBeTold {
		var sure []uint64
		if !p.Listed { // the state counted on its last
			sure = append(sure, p.Messages.last())
		}
		for _, item := range met.missing {
			if item.Kind == ItemMessage {
				sure = append(sure, item.Number)
			}
		}
		loss = loss.Doubting(Loss{Messages: p.Messages.Without(RunsOf(sure...)), Files: had.numbers(ItemFile, isOldFile)})
	}
	loss.UncheckedMessages = loss.UncheckedMessages.With(p.StrayMessages.after(met.proven.LastMessage).Without(loss.Messages))
	loss.UncheckedFiles = loss.UncheckedFiles.With(Runs{{0, l.Files + p.StrayFiles}}.after(l.Files))
	if met.hasBase && !p.Unbroken {
		return loss
	}
	loss.UncheckedMessages = loss.UncheckedMessages.With(p.unprovenMessages(had, held, list, met).Without(loss.Messages))
	loss.UncheckedFiles = loss.UncheckedFiles.With(p.unprovenFiles(l.Files, had, held, list, met).Without(loss.Files))
	return loss
}

// past is empty if an earlier release had no receipts. The inbox may have a text of its all the same.
func (l Ledger) past() *earlierPast { return cmp.Or(l.Earlier, new(earlierPast)) }

// noteStrays compares what a state's marks cover with its recent list.
func (p *earlierPast) noteStrays(state State) {
	messages, files := uint64(0), state.recent.base.tally.Files
	for _, item := range state.Recent() {
		if item.Kind == ItemMessage {
			messages++
		} else if item.Kind == ItemFile && item.Number > state.recent.base.tally.Files {
			files++
		}
	}
	if p.StrayFiles = state.covered.Files - min(state.covered.Files, files); state.covered.Messages > messages {
		p.StrayMessages = Runs{{1, state.covered.LastMessage}}.Without(p.Messages.With(p.Told))
	}
}

func isOldFile(t *thing) bool { return t.news == recordOldFile }

// hasForgotten reports whether an earlier format of the store had dropped the place of an old text.
func (s Scope) hasForgotten(e Entry) bool {
	return e.Kind == ItemMessage && e.Was != Print{} && e.Number <= s.Forgotten
}

// lastProven returns the place up to which the store has the source's own texts. They are chained, so one that it has in its place proves all before it.
func lastProven(had things, list List, met Verdict) uint64 {
	proven := met.proven.LastMessage
	for _, entry := range list.Entries {
		if entry.Kind == ItemMessage && (entry.Was == met.last && met.last != Print{} || had.byPrint[thingKey{ItemMessage, entry.Was}] != nil) {
			proven = max(proven, entry.Number)
		}
	}
	return proven
}

// unprovenMessages returns those that go by their numbers, under which a rival copy of the store may have other texts.
func (p *earlierPast) unprovenMessages(had things, held map[*thing]bool, list List, met Verdict) Runs {
	forgotten := had.numbers(ItemMessage, func(t *thing) bool { return t.counts() && !held[t] && list.hasForgotten(t.Entry) })
	return p.Messages.With(forgotten).after(lastProven(had, list, met))
}

// unprovenFiles returns those that no print has found in the list. count is the source's last number for a file.
func (p *earlierPast) unprovenFiles(count uint64, had things, held map[*thing]bool, list List, met Verdict) Runs {
	settled := had.numbers(ItemFile, func(t *thing) bool { return held[t] || !isOldFile(t) })
	unproven := p.Files.Without(settled).after(met.proven.Files)
	if p.unknownFiles(had, list, met.proven.Files) > 0 {
		unproven = unproven.With(Runs{{0, count + p.UnseenFiles}}.after(count))
	}
	return unproven
}

// mistakable returns the numbers of all that a stranger could be. That is an entry on which the source does not count, and
// its print sets it apart only from what has a name that every repeat keeps.
func (p *earlierPast) mistakable(had things, list List, met Verdict) Loss {
	return Loss{Messages: p.mistakableOf(ItemMessage, had, list, met), Files: p.mistakableOf(ItemFile, had, list, met)}
}

func (p *earlierPast) mistakableOf(kind ItemKind, had things, list List, met Verdict) (numbers Runs) {
	last := p.LastMessage
	if kind == ItemFile {
		last = p.LastFile
	}
	isNameless := func(e Entry) bool { return kind == ItemMessage && e.Print == Print{} || p.Sealed && e.Number <= last }
	named := map[Print]bool{}
	for _, entry := range list.Entries {
		named[entry.Was] = named[entry.Was] || entry.Print != Print{}
	}
	strangers, proven := false, lastProven(had, list, met)
	for _, entry := range list.Entries {
		known := had.find(entry)
		switch {
		case entry.Kind != kind, entry.Print == Print{} && named[entry.Was]: // which is listed twice
			continue
		case known != nil && known.news != recordTold && known.news != recordDoubted:
			continue
		case known != nil:
			entry = known.Entry
		case kind == ItemMessage && p.Messages.Has(entry.Number) && (entry.Number <= proven || met.hasBase && !p.Unbroken) &&
			!slices.ContainsFunc(met.missing, func(item Item) bool { return item.Kind == kind && item.Number == entry.Number }):
			continue
		}
		if strangers = true; isNameless(entry) {
			return Runs{{1, anyNumber}}
		}
	}
	if !strangers {
		return nil
	} else if kind == ItemMessage {
		numbers = p.Messages
	}
	return numbers.With(had.numbers(kind, func(t *thing) bool { return isNameless(t.Entry) }))
}
