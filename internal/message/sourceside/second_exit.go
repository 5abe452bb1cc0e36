package sourceside

import (
	"context"
	"net"
	"slices"
	"time"
)

const (
	// roundTripBytes is what a file's round trips count for, beside its size.
	roundTripBytes = 256 << 10
	// An exit is taken to move a file at usualSpeed bytes a second, unless it has finished one within speedLasts.
	usualSpeed, speedLasts = 500_000, time.Minute
	// A transfer judges its exit by all that it has carried without a pause, from judgingTime on.
	// A move to the other is taken to cost movingTime, and must promise to be worthMoving times as quick.
	judgingTime, movingTime, worthMoving = 2 * time.Second, time.Second, 2.5
	// mostMoves lets a transfer come back from an exit that has proved worse.
	mostMoves = 2
)

// SecondExit is a further way to the inbox, over which a stream spreads its files.
type SecondExit struct {
	Dial DialAt
	// Offered reports whether there is one just now. It must not wait.
	Offered func() bool
	// TakesLaggards lets a transfer that is under way move to the other exit. That gains only if large exits have a second too.
	TakesLaggards bool
}

// way is an exit and a direction.
type way struct {
	second  bool // it takes the route's SecondExit
	fetches bool // it is for downloads
}

// speed is how fast a job went, and when it ended.
type speed struct {
	bytesPerSecond float64
	at             time.Time
}

// speed returns the job's if it were to end now.
func (j *job) speed(now time.Time) speed {
	return speed{(float64(j.size) + roundTripBytes) / max(now.Sub(j.began), time.Millisecond).Seconds(), now}
}

// takesSecondExit is called with the lock held, for a new job. That goes where it should end sooner.
// Going by the exits' capacities would overfill the large ones, since their weights have allowed for those already.
func (s *Stream) takesSecondExit(fetches bool) bool {
	return s.route.SecondExit != nil && s.slowness(way{true, fetches}) < s.slowness(way{false, fetches}) && s.route.SecondExit.Offered()
}

// slowness returns the seconds that a byte of a new job may be expected to take.
func (s *Stream) slowness(w way) float64 {
	now, jobs, rate := time.Now(), 1.0, float64(usualSpeed)
	if last := s.speeds[w]; now.Sub(last.at) < speedLasts {
		rate = last.bytesPerSecond
	}
	for _, t := range s.transfers {
		for _, j := range t.jobs {
			if t.way == w {
				jobs, rate = jobs+1, min(rate, j.speed(now).bytesPerSecond)
			}
		}
	}
	if jobs == 1 && slices.ContainsFunc(s.transfers, func(t *transfer) bool { return t.way == w }) {
		rate *= 2 // an idle circuit saves a handshake and a slow start
	}
	return jobs / rate
}

func (t *transfer) dialItsExit(ctx context.Context, hostPort string) (net.Conn, error) {
	dial := t.parent.route.Dial
	t.mu.Lock()
	if t.second {
		dial = t.route.SecondExit.Dial
	}
	t.mu.Unlock()
	return dial(ctx, hostPort)
}

// leaveSlowExits measures what the transfer's connection carries, until the transfer ends.
func (t *transfer) leaveSlowExits() {
	var measured *connection
	var before uint64
	var since time.Time
	for {
		select {
		case <-time.After(judgingTime / 4):
		case <-t.ctx.Done():
			return
		}
		t.mu.Lock()
		c := t.serving
		// After its term, a new dial would be a new draw, which no relay may bring about.
		if c == nil || c.borrowed || c.circuit == (direct{}) || c.circuit.Expired() || len(t.sent) == 0 {
			measured = nil
		} else if c != measured {
			measured, before, since = c, c.circuit.Carried(), time.Now()
		} else if took := time.Since(since); took >= judgingTime && c.welcomed && !c.monitor.racing {
			t.moveIfLagging(float64(c.circuit.Carried()-before+1) / took.Seconds())
		}
		t.mu.Unlock()
	}
}

// moveIfLagging is called with the lock held. It moves the transfer to the other exit if that should be much quicker
// than this rate. The new connection sends again what has no answer, as after a failure. Where the user's own line is slow, one move shows that.
func (t *transfer) moveIfLagging(rate float64) {
	s, other, now := t.parent, way{!t.second, t.fetches}, time.Now()
	s.mu.Lock()
	defer s.mu.Unlock()
	var left float64
	for _, j := range t.jobs {
		left += float64(j.size - j.moved.Load())
	}
	if t.moves == mostMoves || left/rate < worthMoving*(movingTime.Seconds()+left*s.slowness(other)) || !s.route.SecondExit.Offered() {
		return
	}
	for _, j := range t.jobs {
		j.size, j.began = max(0, j.size-j.moved.Swap(0)), now
	}
	s.speeds[t.way] = speed{rate, now}
	t.second, t.moves = other.second, t.moves+1
	t.serving.fail(errRetired)
	t.serving.circuit.Abort()
}
