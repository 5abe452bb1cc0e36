package flow

import (
	"testing"
	"time"

	"lanternpost/internal/base/clock"
)

const ms = time.Millisecond

func within(t *testing.T, what string, got, least, most int) {
	t.Helper()
	if got < least || got > most {
		t.Errorf("%s is %d, want %d to %d", what, got, least, most)
	}
}

// rounds drives a window by whole round trips.
type rounds struct {
	window
	now clock.Time
}

func newRounds() *rounds {
	r := &rounds{now: time.Minute}
	r.reset()
	return r
}

// play offers cells each round trip for a while, and returns how many the last one admitted.
func (r *rounds) play(length time.Duration, offered int, queue time.Duration) (admitted int) {
	trip := 200*ms + queue
	for end := r.now + length; r.now < end; {
		for admitted = 0; admitted < offered && r.admits(r.now, admitted); {
			admitted++
		}
		r.now += trip
		r.usedAt = r.now
		r.adjust(r.now, admitted, admitted, queue, trip)
	}
	return admitted
}

// probe returns how many cells the window would admit now.
func (r *rounds) probe() int {
	twin := *r
	return twin.play(ms, 10_000, 0)
}

func TestWindowGrowsOnlyByWhatItProves(t *testing.T) {
	r := newRounds()
	r.play(time.Minute, 100, 0)
	within(t, "after a trickle", r.probe(), initialWindow, initialWindow)
	within(t, "in a transfer", r.play(time.Second, 10_000, 0), maxWindow, maxWindow)
}

func TestWindowOfAConversationClosesInAJamAndOpensAfterIt(t *testing.T) {
	r := newRounds()
	within(t, "in the jam", r.play(5*time.Second, 10, 2*time.Second), 1, 5)
	r.play(time.Minute, 10, 2*time.Second)
	within(t, "later in the jam", r.play(10*time.Second, 100, 2*time.Second), 1, 3)
	r.play(2*time.Second, 1, 0)
	within(t, "after it", r.probe(), 8, 16)
}

func TestWindowStartsAfreshAfterAPause(t *testing.T) {
	r := newRounds()
	r.play(3*time.Second, 10, time.Second)
	r.now += 5 * time.Second
	within(t, "the window", r.probe(), initialWindow, initialWindow)
}
