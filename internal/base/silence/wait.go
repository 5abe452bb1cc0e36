// Package silence is the one state machine by which a client judges whoever owes it an answer: its entry, a path, or a
// process of an inbox. It is pure. Its owner says what counts as an answer or as evidence, and carries out the steps.
// "Is the path working?" in docs/failover.md has the table.
package silence

import (
	"time"

	"lanternpost/internal/base/clock"
)

// State is how far a wait has come. It never goes back, until an answer ends the wait.
type State uint8

const (
	// Working owes no answer, or has not owed one for longer than expected.
	Working State = iota
	// Late has, and is asked once more.
	Late
	// Doubted has waited so long that other ways are tried beside it.
	Doubted
	// Gone is given up on its owner's evidence. Time alone never leads here.
	Gone
	// Lapsed has waited for as long as the other end would.
	Lapsed
)

// Step is what a Wait has its owner do.
type Step uint8

// Each but Rest comes with the State in the same place. Only Try comes more than once.
const (
	Rest Step = iota
	Ask
	Try
	Leave
	End
)

// Evidence is what the owner knows beside the time.
type Evidence struct {
	// GoneAt and LapsesAt are clock.Never while nothing leads there.
	GoneAt, LapsesAt clock.Time
	// Excused says that the cause may lie nearer, so that no other way would do better.
	Excused bool
}

// NoEvidence leaves a Wait to the time.
var NoEvidence = Evidence{GoneAt: clock.Never, LapsesAt: clock.Never}

// Wait is one wait for an answer. The zero value waits for nothing.
type Wait struct {
	State    State
	Since    clock.Time
	Expected time.Duration
	Tries    int
	// The owner may move these, for what the Rules cannot know.
	LateAt, TryAt clock.Time

	rules *Rules
	// soonestTry lies after the last try, wherever the owner moves TryAt.
	soonestTry clock.Time
}

// Begin returns a wait for an answer that has been owed since a time, and that usually takes the expected time.
func (r *Rules) Begin(since clock.Time, expected time.Duration) Wait {
	return Wait{Since: since, Expected: expected, LateAt: since + r.Late.For(expected), TryAt: since + r.Doubt.For(expected), rules: r}
}

// Waiting reports whether an answer is owed.
func (w *Wait) Waiting() bool { return w.rules != nil }

// Expect gives the answer longer, if the expectation has grown.
func (w *Wait) Expect(expected time.Duration) {
	longer := w.rules.Begin(w.Since, expected)
	w.Expected, w.LateAt, w.TryAt = max(w.Expected, expected), max(w.LateAt, longer.LateAt), max(w.TryAt, longer.TryAt)
}

// PutOff tries no other way before a time.
func (w *Wait) PutOff(until clock.Time) { w.TryAt = max(w.TryAt, until) }

// Next takes the step that has come due, or returns Rest. No step comes twice at one time, so a loop over it ends.
func (w *Wait) Next(now clock.Time, e Evidence) Step {
	switch {
	case now < w.Due(e):
		return Rest
	case w.State < Gone && now >= e.GoneAt:
		w.State = Gone
		return Leave
	case w.State == Working:
		w.State = Late
		return Ask
	case now >= e.LapsesAt:
		w.State = Lapsed
		return End
	}
	w.State, w.Tries, w.TryAt, w.soonestTry = max(w.State, Doubted), w.Tries+1, clock.Never, now+1
	if w.rules.Gap != nil {
		w.TryAt = now + max(w.rules.Gap(w.Tries, now-w.Since), w.rules.Doubt.Least)
	}
	return Try
}

// Due returns when Next will have a step, unless the evidence changes.
func (w *Wait) Due(e Evidence) clock.Time {
	if !w.Waiting() || w.State == Lapsed {
		return clock.Never
	}
	due := e.LapsesAt
	if w.State == Working {
		due = w.LateAt
	} else if !e.Excused {
		due = min(due, max(w.TryAt, w.soonestTry))
	}
	if w.State < Gone {
		due = min(due, e.GoneAt)
	}
	return due
}
