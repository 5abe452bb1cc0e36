package plan

import (
	"slices"
	"time"
)

// View is what the planner has just learned.
type View struct {
	// Reports are by the numbers of the machines that answered. The others are silent.
	Reports map[int]Report
	// Shards are in order.
	Shards []Shard
	// HealAfter is the silence after which a machine is gone, and the time without progress after which a seat moves.
	HealAfter time.Duration
	// Targets say, by machine, what limits the copies that it takes. One that is left out takes any.
	Targets map[int]Target
}

// Report is what one machine says.
type Report struct {
	// Unheard is, by number, how long it has run without hearing each machine.
	Unheard []time.Duration
	// Full means that its disk has no room for another copy.
	Full  bool
	Speed Speed
}

// Target is a machine as the receiver of a copy.
type Target struct {
	// Room is the bytes that further copies may take, once those that it holds are whole.
	Room int64
	// Failing means that its disk takes no file, and Blocked lists the shards that cannot begin there.
	Failing bool
	Blocked []int
	// Rest is how much longer it gets only the copies that must move, since it has lately failed a seat.
	Rest time.Duration
}

// Speed is how a machine has lately kept up with the others that hold its shards.
type Speed int

// Each is worse than the last. A starved machine has lagged for so long that its seats move.
const (
	Quick Speed = iota
	Lagging
	Starved
)

// Shard is a shard's roster and health, as its leader gives them. It is zero if no leader answered.
type Shard struct {
	Seats   Seats
	Current [3]bool
	// Stopped is set for a replica that is not even catching up.
	Stopped [3]bool
	// Stalled is for how long each replica has made no progress.
	Stalled [3]time.Duration
	// Bytes is what a new copy takes.
	Bytes int64
	// Unsettled means that a copy of an earlier roster may still be needed.
	Unsettled bool
}

// Silence returns how long most of those that answered have not heard a machine.
func (v View) Silence(number int) time.Duration {
	if v.hears(number) || len(v.Reports) == 0 {
		return 0
	}
	var all []time.Duration
	for _, report := range v.Reports {
		if number < len(report.Unheard) {
			all = append(all, report.Unheard[number])
		} else {
			all = append(all, 0)
		}
	}
	slices.Sort(all)
	return all[(len(all)-1)/2]
}

func (v View) hears(number int) bool {
	_, answered := v.Reports[number]
	return answered
}

// linkingTime is longer than a machine that has just started takes to meet the others.
const linkingTime = 5 * time.Second

// isLinking keeps a machine joining until its first move can be wished too, so that no status finds the inbox at rest in between.
func (v View) isLinking(number int) bool {
	for other, unheard := range v.Reports[number].Unheard {
		if 0 < unheard && unheard < linkingTime && v.hears(other) {
			return true
		}
	}
	return false
}

// IsGone reports whether a machine has been silent for so long that its seats move.
func (v View) IsGone(number int) bool { return !v.hears(number) && v.Silence(number) >= v.HealAfter }
