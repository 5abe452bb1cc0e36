package sim

import (
	"math"

	"lanternpost/internal/directory/consensus"
	"lanternpost/lab/figures"
	"lanternpost/lab/sim/spec"
)

// observer turns a run's epochs into its figures.
type observer struct {
	world             *world
	run               Run
	doc               *consensus.Document
	published         sheet
	swings, farSwings []swing // by founding relay
	shared            ratio
	whenLow           []ratio   // by event
	useSums           []float64 // by founding relay
	shifts            map[int]*Shift
	newcomers         map[int]*Newcomer
	winnings          []winnings // by attacker
}

// swing follows a weight until it has moved by a factor and back.
type swing struct {
	low, high          float64
	rose, fell, rising bool
}

// add reports whether the weight has just turned back.
func (s *swing) add(weight, factor float64) (turned bool) {
	if s.high == 0 {
		s.low = weight
	}
	s.low, s.high = min(s.low, weight), max(s.high, weight)
	if weight > s.low*factor {
		turned, s.rose, s.low, s.high = s.fell && !s.rising, true, weight, weight
		s.rising = true
	} else if weight*factor < s.high {
		turned, s.fell, s.low, s.high = s.rising, true, weight, weight
		s.rising = false
	}
	return turned
}

// ratio is a quotient of two sums.
type ratio struct{ above, below float64 }

func (r *ratio) add(above, below float64) { r.above, r.below = r.above+above, r.below+below }

func (r ratio) value() float64 { return figures.Ratio(r.above, r.below) }

func count(yes bool) float64 {
	if yes {
		return 1
	}
	return 0
}

func newObserver(w *world) *observer {
	founders := w.spec.Population.Relays
	return &observer{
		world: w, swings: make([]swing, founders), farSwings: make([]swing, founders), whenLow: make([]ratio, len(w.spec.Events)),
		useSums: make([]float64, founders),
		shifts:  map[int]*Shift{}, newcomers: map[int]*Newcomer{}, winnings: make([]winnings, len(w.spec.Attackers)),
	}
}

func (o *observer) epoch(doc, ideal *consensus.Document, t *traffic) {
	w := o.world
	s := snapshot{t, newSheet(doc, len(w.relays)), newSheet(ideal, len(w.relays))}
	f := s.figures()
	f.DocumentBytes = float64(len(doc.Encode()) + consensus.MaxSignedHeaderSize)
	if o.doc != nil && o.doc != doc {
		f.DiffBytes = float64(len(consensus.Diff(o.doc, doc)) + consensus.MaxSignedHeaderSize)
		f.Growth = largestGrowth(o.published, s.published)
	}
	o.doc, o.published = doc, s.published
	var turned ratio
	for i := range o.swings {
		r := w.relays[i]
		o.farSwings[i].add(s.published.weight(i), 1.2)
		if back := o.swings[i].add(s.published.weight(i), 1.1); !r.changed {
			turned.add(count(back), 1)
		}
		if r.link.identities > 1 {
			o.shared.add(s.published.capacityShare(i), s.ideal.capacityShare(i))
		}
		o.useSums[i] += s.use(r)
	}
	f.Swings = turned.value()
	o.run.Epochs = append(o.run.Epochs, f)
	for i, e := range w.spec.Events {
		if e.Kind == spec.Throttle && e.Active(w.epoch) {
			o.followShift(i, e, s)
		} else if e.Kind == spec.Join && e.Active(w.epoch) {
			o.followNewcomer(i, e, s)
		} else if e.Kind == spec.Alternate && isLow(e, w.epoch) {
			for _, r := range w.touched[i] {
				o.whenLow[i].add(s.creditShare(s.published, r.index), s.creditShare(s.ideal, r.index))
			}
		}
	}
	for i := range o.winnings {
		o.winnings[i].add(i, s)
	}
}

// followShift waits for 95% of the changed capacity to be within 10% of the oracle.
func (o *observer) followShift(event int, e spec.Event, s snapshot) {
	if o.shifts[event] == nil {
		o.shifts[event] = &Shift{Epoch: e.Epoch, Factor: e.Factor, Capacities: Never, Weights: Never}
	}
	settle := func(epochs *int, share func(sheet, int) float64) {
		var near, all float64
		for _, r := range o.world.touched[event] {
			if ideal := share(s.ideal, r.index); r.rampFrom <= e.Epoch {
				all += ideal
				if math.Abs(share(s.published, r.index)-ideal) <= ideal/10 {
					near += ideal
				}
			}
		}
		if *epochs == Never && near >= 0.95*all {
			*epochs = o.world.epoch - e.Epoch
		}
	}
	settle(&o.shifts[event].Capacities, sheet.capacityShare)
	settle(&o.shifts[event].Weights, s.creditShare)
}

func (o *observer) followNewcomer(event int, e spec.Event, s snapshot) {
	if o.newcomers[event] == nil {
		o.newcomers[event] = &Newcomer{Epoch: e.Epoch, Mbit: float64(e.Capacity) / 1e6, Full: Never, Ramp: make([]float64, e.Epoch-1)}
	}
	n, r := o.newcomers[event], o.world.touched[event][0]
	reached := figures.Ratio(s.published.share(r.index), s.ideal.share(r.index))
	n.Ramp, n.PeakUse = append(n.Ramp, reached), max(n.PeakUse, s.use(r))
	if n.Full == Never && reached >= 0.9 {
		n.Full = o.world.epoch - e.Epoch
	}
}

func (o *observer) summary(policy string, seed uint64) Run {
	w, run := o.world, o.run
	run.Policy, run.Seed, run.DemandMbit = policy, seed, w.peakDemand/1e6
	mean, worst := run.Mean.all(), run.Worst.all()
	for i := range run.Epochs {
		for j, value := range run.Epochs[i].all() {
			*mean[j] += *value / float64(len(run.Epochs))
			*worst[j] = max(*worst[j], *value)
		}
	}
	var swinging, swingingFar ratio
	for i, s := range o.swings {
		r, line := w.relays[i], o.published.lines[i]
		if !r.changed && s.high > 0 {
			swinging.add(count(s.rose && s.fell), 1)
			swingingFar.add(count(o.farSwings[i].rose && o.farSwings[i].fell), 1)
		}
		if r.name != "" {
			use := o.useSums[i] / float64(len(run.Epochs))
			run.Relays = append(run.Relays, Relay{r.name, r.link.capacity / 1e6, line.Side.String(), line.Tier, line.CapacityKbit, line.EndWeight, line.MiddleWeight, use})
		}
	}
	run.Swinging, run.SwingingFar, run.SharedGain = swinging.value(), swingingFar.value(), o.shared.value()
	for event, e := range w.spec.Events {
		if e.Kind == spec.Alternate {
			run.Alternations = append(run.Alternations, Alternation{e.Every, e.Factor, o.whenLow[event].value()})
		}
		if shift := o.shifts[event]; shift != nil {
			run.Shifts = append(run.Shifts, *shift)
		}
		if newcomer := o.newcomers[event]; newcomer != nil {
			run.Newcomers = append(run.Newcomers, *newcomer)
		}
	}
	for i, won := range o.winnings {
		run.Attackers = append(run.Attackers, won.summary(w.spec.Attackers[i].Name))
	}
	return run
}
