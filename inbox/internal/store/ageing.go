package store

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"time"

	"lanternpost/internal/base/kv"
)

const (
	// A smaller change of the machine's clock than leastJump is followed at once, and so is
	// the least of more than maxJumps.
	leastJump = 5 * time.Second
	maxJumps  = 64
)

// Boot is a reading of a clock that nobody can set. Only readings with the same ID can be compared.
type Boot struct {
	ID [16]byte
	Up time.Duration
}

// ageing is what the retention knows of the machine's clock.
//
// Within one boot it sees each jump, and leaves that out until it is as old as the retention. By then all
// that was dated before the jump is due anyway, and nothing that was dated after it has been due yet.
// The clock is the one that dates things, which follows a jump back only gradually. What it dates while it
// is behind seems too old once it is put right, so no jump back makes up for a later one ahead.
//
// Time between boots looks like a jump, and counts as one unless the clock is synchronised both before and after.
type ageing struct {
	Boot  Boot
	Wall  int64  // the date that was given at that reading
	Jumps []jump // the oldest first
	Sure  bool   // that date was a synchronised clock's
	// Counted is the dates' advance without the jumps that a reading has measured. By it, the processes of a database
	// tell where each other's readings fall on their own clocks.
	Counted time.Duration
}

type jump struct {
	By, Age time.Duration
	Off     bool // it is between boots, and from a date that was sure
}

func (a *ageing) fields(c *codec) {
	count := uint8(len(a.Jumps))
	c.array(a.Boot.ID[:])
	numbers(c, &a.Wall)
	var lag time.Duration // time between boots, which was once made up gradually
	numbers(c, &a.Boot.Up, &lag)
	if c.byte(&count); c.reading {
		a.Jumps = make([]jump, count)
	}
	for i := range a.Jumps {
		numbers(c, &a.Jumps[i].By, &a.Jumps[i].Age)
	}
	if !c.reading || len(c.data) > 0 {
		c.flags(&a.Sure)
		for i := range a.Jumps {
			c.flags(&a.Jumps[i].Off)
		}
	}
	if a.Counted != 0 || c.reading && len(c.data) > 0 {
		numbers(c, &a.Counted)
	}
	if lag > 0 {
		a.Jumps = append(a.Jumps, jump{By: lag})
	}
}

// at returns what is known after another reading.
func (a ageing) at(boot Boot, wall time.Time, sure bool, retention time.Duration) ageing {
	next := ageing{Boot: boot, Wall: wall.UnixMilli(), Sure: sure}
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
		if j.Off && moved < 0 { // a clock that is set back first takes back what may be believed later
			back := min(j.By, -moved)
			j.By, moved = j.By-back, moved+back
		}
		if j.Age += elapsed; j.Age < retention {
			next.Jumps = append(next.Jumps, j)
		}
	}
	if last := len(next.Jumps) - 1; moved < 0 && last >= 0 && next.Jumps[last].By < 0 {
		next.Jumps[last].By += moved
	} else if moved.Abs() >= leastJump {
		next.Jumps = append(next.Jumps, jump{By: moved, Off: !sameBoot && a.Sure && moved > 0})
	}
	if sure {
		next.believeTimeOff(retention)
	}
	for len(next.Jumps) > maxJumps {
		next.Jumps = withOneFewer(next.Jumps)
	}
	return next
}

// withOneFewer joins a jump ahead with the jump back that follows it, which leaves the doubt as it is. There are many
// such while several processes follow a clock back, each at its own pace. If there is none, it drops the least.
func withOneFewer(jumps []jump) []jump {
	for i := len(jumps) - 1; i > 0; i-- {
		if ahead := &jumps[i-1]; ahead.By > 0 && !ahead.Off && jumps[i].By < 0 {
			ahead.By += jumps[i].By
			return slices.Delete(jumps, i, i+1)
		}
	}
	least := slices.Index(jumps, slices.MinFunc(jumps, func(a, b jump) int { return cmp.Compare(a.By.Abs(), b.By.Abs()) }))
	return slices.Delete(jumps, least, least+1)
}

// believeTimeOff counts the time between boots that a synchronised clock vouches for. It also ages the jumps before it.
func (a *ageing) believeTimeOff(retention time.Duration) {
	var since time.Duration
	for i, j := range slices.Backward(a.Jumps) {
		if a.Jumps[i].Age += since; j.Off {
			since += j.By
		}
	}
	a.Jumps = slices.DeleteFunc(a.Jumps, func(j jump) bool { return j.Off || j.Age >= retention })
}

// now returns the time by which ages are judged.
func (a ageing) now() time.Time { return time.UnixMilli(a.Wall).Add(-a.doubted()) }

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

// takeReading goes on from the last reading of any process, and keeps the new one in a row for the next.
func (s *shard) takeReading(t *txn, row key, own ageing, doubtFor time.Duration) ageing {
	boot := Boot{s.origin, s.Uptime()}
	if s.Boot != nil {
		boot = s.Boot()
	}
	last := own
	if own.Wall == 0 || s.db.Shared() {
		last = own.continuing(t.savedAgeing(row))
	}
	if last.Wall == 0 { // the steadyClock has started from the last time at which the store ran
		last = ageing{Boot: Boot{Up: math.MaxInt64}, Wall: t.now.Add(-s.clockLag()).UnixMilli(), Sure: true}
	}
	sure := s.Synchronised != nil && s.Synchronised() && t.now.Sub(s.machineNow()).Abs() < leastJump // in this order, since it may be set meanwhile
	next := last.at(boot, t.now, sure, doubtFor)
	if t.hasRoom(0) {
		t.save(row, &next)
	}
	return next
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
