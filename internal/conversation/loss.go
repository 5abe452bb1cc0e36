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

// Gone is the lost messages, or the lost files.
type Gone struct {
	// Runs has the first and the last number of each run, in order.
	Runs [][2]uint64
	// Latest is set if they are the very last that were saved.
	Latest bool
	// More is set if earlier ones may be gone too, whose numbers are not known.
	More bool
}

// Count returns how many have a number.
func (g Gone) Count() (count uint64) {
	for _, run := range g.Runs {
		count += run[1] - run[0] + 1
	}
	return count
}

// add takes runs in rising order.
func (g *Gone) add(first, last uint64) {
	if n := len(g.Runs); n > 0 && first <= g.Runs[n-1][1]+1 {
		g.Runs[n-1][1] = max(g.Runs[n-1][1], last)
	} else {
		g.Runs = append(g.Runs, [2]uint64{first, last})
	}
}

func (g *Gone) addAll(numbers []uint64, latest uint64) {
	for _, number := range slices.Sorted(slices.Values(numbers)) {
		g.add(number, number)
	}
	g.Latest = len(g.Runs) == 1 && g.Runs[0][1] == latest
}

func (g Gone) has(number uint64) bool {
	return slices.ContainsFunc(g.Runs, func(run [2]uint64) bool { return run[0] <= number && number <= run[1] })
}

// Harmless reports whether all that the source has sent is still there.
func (l *Loss) Harmless() bool {
	return l.GoneMessages.Runs == nil && l.GoneFiles.Runs == nil && !l.GoneMessages.More && !l.GoneFiles.More
}

func (l *Loss) Unwrap() error { return &l.LossError }
func (l *Loss) Error() string { return l.LossError.Error() }

func itemsOf(state message.State, kind message.ItemKind) []message.Item {
	return slices.DeleteFunc(state.Recent(), func(item message.Item) bool { return item.Kind != kind })
}

// missing returns the items that a loss has taken from the recent list.
func missing(before, after message.State, kind message.ItemKind) []message.Item {
	left := itemsOf(after, kind)
	return slices.DeleteFunc(itemsOf(before, kind), func(item message.Item) bool { return slices.Contains(left, item) })
}

// Explain describes the loss that took the conversation's own state to after.
func (c *Conversation) Explain(told message.LossError, after message.State) *Loss {
	loss := &Loss{LossError: told, GoneMessages: Gone{More: told.EarlierMessages}, GoneFiles: Gone{More: told.EarlierFiles}}
	loss.RepliesMayRepeat = told.RepliesMayRepeat && c.replies.partial

	unlisted := told.LastMessage
	if listed := itemsOf(c.State, message.ItemMessage); len(listed) > 0 {
		unlisted = min(unlisted, slices.MinFunc(listed, func(a, b message.Item) int { return cmp.Compare(a.Number, b.Number) }).Number-1)
	}
	if told.FirstMessage != 0 && told.FirstMessage <= unlisted {
		loss.GoneMessages.add(told.FirstMessage, unlisted)
	}
	var messages, files []uint64
	for _, item := range missing(c.State, after, message.ItemMessage) {
		messages = append(messages, item.Number)
	}
	loss.GoneMessages.addAll(messages, c.State.Saved.Number)

	for _, item := range missing(c.State, after, message.ItemFile) {
		if number, known := c.files.numberOf(item.Print); known {
			files = append(files, number)
		}
	}
	if told.Files > uint64(len(files)) { // it has lost more than the list has
		for back := range min(told.Files, c.files.last) {
			files = append(files, c.files.last-back)
		}
	}
	loss.GoneFiles.addAll(files, c.files.last)
	return loss
}

// PassLoss takes the conversation past a loss that the source has been told of, unless it has moved on from
// began, the state for which that was worked out. An unfinished send whose text is gone will give it a new place.
func (c *Conversation) PassLoss(loss *Loss, began, reached message.State) error {
	losses := c.State.Losses
	if err := c.Advance(began, reached); err != nil || c.State.Losses == losses {
		return err
	}
	for p := range c.parts() {
		p.Lost = p.Lost || p.isText() && loss.GoneMessages.has(p.After.Number+1)
	}
	return nil
}
