package threads

import "time"

// Load follows how much is in use of the CPU that this process could have. It is for one goroutine at a time.
type Load struct {
	machine Machine
	at      time.Time
	used    time.Duration
}

// Share returns the machine's Busy, or the share of its own threads' time that the process has used since
// the last call, if that is more. Only the second shows a container's quota.
func (l *Load) Share(now time.Time) float64 {
	used := CPUTime()
	own := (used - l.used).Seconds() / max(now.Sub(l.at), time.Millisecond).Seconds() / float64(allowance())
	l.at, l.used = now, used
	return min(1, max(own, l.machine.Busy(now)))
}
