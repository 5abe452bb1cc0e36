package pace

import (
	"cmp"
	"math"
	"time"

	"lanternpost/internal/base/clock"
)

const (
	// IntakePeriod is how often an Intake should be updated while it has traffic.
	IntakePeriod = 20 * time.Millisecond
	// WholeCircuit is the weight of a circuit, where one of its legs weighs 1.
	WholeCircuit = 4
	// LeastGrant keeps a sender's circuits alive.
	LeastGrant = 2 << 10

	// While demand is over mostDemand of the capacity all grants shrink, the least to a packet in 3 s.
	mostDemand, mostSqueeze = 1.1, 3
	// While shares go unused they grow, by up to mostExtra. Changes take about adjustTime, but that growth has extraGrowth of their pace.
	mostExtra, extraGrowth, adjustTime = 0.5, 0.25, 250 * time.Millisecond

	smoothing = 60 * time.Millisecond
	forgetAge = 500 * time.Millisecond
)

// Inflow is one sender's traffic into a node. The zero value is ready.
type Inflow struct {
	// Claim, if set, is shared with the sender's other Inflows.
	Claim *Claim
	// While it is counted, its figures are in a place of an Intake's flows.
	intake *Intake
	place  int
	fresh  weighing // since the last Count
}

// weighing counts cells, and cost the same with each divided by its factor.
type weighing struct{ cells, cost float32 }

// flow is an Inflow's figures. An Intake keeps them side by side, since each update reads them all.
type flow struct {
	of       *Inflow
	claim    *Claim
	last     clock.Time
	rate     float32
	bytes    int32
	weighing        // of its recent cells
	asked    uint16 // its weight, before the Claim's limit
	held     bool   // the sender has more than its grant lets through
}

func (f *Inflow) figures() flow {
	if f.intake == nil {
		return flow{claim: f.Claim, weighing: f.fresh}
	}
	return f.intake.flows[f.place]
}

// Claim limits the weight of one sender, and its share too, however many Inflows it has and whatever their factors.
type Claim struct {
	Most            float64
	weights, shares float64    // as asked
	at              clock.Time // of the update that added them up
}

// add counts an Inflow in an update.
func (c *Claim) add(now clock.Time, f *flow) {
	if c == nil {
		return
	}
	if c.at != now {
		c.at, c.weights, c.shares = now, 0, 0
	}
	c.weights, c.shares = c.weights+float64(f.asked), c.shares+float64(f.asked)*f.factor()
}

// weight is what the Inflow asks for, but no less than least, within its Claim.
func (f *flow) weight(least int) float64 {
	weight := float64(max(int(f.asked), least))
	if c := f.claim; c != nil && c.weights > c.Most {
		return weight * c.Most / c.weights
	}
	return weight
}

// Weigh takes a cell whose circuit claims factor times an ordinary share. A sender serves its circuits by
// their factors, so the harmonic mean over its cells is the plain mean over its circuits.
func (f *Inflow) Weigh(factor float64) {
	f.fresh = weighing{f.fresh.cells + 1, f.fresh.cost + float32(1/factor)}
}

// factor is the mean over the sender's circuits.
func (f *flow) factor() float64 {
	if f.cells == 0 {
		return 1
	}
	return float64(f.cells / f.cost)
}

// share is the weight that it asks for times the factor, within its Claim.
func (f *flow) share(least int) float64 {
	share := float64(max(int(f.asked), least)) * f.factor()
	if c := f.claim; c != nil && c.shares > c.Most {
		return share * c.Most / c.shares
	}
	return share
}

// Rate returns the sender's recent rate.
func (f *Inflow) Rate() float64 { return float64(f.figures().rate) }

// wants is the sender's demand. That it is held is only its own word, so it counts
// for no more than a few times what it does send.
func (f *flow) wants() float64 {
	const growth = 6
	if f.held {
		return growth * float64(f.rate)
	}
	return float64(f.rate)
}

// Intake shares an inbound link between senders, max-min fairly. No scheduler of
// ours sits in front of that link, so each sender is granted a rate, and queues
// what exceeds it.
type Intake struct {
	// Squeezes lets grants fall under the fair share and LeastGrant. A crowd of sparse links needs that,
	// since each sends too seldom to be counted all the time.
	Squeezes bool
	// Overbooks lets the shares add up to more than the capacity, since transfers that start or end use only part of theirs.
	Overbooks bool

	flows            []flow
	at               clock.Time
	capacity, demand float64
	weights, shares  float64
	held             float64 // the demand of senders that have more
	extra            float64 // the part by which the level is raised
	squeeze          float64 // every grant is divided by one more than this
	level            float64 // the rate for one share; infinite if all fit
}

// Count records n bytes from a sender that speaks for weight legs.
func (in *Intake) Count(now clock.Time, from *Inflow, n, weight int, held bool) {
	if from.intake == nil {
		from.intake, from.place = in, len(in.flows)
		in.flows = append(in.flows, flow{of: from})
	}
	f := &in.flows[from.place]
	f.claim, f.last, f.asked, f.held, f.bytes = from.Claim, now, uint16(weight), held, f.bytes+int32(n)
	f.weighing, from.fresh = weighing{f.cells + from.fresh.cells, f.cost + from.fresh.cost}, weighing{}
}

// forgetIdle drops the senders that have stopped.
func (in *Intake) forgetIdle(now clock.Time) {
	for i := len(in.flows) - 1; i >= 0; i-- {
		if idle, end := in.flows[i].of, len(in.flows)-1; now-in.flows[i].last > forgetAge {
			in.flows[i] = in.flows[end]
			in.flows[i].of.place = i
			*idle, in.flows[end], in.flows = Inflow{}, flow{}, in.flows[:end]
		}
	}
}

func (in *Intake) all(yield func(*flow) bool) {
	for i := 0; i < len(in.flows) && yield(&in.flows[i]); {
		i++
	}
}

// Update shares out capacity anew.
func (in *Intake) Update(now clock.Time, capacity float64) {
	elapsed := max(now-in.at, time.Millisecond)
	gain := 1 - math.Exp(-float64(elapsed)/float64(smoothing))
	fade := float32(math.Exp(-float64(min(elapsed, forgetAge)) / float64(RoundLength)))
	in.at, in.capacity, in.demand, in.held = now, capacity, 0, 0
	in.forgetIdle(now)
	wanted, perSecond := 0.0, 1/elapsed.Seconds()
	in.weights, in.shares, in.level = 0, 0, math.Inf(1)
	for f := range in.all {
		f.rate += float32(gain * (float64(f.bytes)*perSecond - float64(f.rate)))
		f.bytes, f.cells, f.cost = 0, f.cells*fade, f.cost*fade
		in.demand, wanted = in.demand+float64(f.rate), wanted+f.wants()
		if f.held {
			in.held += float64(f.rate)
		}
		f.claim.add(now, f)
	}
	for f := range in.all {
		in.weights, in.shares = in.weights+f.weight(0), in.shares+f.share(0)
	}
	excess, step := -0.25, min(float64(elapsed)/float64(adjustTime), 1)
	if in.Squeezes {
		excess = min(in.demand/max(capacity, LeastGrant)-mostDemand, 1)
	}
	in.squeeze = min(max(in.squeeze+excess*step, 0), mostSqueeze)
	if wanted > capacity {
		in.level = in.fill(capacity / cmp.Or(in.shares, 1))
	}
	// Shares that are used after all put a queue before chat. So only a line that stays full is overbooked.
	if unused := 1 - in.demand/capacity; in.Overbooks && !math.IsInf(in.level, 1) {
		in.extra = min(max(in.extra+min(unused, unused*extraGrowth)*step, 0), mostExtra)
		in.level *= 1 + in.extra
	} else {
		in.extra = max(in.extra-step, 0)
	}
}

// fill raises an equal share by what the senders below it leave unused.
func (in *Intake) fill(level float64) float64 {
	for range 6 {
		left, wanting := in.capacity, 0.0
		for f := range in.all {
			if share := f.share(0); f.wants() > level*share {
				wanting += share
			} else {
				left -= f.wants()
			}
		}
		if wanting == 0 {
			return math.Inf(1)
		}
		if left/wanting <= level*1.01 {
			break
		}
		level = left / wanting
	}
	return level
}

// Grant returns the rate at which a sender may send. Beyond what it wants, it
// gets only part of the spare capacity, because others may start when it does.
func (in *Intake) Grant(to *Inflow, leastWeight int) float64 {
	f, spare := to.figures(), max((in.capacity-in.demand)/6, in.capacity/32)
	if in.Overbooks {
		spare = max(spare, SlowLineShare(in.capacity-in.demand))
	}
	return max(min(in.level*f.share(leastWeight), f.wants()+spare*f.weight(leastWeight), in.capacity), LeastGrant) / (1 + in.squeeze)
}

// SlowLineShare returns what a transfer that starts may take of a line's free rate, however cautious it is otherwise. Few start
// together on a slow line, and a small part of it would hold up their first cells for longer than a whole file takes.
func SlowLineShare(free float64) float64 { return min(0.6*free, 6e6/8) }

// Circuits returns how many whole circuits the senders speak for.
func (in *Intake) Circuits() float64 { return in.weights / WholeCircuit }

// Behind reports whether some senders claim more than an ordinary share.
func (in *Intake) Behind() bool { return in.shares > 1.1*in.weights }

// Held reports whether most of the traffic is of senders that have more.
func (in *Intake) Held() bool { return in.held > in.demand/2 }

// Demand returns the rate of all senders together.
func (in *Intake) Demand() float64 { return in.demand }

// Crowded reports whether even a sparse circuit is held below its rate.
func (in *Intake) Crowded() bool { return in.Full() && in.level*WholeCircuit < sparseRate }

// Full reports whether senders are being held to the capacity.
func (in *Intake) Full() bool { return in.demand > 0.8*in.capacity && !math.IsInf(in.level, 1) }
