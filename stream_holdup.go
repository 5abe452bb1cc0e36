package lanternpost

import (
	"context"
	"errors"
	"time"

	"lanternpost/internal/base/reason"
	"lanternpost/internal/circuit/client"
	"lanternpost/internal/message"
)

const (
	// A stream is held up once it has got no further for holdupAfter.
	holdupAfter = 3 * time.Second
	holdupPoll  = 250 * time.Millisecond
)

// Awaited is what a stream that gets no further is waiting for.
type Awaited string

// A stream keeps trying through each of these.
const (
	// AwaitsNothing means that the stream is getting further, or has nothing to do.
	AwaitsNothing Awaited = ""
	// AwaitsDirectory means that the client has no current list of relays.
	AwaitsDirectory Awaited = "directory"
	// AwaitsLine means that packets queue between the device and its entry, as when its own connection is slow or busy.
	AwaitsLine Awaited = "line"
	// AwaitsEntry means that the user's entry does not answer, as when the device is offline.
	AwaitsEntry Awaited = "entry"
	// AwaitsCircuit means that the relays beyond the entry are silent or overloaded.
	AwaitsCircuit Awaited = "circuit"
	// AwaitsInbox means that the inbox cannot be reached from the exit, or does not answer.
	AwaitsInbox Awaited = "inbox"
	// AwaitsRoom means that the inbox has answered that it is too busy for now.
	AwaitsRoom Awaited = "room"
	// AwaitsReceipt means that the inbox was reached, and has yet to say that a message or a file is saved.
	AwaitsReceipt Awaited = "receipt"
	// AwaitsReply means that the inbox has announced a reply or a file, which has yet to arrive.
	AwaitsReply Awaited = "reply"
	// AwaitsTurn, which only a Conversation tells, means that another call or program is using it, and may have been suspended.
	AwaitsTurn Awaited = "turn"
)

// Holdup says why a stream and its transfers get no further.
type Holdup struct {
	Awaits  Awaited
	Problem error // the last failure, if there was one
}

// WatchHoldups delivers what the stream is waiting for once it has got no further for three seconds, again whenever that changes,
// and AwaitsNothing when it moves on. A wait for a reply that the service has yet to write is none, while the connection works.
// A slow reader skips to the newest. The channel is closed once ctx or the stream ends.
func (s *Stream) WatchHoldups(ctx context.Context) <-chan Holdup {
	updates := make(chan Holdup, 1)
	go func() {
		defer close(updates)
		for r, last := s.latest(), (*streamRun)(nil); r != last && ctx.Err() == nil; r, last = s.latest(), r {
			tellHoldups(r.WatchHoldups(ctx), func(holdup Holdup) { replaceUpdate(updates, holdup) })
			select {
			case <-r.over:
			case <-ctx.Done():
			}
		}
	}()
	return updates
}

// WatchHoldups closes its channel once ctx or the run ends.
func (r *run) WatchHoldups(ctx context.Context) <-chan Holdup {
	updates := make(chan Holdup, 1)
	go func() {
		defer close(updates)
		for told, steps, since := AwaitsNothing, uint64(0), time.Now(); ctx.Err() == nil; {
			status, changed := r.inner.Status()
			if status.Ended {
				return
			}
			headway, holdup := r.inner.Headway(), Holdup{}
			if count := headway.Steps + headway.Stirs; count != steps {
				steps, since = count, time.Now()
			} else if wait := time.Since(since); wait >= holdupAfter {
				holdup = r.holdup(headway, wait)
			}
			if holdup.Awaits != told {
				replaceUpdate(updates, holdup)
				told = holdup.Awaits
			}
			var poll <-chan time.Time // an idle stream has no timer
			if headway.Need != message.NeedsNothing {
				poll, changed = time.After(holdupPoll), nil
			}
			select {
			case <-poll:
			case <-changed:
				since = time.Now()
			case <-ctx.Done():
			}
		}
	}()
	return updates
}

func (r *run) holdup(headway message.Headway, wait time.Duration) Holdup {
	if headway.Need == message.NeedsNothing {
		return Holdup{}
	} else if headway.Need == message.NeedsDirectory {
		return Holdup{AwaitsDirectory, r.client.Status().Problem}
	} else if onlyLate(headway.Problem) && r.client.user.LineExplains(wait) {
		return Holdup{Awaits: AwaitsLine}
	} else if r.client.user.Offline() {
		return Holdup{AwaitsEntry, r.client.Status().Problem}
	}
	return Holdup{awaitedBy(headway), publicError(headway.Problem)}
}

// onlyLate reports whether no more is known than that an answer has not come, which a full line explains.
func onlyLate(problem error) bool {
	return problem == nil || errors.Is(problem, message.ErrSilent) || client.Unanswered(problem)
}

func awaitedBy(headway message.Headway) Awaited {
	refusal, _ := errors.AsType[message.Code](headway.Problem)
	switch code, ofCircuit := errors.AsType[reason.Code](headway.Problem); {
	case code == reason.StaleEpoch:
		return AwaitsDirectory
	case code == reason.EntryLost || code == reason.Silent:
		return AwaitsEntry
	case code == reason.Unreachable || code == reason.Reset || code == reason.NotAllowed:
		return AwaitsInbox
	case ofCircuit || headway.Need == message.NeedsCircuit:
		return AwaitsCircuit
	case refusal == message.ErrBusy || refusal == message.ErrCrowded || refusal == message.ErrWork:
		return AwaitsRoom
	case headway.Need == message.NeedsReceipt || refusal == message.ErrMasthead:
		return AwaitsReceipt
	case headway.Need == message.NeedsReply:
		return AwaitsReply
	}
	return AwaitsInbox
}
