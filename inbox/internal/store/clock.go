package store

import (
	"time"
)

const (
	// maxSlew is how much faster than real time the steady clock moves toward the
	// machine's: a day in an hour.
	maxSlew = 24
	// The clocks disagree when they are further apart than clockTolerance. After
	// maxDisagreement of running time, the machine's clock is believed.
	clockTolerance  = time.Hour
	maxDisagreement = 7 * 24 * time.Hour
)

// Clocks are a machine's clocks.
type Clocks struct {
	Now    func() time.Time     // which may be set to anything
	Uptime func() time.Duration // which only counts
	Boot   func() Boot          // which also counts between processes, or nil
}

// SystemClocks returns this machine's clocks.
func SystemClocks() Clocks {
	start := time.Now()
	clocks := Clocks{Now: time.Now, Uptime: func() time.Duration { return time.Since(start) }}
	if id, known := bootID(); known {
		clocks.Boot = func() Boot { return Boot{id, sinceBoot()} }
	}
	return clocks
}

// boot reads the clock that nobody can set. Without one that counts between processes, it is one with the given ID.
func (c Clocks) boot(process [16]byte) Boot {
	if c.Boot != nil {
		return c.Boot()
	}
	return Boot{process, c.Uptime()}
}

// clockRecord is a steadyClock between runs.
type clockRecord struct {
	Time         int64
	Disagreement time.Duration
}

// steadyClock follows the machine's clock gradually, since it cannot tell a wrong clock from time spent stopped.
// It jumps only back, to undo such following when a fast clock is put right.
type steadyClock struct {
	now          time.Time
	unhurried    time.Time // where it would be if it had never been drawn ahead
	uptime       time.Duration
	disagreement time.Duration // for how long
	lag          time.Duration // behind the machine's
}

// read moves the clock on, and returns it and the machine's, in order. It starts from saved,
// of which doubted is time that may not have passed.
func (c *steadyClock) read(saved clockRecord, doubted time.Duration, wall time.Time, uptime time.Duration) (earlier, later time.Time) {
	wall = wall.Round(0)
	if c.now.IsZero() {
		*c = steadyClock{now: wall, uptime: uptime, disagreement: saved.Disagreement}
		if saved.Time != 0 {
			c.now = time.UnixMilli(saved.Time)
		}
		c.unhurried = c.now.Add(-doubted)
	}
	elapsed := uptime - c.uptime
	c.now, c.unhurried, c.uptime = c.now.Add(elapsed), c.unhurried.Add(elapsed), uptime
	if c.unhurried.Sub(wall) < clockTolerance {
		c.now = c.now.Add(-max(0, min(c.now.Sub(wall), c.now.Sub(c.unhurried))))
	}
	most := (maxSlew - 1) * elapsed
	c.now = c.now.Add(max(-most, min(most, wall.Sub(c.now))))

	c.disagreement += elapsed
	if c.disagreement > maxDisagreement {
		c.now = wall
	}
	if c.now.Before(c.unhurried) {
		c.unhurried = c.now
	}
	if wall.Sub(c.now).Abs() < clockTolerance {
		c.disagreement = 0
	}
	if c.lag = max(0, wall.Sub(c.now)); wall.Before(c.now) {
		return wall, c.now
	}
	return c.now, wall
}

func (c *steadyClock) record() clockRecord { return clockRecord{c.now.UnixMilli(), c.disagreement} }
