// Package history checks a run's record against the network's promises. It knows
// only what the clients sent and were told, what the service read, and which
// consensus each party used.
package history

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
)

// Kind names a way to break a promise.
type Kind string

// The kinds of violation.
const (
	Lost          Kind = "lost"           // acknowledged, but never read by the service
	Duplicate     Kind = "duplicate"      // read more than once
	Disorder      Kind = "disorder"       // read after a later message
	FalseReceipt  Kind = "false receipt"  // acknowledged without being sent, or stored with other content
	FalseRefusal  Kind = "false refusal"  // refused, but stored
	Invented      Kind = "invented"       // stored, but never sent
	ReplyLost     Kind = "reply lost"     // skipped, while a later reply arrived
	ReplyRepeated Kind = "reply repeated" // received more than once
	ReplyDisorder Kind = "reply disorder" // received after a later reply
	ReplyInvented Kind = "reply invented" // received with content that the service never sent
	Fork          Kind = "fork"           // two documents for one epoch
	StaleBuild    Kind = "stale build"    // a circuit built on a superseded epoch
	Growth        Kind = "growth"         // a weight or a share rose past the limit
)

// Violation is one broken promise. Count is how many messages or relays it concerns.
type Violation struct {
	Kind   Kind   `json:"kind"`
	Count  int    `json:"count"`
	Detail string `json:"detail"`
}

// StreamID names a message stream at both of its ends.
type StreamID uint64

// NewStreamID names one life of a client host's stream.
func NewStreamID(host, stream, life int) StreamID {
	return StreamID(host)<<44 | StreamID(stream)<<24 | StreamID(life)&(1<<24-1)
}

// Parts is the inverse of NewStreamID.
func (id StreamID) Parts() (host, stream, life int) {
	return int(id >> 44), int(id >> 24 & (1<<20 - 1)), int(id & (1<<24 - 1))
}

func (id StreamID) String() string {
	host, stream, life := id.Parts()
	return fmt.Sprintf("%d/%d/%d", host, stream, life)
}

// ClientView is what a stream's sender did and was told. Messages and replies are
// numbered apart, by the test and not by the system under it.
type ClientView struct {
	Sent     Runs `json:"sent,omitempty"`
	Saved    Runs `json:"saved,omitempty"`
	Refused  Runs `json:"refused,omitempty"` // and not sent again
	Received Runs `json:"received,omitempty"`
	Corrupt  int  `json:"corrupt,omitempty"` // replies
	// InboxLost says that the stream's inbox came back with an old or empty disk.
	InboxLost bool `json:"inbox_lost,omitempty"`
	// ToldOfLoss says that the inbox owned up to lacking something that it had acknowledged.
	ToldOfLoss bool `json:"told_of_loss,omitempty"`
	// NamedLost has the acknowledged messages that those losses named.
	NamedLost Runs `json:"named_lost,omitempty"`
}

// ServiceView is what the service read of a stream from the inbox's present disk.
type ServiceView struct {
	Stored  Runs `json:"stored,omitempty"`
	Replied Runs `json:"replied,omitempty"`
	Corrupt int  `json:"corrupt,omitempty"`
}

// Streams holds both views of every stream.
type Streams struct {
	Clients  map[StreamID]*ClientView  `json:"clients"`
	Services map[StreamID]*ServiceView `json:"services"`
}

// NewStreams returns an empty history.
func NewStreams() Streams { return Streams{map[StreamID]*ClientView{}, map[StreamID]*ServiceView{}} }

// Merge adds what another machine saw.
func (s Streams) Merge(other Streams) {
	maps.Copy(s.Clients, other.Clients)
	for id, view := range other.Services {
		if known := s.Services[id]; known != nil { // a second inbox read the same stream
			view.Stored = append(view.Stored, known.Stored...)
		}
		s.Services[id] = view
	}
}

// Tally counts messages by what became of them.
type Tally struct {
	Sent    int `json:"sent"`
	Saved   int `json:"acknowledged"`
	Refused int `json:"refused"`
	Unknown int `json:"unknown"`
	Stored  int `json:"stored"`
	// WithDisk counts the acknowledged messages that went with an inbox's only disk.
	WithDisk int `json:"gone_with_inbox_disk"`
	Replies  int `json:"replies_received"`
}

// Check compares the two views of every stream.
func (s Streams) Check() (tally Tally, found []Violation) {
	ids := slices.AppendSeq(slices.Collect(maps.Keys(s.Clients)), maps.Keys(s.Services))
	slices.Sort(ids)
	for _, id := range slices.Compact(ids) {
		client, service := cmp.Or(s.Clients[id], &ClientView{}), cmp.Or(s.Services[id], &ServiceView{})
		tally.add(client, service)
		found = append(found, checkStream(id, client, service)...)
	}
	return tally, found
}

func (t *Tally) add(c *ClientView, s *ServiceView) {
	t.Sent += c.Sent.Set().Len()
	t.Saved += c.Saved.Set().Len()
	t.Refused += c.Refused.Set().Len()
	t.Unknown += c.Sent.Without(c.Saved).Without(c.Refused).Len()
	t.Stored += s.Stored.Len()
	t.Replies += c.Received.Len()
	if c.InboxLost {
		t.WithDisk += c.Saved.Without(s.Stored).Len()
	}
}

func checkStream(id StreamID, c *ClientView, s *ServiceView) (found []Violation) {
	count := func(kind Kind, n int, numbers Runs) {
		if n > 0 {
			found = append(found, Violation{kind, n, fmt.Sprintf("stream %v: %v", id, numbers[:min(len(numbers), 8)])})
		}
	}
	forbid := func(kind Kind, numbers Runs) { count(kind, numbers.Len(), numbers) }

	lost := c.Saved.Without(s.Stored)
	if c.InboxLost {
		// Nothing brings back the tail that the disk held, but the stream goes on only once it has been told of that.
		lost = lost.below(s.Stored).Without(c.NamedLost)
	}
	forbid(Lost, lost)
	if c.ToldOfLoss && !c.InboxLost && len(lost) == 0 {
		count(Lost, 1, c.Saved)
	}
	count(Duplicate, s.Stored.repeats(), s.Stored)
	forbid(Disorder, s.Stored.late())
	forbid(FalseReceipt, c.Saved.Without(c.Sent))
	count(FalseReceipt, s.Corrupt, s.Stored)
	forbid(FalseRefusal, c.Refused.Without(c.Refused.Without(s.Stored)))
	forbid(Invented, s.Stored.Without(c.Sent))

	count(ReplyRepeated, c.Received.repeats(), c.Received)
	forbid(ReplyDisorder, c.Received.late())
	count(ReplyInvented, c.Corrupt, c.Received)
	forbid(ReplyLost, s.Replied.Without(c.Received).below(c.Received))
	if !c.InboxLost {
		forbid(ReplyInvented, c.Received.Without(s.Replied))
	}
	return found
}
