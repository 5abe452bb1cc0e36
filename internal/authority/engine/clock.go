package engine

import (
	"slices"
	"time"
)

// clockReading is the range in which one member's clock lies, relative to this one's.
type clockReading struct{ least, most time.Duration }

// clockOffset returns how far a clock must move to reach the median of the members'
// clocks, its own included. It is 0 unless most of them certainly lie to one side.
func clockOffset(others []clockReading) time.Duration {
	least, most := []time.Duration{0}, []time.Duration{0}
	for _, r := range others {
		least, most = append(least, r.least), append(most, r.most)
	}
	slices.Sort(least)
	slices.Sort(most)
	return max(least[(len(least)-1)/2], 0) + min(most[len(most)/2], 0)
}

// clockSetting is the members' time at one moment of the monotonic clock.
type clockSetting struct {
	time, at time.Time
	offset   time.Duration
}

func (l *Log) setClock(offset time.Duration) {
	l.clock.Store(&clockSetting{l.cfg.Clock().Round(0).Add(offset), time.Now(), offset})
}

// Now returns the median of the members' clocks. It runs on from the last time that a
// quorum answered, so a step of the local clock does not move it.
func (l *Log) Now() time.Time {
	set := l.clock.Load()
	return set.time.Add(time.Since(set.at))
}

// ClockError returns how far the local clock was ahead of Now when a quorum last answered.
func (l *Log) ClockError() time.Duration { return -l.clock.Load().offset }
