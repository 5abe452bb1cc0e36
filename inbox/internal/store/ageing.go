package store

import (
	"slices"
	"time"
)

const (
	// A smaller change of the machine's clock than leastJump is followed at once, and so is
	// the oldest of more than maxJumps.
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
// Between boots a jump looks like time spent stopped, so that is made up as by the steadyClock.
type ageing struct {
	Boot  Boot
	Wall  int64         // the date that was given at that reading
	Lag   time.Duration // between boots, and not yet made up
	Jumps []jump        // the oldest first
}

type jump struct{ By, Age time.Duration }

func (a *ageing) fields(c *codec) {
	count := uint8(len(a.Jumps))
	c.array(a.Boot.ID[:])
	numbers(c, &a.Wall)
	numbers(c, &a.Boot.Up, &a.Lag)
	if c.byte(&count); c.reading {
		a.Jumps = make([]jump, count)
	}
	for i := range a.Jumps {
		numbers(c, &a.Jumps[i].By, &a.Jumps[i].Age)
	}
}

// at returns what is known after another reading, at which the steadyClock is behind by lag.
func (a ageing) at(boot Boot, wall time.Time, lag, retention time.Duration) ageing {
	next := ageing{Boot: boot, Wall: wall.UnixMilli(), Lag: lag}
	if a.Wall == 0 {
		return next
	}
	moved, elapsed := time.UnixMilli(next.Wall).Sub(time.UnixMilli(a.Wall)), time.Duration(0)
	if boot.ID == a.Boot.ID && boot.Up >= a.Boot.Up {
		elapsed = boot.Up - a.Boot.Up
		moved -= elapsed
	} else if moved > 0 {
		a.Lag, moved = a.Lag+moved, 0
	}
	if moved < 0 { // a clock that is set back first takes back what was not believed
		back := min(a.Lag, -moved)
		a.Lag, moved = a.Lag-back, moved+back
	}
	next.Lag = max(0, min(a.Lag, lag))
	for _, j := range a.Jumps {
		if j.Age += elapsed; j.Age < retention {
			next.Jumps = append(next.Jumps, j)
		}
	}
	if last := len(next.Jumps) - 1; moved < 0 && last >= 0 && next.Jumps[last].By < 0 {
		next.Jumps[last].By += moved
	} else if moved.Abs() >= leastJump {
		next.Jumps = append(next.Jumps, jump{By: moved})
	}
	next.Jumps = slices.Delete(next.Jumps, 0, max(0, len(next.Jumps)-maxJumps))
	return next
}

// now returns the time by which ages are judged.
func (a ageing) now() time.Time {
	var doubted time.Duration
	for _, j := range a.Jumps {
		doubted = max(0, doubted+j.By)
	}
	return time.UnixMilli(a.Wall).Add(-a.Lag).Add(-doubted)
}

// age takes a reading for the retention, and keeps it for the next process.
func (s *shard) age(t *txn) ageing {
	last := s.sweeper.ageing
	if last.Wall == 0 {
		last, _ = load[ageing](t, in(tableAgeing))
	}
	boot := Boot{s.origin, s.Uptime()}
	if s.Boot != nil {
		boot = s.Boot()
	}
	next := last.at(boot, t.now, s.clockLag(), s.Retention)
	if t.hasRoom(0) {
		t.save(in(tableAgeing), &next)
	}
	return next
}

// clockLag returns how far the steadyClock was behind the machine's when it was last read.
func (s *shard) clockLag() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.clock.lag
}
