package message

import (
	"slices"
	"time"
)

const (
	// roundTripBytes is what a file's round trips count for, beside its size.
	roundTripBytes = 256 << 10
	// An exit is taken to move a file at usualSpeed bytes a second, unless it has finished one within speedLasts.
	usualSpeed, speedLasts = 500_000, time.Minute
)

// SecondExit is a further way to the inbox, over which a stream spreads its files.
type SecondExit struct {
	Dial DialAt
	// Offered reports whether there is one just now. It must not wait.
	Offered func() bool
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
