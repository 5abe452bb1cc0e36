package inbox

import (
	"context"
	"iter"
	"sync"

	"lanternpost/inbox/internal/store"
)

type (
	// Event is something that a source has just done, at any process of the inbox.
	// Events are never stored.
	Event = store.Event
	// EventKind says what an Event reports.
	EventKind = store.EventKind
)

// The kinds of Event.
const (
	// Connected means that a source has opened a connection for its messages and replies.
	Connected = store.Connected
	// Taken means that a source's application has stored the replies up to Number. Of a file, that is
	// only its name, and of a reply that was deleted first, only that there was one.
	Taken = store.Taken
	// Fetched means that it has stored all of the file in reply Number.
	Fetched = store.Fetched
	// Missed means that events may have gone unreported. Streams has the present state.
	Missed = store.Missed
)

// eventBacklog is how far a listener may fall behind before it misses events.
const eventBacklog = 4096

// listeners are the running calls of Events.
type listeners struct {
	mu     sync.Mutex
	queues map[chan Event]bool
}

func (l *listeners) tell(event Event) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for queue := range l.queues {
		if len(queue) < eventBacklog {
			queue <- event
		} else if len(queue) == eventBacklog {
			queue <- Event{Kind: Missed}
		}
	}
}

func (l *listeners) add() (queue chan Event, remove func()) {
	queue = make(chan Event, eventBacklog+1)
	queue <- Event{Kind: Missed}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.queues[queue] = true
	return queue, func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		delete(l.queues, queue)
	}
}

// Events reports what sources do, until ctx ends or the inbox closes, which is its last
// item's error. The first event is Missed, and all that happens after it is reported.
// Missed also comes when a shard changes its leader, and on PostgreSQL 6 to 8 s after this process has connected or another has stopped.
func (in *Inbox) Events(ctx context.Context) iter.Seq2[Event, error] {
	return func(yield func(Event, error) bool) {
		queue, remove := in.listeners.add()
		defer remove()
		for {
			select {
			case event := <-queue:
				if !yield(event, nil) {
					return
				}
			case <-ctx.Done():
				yield(Event{}, context.Cause(ctx))
				return
			case <-in.ctx.Done():
				yield(Event{}, ErrClosed)
				return
			}
		}
	}
}
