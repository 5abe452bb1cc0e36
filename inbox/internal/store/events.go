package store

import (
	"errors"
	"strconv"
	"strings"

	"lanternpost/internal/message"
)

// A topic tells every process of a commit. Those not listed here are an Event, or a
// reply in the same form.
const (
	topicUnknown = "" // anything may have happened
	topicLog     = "log"
)

// EventKind says what an Event reports.
type EventKind string

// The kinds of Event.
const (
	// Connected means that a source has opened a connection for its messages and replies.
	Connected EventKind = "connected"
	// Taken means that a source's application has stored the replies up to Number.
	Taken EventKind = "taken"
	// Fetched means that it has stored all of the file in reply Number.
	Fetched EventKind = "fetched"
	// Missed means that events may have gone unreported.
	Missed EventKind = "missed"

	replied EventKind = "replied"
)

// Event is something that a source has just done. Events are never stored.
type Event struct {
	Kind   EventKind        `json:"kind"`
	Stream message.StreamID `json:"stream,omitzero"`
	Number uint64           `json:"number,omitzero"`
}

func (t *txn) announce(kind EventKind, s *stream, number uint64) {
	t.topics = append(t.topics, string(kind)+" "+s.id.String()+" "+strconv.FormatUint(number, 10))
}

func parseEvent(topic string) (event Event, err error) {
	kind, rest, _ := strings.Cut(topic, " ")
	stream, number, _ := strings.Cut(rest, " ")
	event.Kind = EventKind(kind)
	event.Number, err = strconv.ParseUint(number, 10, 64)
	return event, errors.Join(err, event.Stream.UnmarshalText([]byte(stream)))
}

func (s *Store) heard(topic string) {
	switch topic {
	case topicUnknown:
		s.OnReply(message.StreamID{})
		s.OnEvent(Event{Kind: Missed})
		s.wakeReaders()
	case topicLog:
		s.wakeReaders()
	default:
		event, err := parseEvent(topic)
		if err == nil && event.Kind == replied {
			s.OnReply(event.Stream)
		} else if err == nil {
			s.OnEvent(event)
		}
	}
}

func (s *Store) wakeReaders() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.grown != nil {
		close(s.grown)
		s.grown = nil
	}
}
