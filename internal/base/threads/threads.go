// Package threads keeps a process to one thread while its work fits on one. Goroutines that
// hand work to each other otherwise spend more on waking threads than on the work.
package threads

import (
	"runtime"
	"sync"
	"sync/atomic"
)

var (
	mu      sync.Mutex
	most    int // 0 until Allow
	reduced atomic.Bool
)

// Allow lets Reduce change the process's threads, between one and n. It starts at n.
func Allow(n int) {
	mu.Lock()
	defer mu.Unlock()
	most = n
	runtime.GOMAXPROCS(n)
	reduced.Store(false)
}

// Reduce says whether one thread is enough for now. It does nothing before Allow.
func Reduce(toOne bool) {
	mu.Lock()
	defer mu.Unlock()
	if most <= 1 || reduced.Swap(toOne) == toOne {
		return
	}
	if toOne {
		runtime.GOMAXPROCS(1)
	} else {
		runtime.GOMAXPROCS(most)
	}
}

// Reduced reports whether Reduce has taken threads away.
func Reduced() bool { return reduced.Load() }
