package store

import (
	"errors"
	"math"
	"slices"
	"time"

	"lanternpost/internal/base/kv"
)

const (
	// Changes of the machine's clock count as a jump once they add up to leastJump.
	leastJump = 5 * time.Second
	maxJumps  = 64
	// maxUnsavedStep bounds the changes that a restart can forget.
	maxUnsavedStep = 250 * time.Millisecond
)

// Boot is a reading of a clock that nobody can set or speed up. Only readings with the same ID can be compared.
type Boot struct {
	ID [16]byte
	Up time.Duration
}

// ageing is what the retention knows of the machine's clock. It counts only time that it has seen pass.
//
// It leaves each jump out until that is as old as the retention. By then all
// that was dated before the jump is due anyway, and nothing that was dated after it has been due yet.
// The clock is the one that dates things, which follows a jump back only gradually. What it dates while it
// is behind seems too old once it is put right, so no jump back makes up for a later one ahead.
//
// Time between boots counts as a jump, since a wrong time server can feign it, and deleting cannot be undone.
type ageing struct {
	Boot  Boot
	Wall  int64  // the date that was given at that reading
	Jumps []jump // the oldest first
	// Counted is the dates' advance without the jumps that a reading has measured. By it, the processes of a database
	// tell where each other's readings fall on their own clocks.
	Counted time.Duration
	Crept   time.Duration // ahead, in changes that are each too small for a jump
}

type jump struct{ By, Age time.Duration }

func (a *ageing) fields(c *codec) {
	c.array(a.Boot.ID[:])
	numbers(c, &a.Wall)
	var lag time.Duration // time between boots, which format 3 made up gradually
	numbers(c, &a.Boot.Up, &lag)
	list(c, &a.Jumps, func(j *jump) { numbers(c, &j.By, &j.Age) })
	if !c.reading || len(c.data) > 0 {
		c.array(make([]byte, 1+len(a.Jumps))) // no longer used
	}
	for _, field := range []*time.Duration{&a.Counted, &a.Crept} {
		if !c.reading || len(c.data) > 0 {
			numbers(c, field)
		}
	}
	if lag > 0 {
		a.Jumps = append(a.Jumps, jump{By: lag})
	}
}

// at returns what is known after another reading.
func (a ageing) at(boot Boot, wall time.Time, retention time.Duration) ageing {
	next := ageing{Boot: boot, Wall: wall.UnixMilli(), Crept: a.Crept}
	moved, elapsed := time.UnixMilli(next.Wall).Sub(time.UnixMilli(a.Wall)), time.Duration(0)
	sameBoot := boot.ID == a.Boot.ID && boot.Up >= a.Boot.Up
	if sameBoot {
		elapsed = boot.Up - a.Boot.Up
		moved -= elapsed
	}
	if next.Counted = a.Counted + elapsed; !sameBoot && moved > 0 || moved.Abs() < leastJump {
		next.Counted += moved
	}
	for _, j := range a.Jumps {
		if j.Age += elapsed; j.Age < retention {
			next.Jumps = append(next.Jumps, j)
		}
	}
	if last := len(next.Jumps) - 1; moved < 0 && last >= 0 && next.Jumps[last].By < 0 {
		next.Jumps[last].By += moved
	} else if moved.Abs() >= leastJump {
		next.Jumps = append(next.Jumps, jump{By: moved})
	} else if next.Crept = max(0, next.Crept+moved); next.Crept >= leastJump { // as when a time server has the clock run fast
		next.Jumps, next.Crept = append(next.Jumps, jump{By: next.Crept}), 0
	}
	for len(next.Jumps) > maxJumps {
		next.Jumps = withOneFewer(next.Jumps, retention)
	}
	return next
}

// withOneFewer never lessens the doubt. It joins a jump ahead with the jump back that follows it, of which there are many
// while several processes follow a clock back. Failing that, it adds one to the next, where that leaves the shortest gap in their ages.
func withOneFewer(jumps []jump, retention time.Duration) []jump {
	for i := len(jumps) - 1; i > 0; i-- {
		if jumps[i-1].By > 0 && jumps[i].By <= 0 {
			jumps[i-1].By += jumps[i].By
			return slices.Delete(jumps, i, i+1)
		}
	}
	if jumps[0].By <= 0 { // it has nothing to take back
		return jumps[1:]
	}
	joined, shortest := 0, retention-jumps[1].Age
	for i := 1; i < len(jumps)-1; i++ {
		if gap := jumps[i-1].Age - jumps[i+1].Age; gap < shortest {
			joined, shortest = i, gap
		}
	}
	jumps[joined+1].By += jumps[joined].By
	return slices.Delete(jumps, joined, joined+1)
}

// now returns the time by which ages are judged.
func (a ageing) now() time.Time {
	return time.UnixMilli(a.Wall).Add(-a.doubted() - a.Crept - maxUnsavedStep)
}

// bootDate changes only when the clock is set.
func (a ageing) bootDate() time.Time { return time.UnixMilli(a.Wall).Add(-a.Boot.Up) }

// unwatched returns how far the clock has fallen back since this reading. No stamp follows it there
// without the next, since the clock could be put right first, and no reading would then show the jump.
func (a ageing) unwatched(boot Boot, now time.Time) time.Duration {
	if a.Wall == 0 || boot.ID != a.Boot.ID {
		return 0
	}
	return min(max(0, time.UnixMilli(a.Wall).Add(boot.Up-a.Boot.Up).Sub(now)), clockTolerance)
}

// doubted returns how far the clock has moved in time that may not have passed.
func (a ageing) doubted() (doubted time.Duration) {
	for _, j := range a.Jumps {
		doubted = max(0, doubted+j.By)
	}
	return doubted
}

// continuing returns the reading for a process to go on from, which is the saved one if other processes have taken any since
// its own last. So all know of each jump that one has seen. It has that reading's place on this process's clock.
func (a ageing) continuing(saved ageing) ageing {
	if a.Wall == 0 {
		return saved
	} else if saved.Wall == 0 || saved.Counted < a.Counted-leastJump || saved.Boot == a.Boot {
		return a
	}
	saved.Boot = Boot{a.Boot.ID, a.Boot.Up + saved.Counted - a.Counted}
	return saved
}

// watches are an ageing for each age at which something is deleted, since that is how long a jump is in doubt.
type watches struct{ retention, streams, uploads ageing }

func (w *watches) fields(c *codec) {
	for _, watch := range []*ageing{&w.retention, &w.streams, &w.uploads} {
		watch.fields(c)
	}
}

func retentionWatchKey() key { return in(tableAgeing) }
func streamsWatchKey() key   { return in(tableAgeing).byte('e') }
func uploadsWatchKey() key   { return in(tableAgeing).byte('u') }

// readWatches reads the retention's even if there is none, since one may be set later.
func (s *shard) readWatches(t *txn, own watches) watches {
	return watches{
		s.takeReading(t, retentionWatchKey(), own.retention, s.inForce().Retention),
		s.takeReading(t, streamsWatchKey(), own.streams, longestIdle),
		s.takeReading(t, uploadsWatchKey(), own.uploads, maxUploadPause),
	}
}

func (w watches) save(t *txn) {
	t.save(retentionWatchKey(), &w.retention)
	t.save(streamsWatchKey(), &w.streams)
	t.save(uploadsWatchKey(), &w.uploads)
}

func (w watches) sameJumps(other watches) bool {
	same := func(a, b ageing) bool {
		return slices.EqualFunc(a.Jumps, b.Jumps, func(a, b jump) bool { return a.By == b.By })
	}
	return same(w.retention, other.retention) && same(w.streams, other.streams) && same(w.uploads, other.uploads)
}

// takeReading goes on from the last reading of any process.
func (s *shard) takeReading(t *txn, row key, own ageing, doubtFor time.Duration) ageing {
	boot := s.boot(s.origin)
	last := own
	if own.Wall == 0 || !s.private {
		last = own.continuing(t.savedAgeing(row))
	}
	if own.Wall == 0 && s.replicas != nil {
		last.Boot = s.replicas.onOwnClock(int(s.ordinal.Index), last.Boot)
	}
	if last.Wall == 0 { // the steadyClock has started from the last time at which the store ran
		last = ageing{Boot: Boot{Up: math.MaxInt64}, Wall: t.now.Add(-s.clockLag()).UnixMilli()}
	}
	return last.at(boot, t.now, doubtFor)
}

// savedAgeing returns the last reading of an earlier process, or zero. If that is damaged, all earlier time is in doubt.
func (t *txn) savedAgeing(row key) ageing {
	_, err := t.snapshot.get(row)
	if errors.Is(err, kv.ErrDamaged) {
		return ageing{Boot: Boot{Up: math.MaxInt64}, Wall: 1}
	}
	t.note(err)
	saved, _ := load[ageing](t, row)
	return saved
}

// clockLag returns how far the steadyClock was behind the machine's when it was last read.
func (s *shard) clockLag() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.clock.lag
}
