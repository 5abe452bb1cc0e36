package conversation

import (
	"cmp"
	"slices"

	"lanternpost/internal/message"
)

// Loss is what the inbox has lost, under the numbers that the source was given.
type Loss struct {
	message.LossError
	GoneMessages, GoneFiles Gone
}

// Run is the first and the last of some numbers.
type Run [2]uint64

type runs []Run

// joined returns the same numbers in as few runs as can be, in order.
func (all runs) joined() (joined runs) {
	for _, run := range slices.SortedFunc(slices.Values(all), func(a, b Run) int { return cmp.Compare(a[0], b[0]) }) {
		if last := len(joined) - 1; last >= 0 && run[0] <= joined[last][1]+1 {
			joined[last][1] = max(joined[last][1], run[1])
		} else {
			joined = append(joined, run)
		}
	}
	return joined
}

// highestBeside returns the highest number up to top that is not among them, or zero.
func (all runs) highestBeside(top uint64) uint64 {
	for _, run := range slices.Backward(all.joined()) {
		if run[0] <= top && top <= run[1] {
			top = run[0] - 1
		}
	}
	return top
}

// Gone is the lost messages, or the lost files.
type Gone struct {
	Runs []Run // in order
	// Of those, Queued are parts of letters in the outbox, and Unfinished of sends that have not ended. Each comes again with the rest of its letter.
	Queued, Unfinished []Run
	// Latest is set if they are surely the very last that the source was told are saved.
	Latest bool
	// Unsure, unless it is zero, is a number up to which others may be gone too.
	Unsure uint64
	// Unnumbered is set if so may any files that version 1 sent. Unsure is then at least 1.
	Unnumbered bool
	// Others, unless it is zero, is a number up to which some may be gone that this copy of the conversation has no receipt for.
	Others uint64
}

// Count returns how many are surely gone.
func (g Gone) Count() (count uint64) {
	for _, run := range g.Runs {
		count += run[1] - run[0] + 1
	}
	return count
}

func (g Gone) has(number uint64) bool { return runs(g.Runs).highestBeside(number) != number }

// Harmless reports whether all that the source has sent is still there.
func (l *Loss) Harmless() bool {
	return l.GoneMessages.Runs == nil && l.GoneFiles.Runs == nil && !l.EarlierMessages && !l.EarlierFiles && !l.DoubtsOthers()
}

// DoubtsOthers reports whether something may be gone that this copy of the conversation has no receipt for.
func (l *Loss) DoubtsOthers() bool { return l.GoneMessages.Others+l.GoneFiles.Others > 0 }

func (l *Loss) Unwrap() error { return &l.LossError }

func itemsOf(state message.State, kind message.ItemKind) []message.Item {
	return slices.DeleteFunc(state.Recent(), func(item message.Item) bool { return item.Kind != kind })
}

// compare returns the numbers of one kind that the inbox has answered for, and those of them that it lacks.
func (c *Conversation) compare(told message.LossError, after message.State, kind message.ItemKind) (listed, missing runs) {
	left := itemsOf(after, kind)
	for _, item := range itemsOf(c.State, kind) {
		number := item.Number
		if kind == message.ItemFile {
			number, _ = c.files.numberOf(item.Print)
		}
		gone := !slices.ContainsFunc(left, func(held message.Item) bool { return held.Print == item.Print })
		if number == 0 || gone && message.IsUnsure(told, item) {
			continue
		} else if listed = append(listed, Run{number, number}); gone {
			missing = append(missing, Run{number, number})
		}
	}
	return listed, missing
}

// goneOf is given the number of the last that was saved, and whether any that are not listed may be gone.
func goneOf(listed, missing runs, last uint64, unlisted bool) Gone {
	gone := Gone{Runs: missing.joined()}
	if gone.Latest = len(gone.Runs) == 1 && gone.Runs[0][1] == last; unlisted {
		gone.Unsure = slices.Concat(listed, missing).highestBeside(last)
	}
	return gone
}

// ownAmongLast returns how many of the last files that the source was given numbers for are surely among the stream's last count.
// The stream also has those of other copies, and after a loss, its files need not be the source's latest.
func (c *Conversation) ownAmongLast(count uint64) uint64 {
	if c.State.Losses > 0 {
		return 0
	}
	others := c.State.File.Number - min(c.State.File.Number, c.files.last)
	return count - min(count, others)
}

// untoldAmongLost counts the listed files that are gone, and that the source was never told are saved.
// Those of a stream that the conversation carries on have no known numbers either, but their places show them.
func (c *Conversation) untoldAmongLost(after message.State) (count uint64) {
	left, carriedOn := itemsOf(after, message.ItemFile), c.files.last-uint64(len(c.files.known))
	for _, item := range itemsOf(c.State, message.ItemFile) {
		_, told := c.files.numberOf(item.Print)
		told = told || item.Number <= carriedOn && len(c.files.known) < maxFiles
		if !told && !slices.ContainsFunc(left, func(held message.Item) bool { return held.Print == item.Print }) {
			count++
		}
	}
	return count
}

// Explain describes the loss that took the conversation's own state to after.
func (c *Conversation) Explain(whole message.LossError, after message.State) *Loss {
	told, _ := message.OwnLoss(whole)
	loss := &Loss{LossError: told}
	listed, missing := c.compare(told, after, message.ItemMessage)
	if last := listed.highestBeside(told.LastMessage); told.EarlierMessages && !told.SomeMayRemain && told.FirstMessage != 0 && told.FirstMessage <= last {
		missing = append(missing, Run{told.FirstMessage, last}) // it has lost more than the list has
	}
	loss.GoneMessages = goneOf(listed, missing, c.State.Saved.Number, told.EarlierMessages)

	listed, missing = c.compare(told, after, message.ItemFile)
	untold := c.untoldAmongLost(after)
	own := told.Files - min(told.Files, untold)
	if told.EarlierFiles {
		own = c.ownAmongLast(told.Files)
	}
	loss.Files = min(told.Files, max(own, uint64(len(missing))))
	if count := min(loss.Files, c.files.last); count > uint64(len(missing)) {
		missing = append(missing, Run{c.files.last - count + 1, c.files.last})
	}
	loss.GoneFiles = goneOf(listed, missing, c.files.last, told.EarlierFiles)
	if told.EarlierMessages && c.beganInVersion1() {
		loss.GoneFiles.Unsure, loss.GoneFiles.Unnumbered = max(loss.GoneFiles.Unsure, 1), true
	}
	covered := c.State.Covered()
	if whole.EarlierMessages && !told.EarlierMessages {
		loss.GoneMessages.Others = covered.LastMessage
	}
	// The doubt about the source's own files reaches only as far as its numbers.
	if untold > 0 || whole.EarlierFiles && (!told.EarlierFiles || covered.Files > c.files.last && !loss.GoneFiles.Unnumbered) {
		loss.GoneFiles.Others = max(covered.Files, c.files.last)
	}

	loss.Files = min(loss.Files, c.files.last-runs(loss.GoneFiles.Runs).highestBeside(c.files.last)) // the stream's last need not be the source's
	loss.EarlierMessages, loss.EarlierFiles = loss.GoneMessages.Unsure > 0, loss.GoneFiles.Unsure > 0 || loss.GoneFiles.Count() > loss.Files
	loss.SomeMayRemain = loss.SomeMayRemain || len(loss.GoneMessages.Runs) > 1 // or an earlier loss has told of them
	loss.RepliesMayRepeat = false                                              // the book has them all
	return c.attribute(loss)
}

// PassLoss takes the conversation past a loss that the source has been told of, unless it has moved on from
// began, the state for which that was worked out. An unfinished send will give a text that is gone a new place, and cannot end without its lost parts.
func (c *Conversation) PassLoss(loss *Loss, began, reached message.State) error {
	losses := c.State.Losses
	if err := c.advance(began, reached); err != nil || c.State.Losses == losses {
		return err
	}
	c.latestLoss = &savedLoss{c.State.Losses, loss.GoneMessages.save(), loss.GoneFiles.save()}
	return nil
}

// AsksForMore reports whether a later account of a loss has the source send more again than the one that was told.
// It does if a letter that was to bring its own lost parts has ended since.
func AsksForMore(later, told *Loss) bool {
	added := func(now, before Gone) []Run {
		return Gone{Runs: now.ToSendAgain(), Queued: before.ToSendAgain()}.ToSendAgain()
	}
	return added(later.GoneMessages, told.GoneMessages) != nil || added(later.GoneFiles, told.GoneFiles) != nil
}
