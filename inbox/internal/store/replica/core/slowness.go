package core

import (
	"math/bits"
	"slices"
)

// A replica is slow if each of its peers waits much longer for it than for the other. That takes no knowledge of the
// cause, and a load that all three share makes none slow. A leader is also slow while its calls have a backlog. No replica
// of such a machine takes a lead, so none moves while all have one. journal/slow-machines.md has the reasons.

const (
	// A peer lags if it was late in so many more of the last 64 ticks, as when its round trips take 100 ms longer.
	// While it rests, stillLagTicks are enough.
	lagTicks, stillLagTicks = 24, 14
	// A leader gives up once it has been slow for giveUpTicks. It then asks not to be given the lead for restTicks,
	// since it may be quick only as a follower. That doubles as the wait for the way home does.
	giveUpTicks = second / 2
	restTicks   = 20 * second
)

// timing goes with each report. No vote or commit rests on it.
type timing struct {
	Clock int64 // the sender's, in ticks
	Echo  int64 // what the recipient's would be if nothing had been held up either way, or 0
	Lags  bool  // the recipient does
	Rests bool  // the sender is slow, or lately was
}

// stopwatch times a peer on one link.
type stopwatch struct {
	told   timing
	toldAt int
	late   uint64 // a bit for each tick
}

// slowness is a replica's own.
type slowness struct {
	slowFor, nextTry int // these count missed ticks too
	restUntil, rests int
	backlog          bool
	missed           uint64               // a bit for each tick, which is set if that was left out
	stalls           [2 * reportTicks]int // the state's, at the last ticks
}

// Missed is told before a Tick how many have been left out. A replica that is held up itself is slower to blame a peer.
func (r *Replica) Missed(ticks int) {
	if r.missed = ^(^r.missed << ticks); r.slowFor > 0 {
		r.slowFor += ticks
	}
}

// wasHeldUp reports whether it had missed several ticks just before the present one.
func (r *Replica) wasHeldUp() bool { return bits.TrailingZeros64(^(r.missed >> 1)) >= reportTicks }

// NoteBacklog is told before a Tick whether calls wait long for this replica, and for any on its machine.
func (r *Replica) NoteBacklog(own, machines bool) {
	if r.backlog = own; machines {
		r.restUntil = max(r.restUntil, r.now+steadyTicks)
	}
}

func (r *Replica) other(p *peer) *peer { return r.peer(6 - r.id - p.id) }

func (r *Replica) resting() bool { return r.now < r.restUntil }

func (r *Replica) lags(p *peer) bool {
	excess := bits.OnesCount64(p.late) - bits.OnesCount64(r.other(p).late) - bits.OnesCount64(r.missed)
	return excess >= lagTicks || p.told.Rests && excess >= stillLagTicks
}

func (r *Replica) timingFor(p *peer) timing {
	t := timing{Clock: int64(r.now), Rests: r.resting(), Lags: r.lags(p)}
	if p.told.Clock != 0 {
		t.Echo = p.told.Clock + int64(r.now-p.toldAt-slices.Max(r.stalls[:]))
	}
	return t
}

func (r *Replica) tickSlowness() {
	r.missed <<= 1
	r.stalls[r.now%len(r.stalls)] = r.stalledFor()
	for _, p := range r.peers {
		if p.late <<= 1; r.silent(p) {
			p.stopwatch = stopwatch{}
		} else if p.told.Echo != 0 && int64(r.now)-p.told.Echo >= reportTicks {
			p.late |= 1
		}
	}
	if r.peers[0].told.Lags && r.peers[1].told.Lags || r.backlog && r.leads() {
		r.slowFor, r.restUntil = r.slowFor+1, max(r.restUntil, r.now+steadyTicks)
	} else if r.slowFor, r.nextTry = 0, 0; r.now-r.restUntil > forgiveTicks {
		r.rests = 0
	}
}

func (r *Replica) shouldGiveUp() bool { return r.slowFor >= max(giveUpTicks, r.nextTry) }

// giveUp goes with a try to hand over. One that fails holds up commits, so tries keep their distance.
func (r *Replica) giveUp() {
	r.nextTry = r.slowFor + steadyTicks
	r.restUntil, r.rests = r.now+restTicks<<r.rests, min(r.rests+1, mostDoublings)
}
