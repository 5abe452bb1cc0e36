package udp

import "time"

const (
	loadPeriod = 20 * time.Millisecond
	// A reader needs more threads once it is busy for overloadShare of a period. They take half
	// of its work, so it gives them up only after calmPeriods that are each under calmShare.
	overloadShare, calmShare = 0.8, 0.4
	calmPeriods              = 10
)

// load judges from a reader's spare time whether one thread is enough for its process. It goes by
// the clock, so a reader that is kept from its CPU counts as busy.
type load struct {
	since time.Time
	spare time.Duration
	calm  int // periods in a row
	light bool
}

// add takes the time that the reader has just had to spare, and reports whether a period has ended.
func (l *load) add(now time.Time, spare time.Duration) bool {
	l.spare += spare
	span := now.Sub(l.since)
	if span < loadPeriod {
		return false
	}
	busy := 1 - l.spare.Seconds()/span.Seconds()
	l.since, l.spare, l.calm = now, 0, min(l.calm+1, calmPeriods)
	if busy >= calmShare {
		l.calm = 0
	}
	l.light = l.light && busy < overloadShare || l.calm == calmPeriods
	return true
}
