package lanternpost

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"lanternpost/internal/message"
)

// recent is how long a working path counts as evidence.
const recent = 2 * time.Minute

// health is what recent circuits have shown. Its zero value is awake and idle.
type health struct {
	// workedAt is in Unix seconds of the wall clock, which runs on while a device
	// sleeps. It is zero after a failure. It changes under mu.
	workedAt atomic.Int64

	switching sync.Mutex // keeps streams and asleep in step
	streams   message.Sleep

	mu      sync.Mutex
	problem error
	asleep  bool
	errands int           // dials and fetches that streams and circuits need, though the client sleeps
	changed chan struct{} // nil unless someone waits
}

func (h *health) state() (State, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	switch {
	case h.asleep:
		return Asleep, nil
	case h.problem != nil:
		return Failing, h.problem
	case time.Since(time.Unix(h.workedAt.Load(), 0)) < recent:
		return Ready, nil
	}
	return Idle, nil
}

// observe takes the outcome of a build or a read.
func (h *health) observe(err error) {
	switch {
	case err == nil, errors.Is(err, ErrExitsCannotConnect), errors.Is(err, ErrReset): // the exit answered
		if now := time.Now().Unix(); h.workedAt.Load() != now {
			h.update(func() { h.problem = nil; h.workedAt.Store(now) })
		}
	case errors.Is(err, ErrPathLost), errors.Is(err, ErrOverloaded), errors.Is(err, ErrNoPath), errors.Is(err, ErrStaleDirectory):
		h.update(func() { h.problem = err; h.workedAt.Store(0) })
	}
}

func (h *health) setAsleep(asleep bool) {
	h.switching.Lock()
	defer h.switching.Unlock()
	if h.streams.IsSet() == asleep {
		return
	}
	h.update(func() { h.asleep = asleep })
	h.streams.Set(asleep)
}

// errand keeps the client from resting until done is called, and does not wake it.
func (h *health) errand() (done func()) {
	h.update(func() { h.errands++ })
	return func() { h.update(func() { h.errands-- }) }
}

func (h *health) resting() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.asleep && h.errands == 0
}

// waitResting waits until the client's being at rest equals want. It returns false if ctx ends first.
func (h *health) waitResting(ctx context.Context, want bool) bool {
	for ctx.Err() == nil {
		changed := h.changes()
		if h.resting() == want {
			return true
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
	return false
}

// announce wakes those who watch the Status.
func (h *health) announce() { h.update(func() {}) }

func (h *health) update(change func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	change()
	if h.changed != nil {
		close(h.changed)
		h.changed = nil
	}
}

// changes returns a channel that the next update closes.
func (h *health) changes() <-chan struct{} {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.changed == nil {
		h.changed = make(chan struct{})
	}
	return h.changed
}
