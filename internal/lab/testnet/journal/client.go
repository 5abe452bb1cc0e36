package journal

import (
	"errors"
	"fmt"
	"time"

	"lanternpost/internal/base/reason"
	"lanternpost/internal/lab/history"
	"lanternpost/internal/lab/testnet/plan"
	"lanternpost/internal/message"
)

// Endings are the causes for which a stream ends. The last stands for any other.
var Endings = []error{message.ErrLost, message.ErrForked, message.ErrFull, message.ErrQuota, message.ErrExpired, errors.New("another error")}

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
func (f *Fate) AnsweredAt(m plan.Message) int64 {
	if f.SavedAt == 0 || m.ReplyBytes > 0 && f.RepliedAt == 0 {
		return 0
	}
	return max(f.SavedAt, f.RepliedAt)
}

// WaitedUntil is AnsweredAt, but for a reply that was held back, for which the user does not wait.
func (f *Fate) WaitedUntil(m plan.Message) int64 {
	if m.ReplyAfter > 0 {
		return f.SavedAt
	}
	return f.AnsweredAt(m)
}

// Open reports whether the client still waits for an answer.
func (f *Fate) Open(m plan.Message) bool { return f.AnsweredAt(m) == 0 && !f.Abandoned }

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

// Client is a client host's journal, folded.
type Client struct {
	Streams    []plan.Stream
	Fates      [][]Fate // by stream, then by message
	Unanswered int

	Views     map[history.StreamID]*history.ClientView
	Directory *history.Directory
	Circuits  Circuits
	// Zero is time zero, for what Circuits counts only from then.
	Zero int64

	replies map[history.StreamID]*replyLog
}

// replyLog tells the replies that a resumed stream receives again, as promised, from repeats.
type replyLog struct {
	answered []uint32 // the message that each reply answered
	taken    uint64
}

// NewClient returns the fold of an empty journal.
func NewClient(streams []plan.Stream) *Client {
	c := &Client{
		Streams: streams, Views: map[history.StreamID]*history.ClientView{}, Directory: history.NewDirectory(),
		Circuits: NewCircuits(), replies: map[history.StreamID]*replyLog{},
	}
	for _, s := range streams {
		c.Fates = append(c.Fates, make([]Fate, len(s.Messages)))
		c.Unanswered += len(s.Messages)
	}
	return c
}

// Apply folds in one event.
func (c *Client) Apply(e Event) {
	c.countCircuits(e)
	switch e.Kind {
	case Held:
		c.Directory.Add(uint64(e.Stream), history.Epoch{Start: time.Unix(0, e.At), Hashes: []string{fmt.Sprintf("%016x", e.Value)}})
	case Built:
		c.Directory.Add(uint64(e.Stream), history.Epoch{LastBuild: time.Unix(0, e.At)})
	case Closed, NotBuilt:
	default:
		c.applyToView(e)
		c.applyToFate(e)
	}
}

func (c *Client) countCircuits(e Event) {
	counts, code := &c.Circuits, reason.Code(e.Value)
	switch e.Kind {
	case Built:
		counts.Built++
	case Closed, NotBuilt:
		counts.Closed[code.Error()]++
	}
	switch {
	case e.At < c.Zero:
	case e.Kind == Built:
		counts.Rebuilt++
	case e.Kind == Resumed:
		counts.Rebuilt--
	case e.Kind == NotBuilt:
		counts.NotBuilt[code.Error()]++
	case e.Kind == Closed && code != reason.Closed:
		counts.Broken[code.Error()]++
	}
}

func (c *Client) applyToView(e Event) {
	view := c.Views[e.Stream]
	if view == nil {
		view = &history.ClientView{}
		c.Views[e.Stream], c.replies[e.Stream] = view, &replyLog{}
	}
	switch log := c.replies[e.Stream]; e.Kind {
	case Sent:
		view.Sent.Append(e.Number)
		if len(view.Refused) > 0 {
			view.Refused = view.Refused.Without(history.Runs{{e.Number, e.Number}})
		}
	case Saved:
		view.Saved.Append(e.Number)
	case Refused:
		view.Refused.Append(e.Number)
	case Resumed:
		log.taken = e.Value
	case Received:
		log.taken++
		if log.taken > uint64(len(log.answered)) || log.answered[log.taken-1] != e.Number {
			log.answered = append(log.answered, e.Number)
			view.Received.Append(uint32(e.Value))
		}
	case Withdrawn: // the service deletes only replies that were taken
		log.taken++
		if log.taken > uint64(len(log.answered)) {
			log.answered = append(log.answered, 0)
			view.Corrupt++
		}
	case Corrupt:
		view.Corrupt++
	case Ended:
		cause := Endings[min(e.Value, uint64(len(Endings)-1))]
		c.Circuits.StreamsEnded[cause.Error()]++
		view.ToldOfLoss = view.ToldOfLoss || errors.Is(cause, message.ErrLost)
	}
}

func (c *Client) applyToFate(e Event) {
	_, stream, _ := e.Stream.Parts()
	if stream >= len(c.Fates) || e.Number == 0 || int(e.Number) > len(c.Fates[stream]) {
		return
	}
	f, m := &c.Fates[stream][e.Number-1], c.Streams[stream].Messages[e.Number-1]
	if f.Open(m) {
		c.Unanswered--
	}
	switch {
	case e.Kind == Sent && f.SentAt == 0:
		f.Stream, f.SentAt, f.Entry, f.Exit = e.Stream, e.At, e.Entry, e.Exit
	case e.Kind == Sent:
		f.Stream = e.Stream
	case e.Kind == Saved && f.SavedAt == 0:
		f.SavedAt, f.Floor = e.At, time.Duration(e.Value)
	case e.Kind == Received && f.RepliedAt == 0:
		f.RepliedAt, f.PostedAt = e.At, time.Duration(e.Value>>32)*time.Millisecond
	case e.Kind == Abandoned:
		f.Abandoned = true
	}
	if f.Open(m) {
		c.Unanswered++
	}
}
