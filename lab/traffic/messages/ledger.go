package messages

import (
	"math"
	"slices"
	"time"

	"lanternpost/internal/base/reason"
	"lanternpost/lab/history"
	"lanternpost/lab/journal"
)

// Fate is what became of one scheduled message. Times are Unix nanoseconds, or 0.
type Fate struct {
	Stream                     history.StreamID // where it was last sent
	SentAt, SavedAt, RepliedAt int64            // the first time of each
	Floor                      time.Duration
	PostedAt                   time.Duration // the reply, from time zero
	Entry, Exit                uint16
	Abandoned                  bool
}

// AnsweredAt is when the receipt and any reply were both back, or 0.
func (f *Fate) AnsweredAt(m Message) int64 {
	if f.SavedAt == 0 || m.ReplyBytes > 0 && f.RepliedAt == 0 {
		return 0
	}
	return max(f.SavedAt, f.RepliedAt)
}

// WaitedUntil is AnsweredAt, but for a reply that was held back, for which the user does not wait.
func (f *Fate) WaitedUntil(m Message) int64 {
	if m.ReplyAfter > 0 {
		return f.SavedAt
	}
	return f.AnsweredAt(m)
}

// Open reports whether the client still waits for an answer.
func (f *Fate) Open(m Message) bool { return f.AnsweredAt(m) == 0 && !f.Abandoned }

// Circuits counts what clients saw of their circuits and streams.
type Circuits struct {
	Built        int            `json:"built"`
	Closed       map[string]int `json:"closed"` // built or not, by reason
	StreamsEnded map[string]int `json:"streams_ended"`

	// From time zero on, Rebuilt counts the builds beyond one for each opening of a stream, Broken the
	// circuits that ended without their user closing them, and NotBuilt the builds that failed.
	Rebuilt  int            `json:"rebuilt"`
	Broken   map[string]int `json:"broken"`
	NotBuilt map[string]int `json:"not_built"`
}

// NewCircuits returns empty counts.
func NewCircuits() Circuits {
	return Circuits{Closed: map[string]int{}, StreamsEnded: map[string]int{}, Broken: map[string]int{}, NotBuilt: map[string]int{}}
}

// Ledger is a client host's journal, folded.
type Ledger struct {
	Streams    []Stream
	Fates      [][]Fate // by stream, then by message
	Unanswered int

	Views     map[history.StreamID]*history.ClientView
	Directory *history.Directory
	Circuits  Circuits
	Breaks    []journal.Event // those that Circuits.Broken counts
	// Zero is time zero, for what Circuits counts only from then.
	Zero time.Time

	replies  map[history.StreamID]*replyLog
	receipts map[receipt]uint32 // with the test's number for each
}

// receipt is a message as its stream numbers it, and so as a loss names it.
type receipt struct {
	stream history.StreamID
	number uint64
}

// replyLog tells the replies that a resumed stream receives again, as promised, from repeats.
type replyLog struct {
	answered []uint32 // the message that each reply answered
	taken    uint64
}

// NewLedger returns the fold of an empty journal.
func NewLedger(streams []Stream) *Ledger {
	c := &Ledger{
		Streams: streams, Views: map[history.StreamID]*history.ClientView{}, Directory: history.NewDirectory(),
		Circuits: NewCircuits(), replies: map[history.StreamID]*replyLog{}, receipts: map[receipt]uint32{},
	}
	for _, s := range streams {
		c.Fates = append(c.Fates, make([]Fate, len(s.Messages)))
		c.Unanswered += len(s.Messages)
	}
	return c
}

// Apply folds in one event.
func (c *Ledger) Apply(e journal.Event) {
	c.countCircuits(e)
	switch {
	case e.Kind == journal.InEpoch:
		c.Directory.Add(e.Number, history.Epoch{Start: e.Began, Hashes: []string{e.Digest}})
	case e.Kind == journal.Built:
		c.Directory.Add(e.Number, history.Epoch{LastBuild: e.Began})
	case e.Tag.Stream != 0:
		c.applyToView(e)
		c.applyToFate(e)
	}
}

func (c *Ledger) countCircuits(e journal.Event) {
	counts := &c.Circuits
	switch e.Kind {
	case journal.Built:
		counts.Built++
	case journal.Closed, journal.NotBuilt:
		counts.Closed[e.Text]++
	case journal.Ended:
		counts.StreamsEnded[e.Text]++
	}
	switch {
	case e.Time.Before(c.Zero):
	case e.Kind == journal.Built:
		counts.Rebuilt++
	case e.Kind == journal.Opened:
		counts.Rebuilt--
	case e.Kind == journal.NotBuilt:
		counts.NotBuilt[e.Text]++
	case e.Kind == journal.Closed && e.Text != reason.Closed.Error():
		counts.Broken[e.Text]++
		c.Breaks = append(c.Breaks, e)
	}
}

func (c *Ledger) applyToView(e journal.Event) {
	id, number := e.Tag.Stream, e.Tag.Number
	if c.Views[id] == nil {
		c.Views[id], c.replies[id] = &history.ClientView{}, &replyLog{}
	}
	switch view, log := c.Views[id], c.replies[id]; e.Kind {
	case journal.Sent:
		view.Sent.Append(number)
		if len(view.Refused) > 0 {
			view.Refused = view.Refused.Without(history.Runs{{number, number}})
		}
	case journal.Saved:
		view.Saved.Append(number)
		c.receipts[receipt{id, e.Number}] = number
	case journal.Refused:
		view.Refused.Append(number)
	case journal.Opened:
		log.taken = min(e.Number, math.MaxUint32)
	case journal.Received:
		log.taken++
		if log.taken > uint64(len(log.answered)) || log.answered[log.taken-1] != number {
			log.answered = append(log.answered, number)
			view.Received.Append(e.Tag.Reply)
		}
	case journal.Withdrawn: // the service deletes only replies that were taken
		log.taken++
		if log.taken > uint64(len(log.answered)) {
			log.answered = append(log.answered, 0)
			view.Corrupt++
		}
	case journal.Corrupt:
		view.Corrupt++
	case journal.ToldLost:
		view.ToldOfLoss = true
		for _, lost := range slices.Concat(e.Numbers, e.Unchecked) {
			if number, saved := c.receipts[receipt{id, lost}]; saved {
				view.NamedLost.Append(number)
			}
		}
	}
}

func (c *Ledger) applyToFate(e journal.Event) {
	_, stream, _ := e.Tag.Stream.Parts()
	index, at := int(e.Tag.Number)-1, e.Time.UnixNano()
	if stream >= len(c.Fates) || index < 0 || index >= len(c.Fates[stream]) {
		return
	}
	f, m := &c.Fates[stream][index], c.Streams[stream].Messages[index]
	if f.Open(m) {
		c.Unanswered--
	}
	switch {
	case e.Kind == journal.Sent && f.SentAt == 0:
		f.Stream, f.SentAt, f.Entry, f.Exit = e.Tag.Stream, at, e.Ends[0], e.Ends[1]
	case e.Kind == journal.Sent:
		f.Stream = e.Tag.Stream
	case e.Kind == journal.Saved && f.SavedAt == 0:
		f.SavedAt, f.Floor = at, e.Span
	case e.Kind == journal.Received && f.RepliedAt == 0:
		f.RepliedAt, f.PostedAt = at, e.Span
	case e.Kind == journal.Abandoned:
		f.Abandoned = true
	}
	if f.Open(m) {
		c.Unanswered++
	}
}
