package store

import (
	"context"
	"slices"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/message"
)

// Before format 7 a stream remembered only its last texts' positions, and the IDs of those that it held. Both go
// into its list before it next changes, so an upgrade has nothing to do for a stream whose source never comes back.

// oldTexts has the prints by which earlier releases knew a stream's last texts, from the one after Forgotten. A zero stands for none.
type oldTexts struct {
	Forgotten uint64
	Gapped    bool // the stream had gone on after a loss, and a place that it skipped to looks like a text's
	Prints    []byte
}

const printSize = len(message.Print{})

func (r *oldTexts) fields(c *codec) {
	numbers(c, &r.Forgotten)
	c.flags(&r.Gapped)
	c.rest(&r.Prints)
}

// at returns where a text's print is, or nil.
func (r *oldTexts) at(number uint64) []byte {
	if index := number - r.Forgotten - 1; index < uint64(len(r.Prints)/printSize) {
		return r.Prints[int(index)*printSize:][:printSize]
	}
	return nil
}

func (r *oldTexts) printOf(number uint64) (was message.Print) {
	copy(was[:], r.at(number))
	return was
}

func (r *oldTexts) entries() (entries []message.Entry) {
	for number := r.Forgotten + 1; r.at(number) != nil; number++ {
		if was := r.printOf(number); was != (message.Print{}) {
			entries = append(entries, message.Entry{Item: message.Item{Kind: message.ItemMessage, Number: number}, Was: was, Unsure: r.Gapped})
		}
	}
	return entries
}

func (t *txn) setOldPrint(s *stream, number uint64, was message.Print) {
	if number > s.Texts.Old {
		return
	}
	old, _ := load[oldTexts](t, archiveKey(s, archivedOldTexts))
	if old.Prints = slices.Clone(old.Prints); copy(old.at(number), was[:]) > 0 {
		t.save(archiveKey(s, archivedOldTexts), &old)
	}
}

func (r *streamRecord) hasUnlistedTexts() bool { return !r.Texts.Listed && r.Messages.Count > 0 }

// listOldTexts takes as many commits as it needs, and may be repeated. An entry that cannot be read is listed by its position alone.
func (c *checker) listOldTexts(ctx context.Context) error {
	held, err := c.newestEntries(ctx, func(entry entryRecord) (wanted, last bool) { return entry.Number != 0, false })
	if kv.UnlessLasting(err) != nil {
		return err
	}
	for slices.Reverse(held); ; {
		step := held[:min(len(held), deleteStep)]
		held = held[len(step):]
		last := len(held) == 0
		if err := c.update(ctx, c.stream, operation{harmless: true}, func(t *txn, s *stream) error {
			if !s.hasUnlistedTexts() {
				return nil
			}
			for _, seen := range step {
				if entry, _ := load[entryRecord](t, logKey(seen.place)); entry.ID == seen.ID && !entry.GivenUp {
					t.noteUnlessHad(s, entry.ID, entry.Number)
				}
			}
			if last {
				t.listOldPositions(s)
			}
			return nil
		}); err != nil || last {
			return err
		}
	}
}

// lastPlaces returns the prints of the places whose hashes a stream remembers.
func (t *txn) lastPlaces(s *stream) oldTexts {
	messages := t.messages(s)
	old := oldTexts{Forgotten: messages.forgotten(), Gapped: s.Lost > 0 || s.Answers.Skipped > 0}
	for first := old.Forgotten + 1; first <= messages.Count; first += trailPage {
		page := messages.page(first)
		for number := first; number < first+trailPage && number <= messages.Count; number++ {
			var was message.Print
			if hash := message.Hash(messages.within(page, number)); hash != (message.Hash{}) {
				was = message.MessageItem(message.Position{Number: number, Hash: hash}).Print
			}
			old.Prints = append(old.Prints, was[:]...)
		}
	}
	return old
}

func (t *txn) listOldPositions(s *stream) {
	old := t.lastPlaces(s)
	row := encode(&old)
	t.put(archiveKey(s, archivedOldTexts), row)
	t.remember(archiveCost(archivedOldTexts, row))
	s.Texts.Listed, s.Texts.Old = true, s.Messages.Count
}
