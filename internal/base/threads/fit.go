package threads

import (
	"math"
	"runtime"
	"time"
)

// Each idle thread is woken for any small piece of work, and has caches of its own for the heap. So a process
// with many more than it keeps busy pays for them. See journal/time-of-a-message.md.
const (
	// Fit leaves a process threadsForACore times the cores that it uses, and never under leastFitted.
	threadsForACore = 2
	leastFitted     = 8
	// It takes some away only once a quarter of them have been needless for fitPatience.
	fitPatience = 5 * time.Second
)

// fit judges how many threads a process needs.
type fit struct {
	at, since time.Time // of the last look, and since when it has had too many
	used      time.Duration
	wanted    int // the most since then
}

// next takes the process's CPU time so far, or 0 if that is unknown, and the threads that it has.
func (f *fit) next(now time.Time, used time.Duration, threads int) int {
	cores := (used - f.used).Seconds() / now.Sub(f.at).Seconds()
	wanted := max(leastFitted, int(math.Ceil(threadsForACore*cores)))
	f.at, f.used, f.wanted = now, used, max(f.wanted, wanted)
	if used == 0 || 4*wanted > 3*threads || f.since.IsZero() {
		f.since, f.wanted = now, 0
		return max(threads, wanted)
	} else if now.Sub(f.since) >= fitPatience {
		f.since, threads, f.wanted = now, f.wanted, 0
	}
	return threads
}

var fitted fit // under mu

// Fit is Follow for a process that must always have several threads.
func Fit(now time.Time) {
	mu.Lock()
	defer mu.Unlock()
	if most > leastFitted {
		runtime.GOMAXPROCS(min(most, fitted.next(now, CPUTime(), runtime.GOMAXPROCS(0))))
	}
}

// allowance returns the threads that the process may have.
func allowance() int {
	mu.Lock()
	defer mu.Unlock()
	return max(most, runtime.GOMAXPROCS(0))
}
