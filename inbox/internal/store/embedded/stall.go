package embedded

import (
	"bytes"
	"fmt"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"lanternpost/internal/base/kv"
)

// Pebble cannot give up a write that waits for space. So once that has outlasted the ballast, its callers
// are let go, and it goes on by itself. To end the process meanwhile is as safe as any crash.

// stallPauses is how many times a write waits for ballastPause before it counts as stalled.
const stallPauses = 3 * ballastParts

var (
	errStalled = fmt.Errorf("%w: its disk is full, and a write waits for space", kv.ErrUnavailable)
	errNoSpace = fmt.Errorf("%w: a write waits for space", kv.ErrFull)
)

// stalls are the writes that are stalled now.
type stalls struct {
	mu    sync.Mutex
	count int
	some  chan struct{}
}

// any returns a channel that is closed once there is one.
func (s *stalls) any() <-chan struct{} { return s.add(0) }

func (s *stalls) add(change int) <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.count += change; s.some == nil || change < 0 && s.count == 0 {
		s.some = make(chan struct{})
	}
	if change > 0 && s.count == 1 {
		close(s.some)
	}
	return s.some
}

func (s *stalls) now() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.count > 0
}

// job is work that its caller may leave.
type job struct {
	done chan struct{}
	err  error
}

func startJob(work func() error) *job {
	j := &job{done: make(chan struct{})}
	go func() {
		defer close(j.done)
		j.err = work()
	}()
	return j
}

// await reports whether a job has ended before any stall.
func (s *stalls) await(j *job) bool {
	select {
	case <-j.done:
		return true
	case <-s.any():
		return false
	}
}

// unlessStalled is for work whose outcome need not be known.
func (d *database) unlessStalled(work func() error) error {
	if j := startJob(work); d.disk.stalls.await(j) {
		return j.err
	}
	return errNoSpace
}

// share takes mu for reading, unless a reopening holds it up for lack of space.
func (d *database) share() error {
	if d.mu.TryRLock() {
		return nil
	} else if d.disk.stalls.now() {
		return errNoSpace
	}
	j := startJob(func() error { d.mu.RLock(); return nil })
	if d.disk.stalls.await(j) {
		return nil
	}
	go func() {
		<-j.done
		d.mu.RUnlock()
	}()
	return errNoSpace
}

// settle comes before a transaction. It reports whether the last one's commit was left, and has ended since.
func (d *database) settle() (interrupted bool, _ error) {
	if d.left == nil {
		return false, nil
	} else if !d.disk.stalls.await(d.left) {
		return false, errStalled
	}
	d.left = nil
	return true, nil
}

// writeOrLeave is Update's commit.
func (d *database) writeOrLeave(writes []kv.Pair) error {
	if d.disk.stalls.now() {
		return errNoSpace
	}
	writes = slices.Clone(writes)
	for i, pair := range writes {
		if kv.IsPieceKey(pair.Key) { // whose caller may reuse it
			writes[i].Value = bytes.Clone(pair.Value)
		}
	}
	j := startJob(func() error { return d.write(writes, pebble.Sync) })
	if d.disk.stalls.await(j) {
		return j.err
	}
	d.left = j
	return errStalled
}
