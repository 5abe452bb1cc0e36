package silence

import (
	"cmp"
	"time"

	"lanternpost/internal/base/clock"
)

// Rules say when a wait is late, and when it is doubted. Both grow with what is expected, so delay lowers the work.
type Rules struct {
	Late, Doubt Limit
	// Gap returns the time from one try of another way to the next, of which Doubt.Least is the floor.
	// If it is nil, there is only one try.
	Gap func(tries int, waited time.Duration) time.Duration
}

// Limit is Plus and so many Times the expected wait, from Least to Most. A zero Most is none.
type Limit struct {
	Plus, Least, Most time.Duration
	Times             float64
}

// For returns the limit for an expected wait.
func (l Limit) For(expected time.Duration) time.Duration {
	return min(max(l.Plus+time.Duration(l.Times*float64(expected)), l.Least), cmp.Or(l.Most, clock.Never))
}

// Slowest is the longest wait that load is taken to explain.
const Slowest = 10 * time.Second

// These are the least times after which each party is late and doubted.
const (
	EntryLate                 = 600 * time.Millisecond
	PathLate, PathDoubt       = 400 * time.Millisecond, 1200 * time.Millisecond
	ProcessLate, ProcessDoubt = time.Second, 3 * time.Second
)

var (
	// Entry is for the link to an entry. Each try is one more beacon.
	Entry = Rules{
		Late:  Limit{Least: EntryLate, Times: 2},
		Doubt: Limit{Least: 2 * EntryLate, Times: 4, Most: Slowest},
		Gap:   func(tries int, _ time.Duration) time.Duration { return time.Duration(tries+1) * EntryLate },
	}
	// Path is for a circuit's exit. Each try is a test leg through another entry.
	Path = Rules{
		Late:  Limit{Least: PathLate, Times: 1.25},
		Doubt: Limit{Least: PathDoubt, Times: 3},
		Gap:   func(_ int, waited time.Duration) time.Duration { return min(2*waited, time.Minute) },
	}
	// Process is for one of an inbox's. Its try is a successor to another.
	Process = Rules{
		Late:  Limit{Least: ProcessLate},
		Doubt: Limit{Least: ProcessDoubt, Plus: ProcessLate, Times: 1},
	}
)

// slowMemory is how long a slow answer raises what is expected.
const slowMemory = 30 * time.Second

// Memory is about the longest of some recent waits, and at most Slowest.
type Memory struct {
	wait  time.Duration
	until clock.Time
}

// Note takes a wait that has ended.
func (m *Memory) Note(now clock.Time, wait time.Duration) {
	m.wait, m.until = min(max(wait, m.Recent(now)/2), Slowest), now+slowMemory
}

// Recent returns that wait, or zero if it is long past.
func (m *Memory) Recent(now clock.Time) time.Duration {
	if now >= m.until {
		return 0
	}
	return m.wait
}
