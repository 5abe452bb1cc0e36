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
		least := slices.Index(next.Jumps, slices.MinFunc(next.Jumps, func(a, b jump) int { return cmp.Compare(a.By.Abs(), b.By.Abs()) }))
		next.Jumps = slices.Delete(next.Jumps, least, least+1)
	}
	return next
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

// setBack returns how far the dates have gone back in the jumps that still count, and how far beyond those ahead.
func (a ageing) setBack() (back, net time.Duration) {
	for _, j := range a.Jumps {
		back, net = back+max(0, -j.By), net-j.By
	}
	return back, net
}

// backdating tells a database's other processes of a clock that was behind, since they may have missed all of that.
type backdating struct {
	By     time.Duration
	Until  int64    // what was saved later is not affected
	SeenBy [16]byte // the process, which needs no telling
}

func (b *backdating) fields(c *codec) {
	numbers(c, &b.By)
	numbers(c, &b.Until)
	c.array(b.SeenBy[:])
}

// shareBackdating records what a process has seen between two readings, and returns what another has.
func (s *shard) shareBackdating(t *txn, last, next ageing) time.Duration {
	if _, shared := s.db.(kv.Timekeeper); !shared {
		return 0
	}
	row := append(in(tableAgeing), 'b')
	known, _ := load[backdating](t, row)
	if next.now().Sub(time.UnixMilli(known.Until)) >= s.Retention {
		known = backdating{}
	}
	before, _ := last.setBack()
	if back, net := next.setBack(); back > before && net >= leastJump {
		if known.Until = max(known.Until, next.Wall+net.Milliseconds()); net >= known.By {
			known.By, known.SeenBy = net, s.origin
		}
		if t.hasRoom(0) {
			t.save(row, &known)
		}
	}
	if known.SeenBy == s.origin {
		return 0
	}
	return known.By
}

// age takes the retention's reading, also if there is none, since one may be set later.
// It also returns the time by which ages are judged.
func (s *shard) age(t *txn) (ageing, time.Time) {
	last, next := s.takeReading(t, in(tableAgeing), s.sweeper.ageing, s.Retention)
	return next, time.UnixMilli(min(next.now().UnixMilli(), next.Wall-s.shareBackdating(t, last, next).Milliseconds()))
}

// takeReading goes on from this process's last reading, or else from a row's, and keeps the new one there for the next process.
func (s *shard) takeReading(t *txn, row key, own ageing, doubtFor time.Duration) (last, next ageing) {
	if last = own; last.Wall == 0 {
		last = t.savedAgeing(row)
	}
	if last.Wall == 0 { // the steadyClock has started from the last time at which the store ran
		last = ageing{Boot: Boot{Up: math.MaxInt64}, Wall: t.now.Add(-s.clockLag()).UnixMilli(), Sure: true}
	}
	boot := Boot{s.origin, s.Uptime()}
	if s.Boot != nil {
		boot = s.Boot()
	}
	sure := s.Synchronised != nil && s.Synchronised() && t.now.Sub(s.machineNow()).Abs() < leastJump // in this order, since it may be set meanwhile
	if next = last.at(boot, t.now, sure, doubtFor); t.hasRoom(0) {
		t.save(row, &next)
	}
	return last, next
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
