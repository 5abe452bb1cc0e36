// Package threads keeps a process to one thread while its work fits on one. Goroutines that
// hand work to each other otherwise spend more on waking threads than on the work.
package threads

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// Period is how often Follow looks at the process's load.
const Period = 50 * time.Millisecond

// A process gets more threads once it uses fullCore of a CPU in a period. They make the same work
// dearer, so it gives them up after calmPeriods in a row in which it has used less than calmCore.
const (
	fullCore, calmCore = 0.75, 0.6
	calmPeriods        = 4
)

// load judges whether one thread is enough. It goes by CPU time, and not by how long work waits. Work
// also waits on a crowded machine, and there more threads only take the CPUs from the neighbours.
type load struct {
	at    time.Time
	used  time.Duration
	calm  int // periods in a row
	light bool
}

// add takes the process's CPU time so far, or 0 if that is unknown.
func (l *load) add(now time.Time, used time.Duration) {
	cores := (used - l.used).Seconds() / now.Sub(l.at).Seconds()
	l.at, l.used, l.calm = now, used, min(l.calm+1, calmPeriods)
	if cores >= calmCore || used == 0 {
		l.calm = 0
	}
	l.light = l.light && cores < fullCore || l.calm == calmPeriods
}

var (
	mu      sync.Mutex
	most    int // 0 until Allow
	process load
	reduced atomic.Bool
	allowed atomic.Bool // several
)

// Allow lets Follow change the process's threads, between one and n. It starts at n.
func Allow(n int) {
	mu.Lock()
	defer mu.Unlock()
	most, process = n, load{at: time.Now(), used: CPUTime()}
	runtime.GOMAXPROCS(n)
	reduced.Store(false)
	allowed.Store(n > 1)
}

// Follow fits the threads to the process's load. It must be called every few periods while there
// is work, and does nothing before Allow.
func Follow(now time.Time) {
	mu.Lock()
	defer mu.Unlock()
	if most <= 1 || now.Sub(process.at) < Period {
		return
	}
	process.add(now, CPUTime())
	switch {
	case reduced.Swap(process.light) == process.light:
	case process.light:
		runtime.GOMAXPROCS(1)
	default:
		runtime.GOMAXPROCS(most)
	}
}

// Several reports whether Allow has given the process several threads, and its load still needs them.
func Several() bool { return allowed.Load() && !reduced.Load() }

// Reduced reports whether Follow has taken threads away.
func Reduced() bool { return reduced.Load() }
