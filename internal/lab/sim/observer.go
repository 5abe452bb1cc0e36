package sim

import (
	"math"

	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/lab/figures"
	"lanternpost/internal/lab/sim/spec"
)

// observer turns a run's epochs into its figures.
type observer struct {
	world     *world
	run       Run
	doc       *consensus.Document
	published sheet
	swings    []swing   // by founding relay
	useSums   []float64 // by founding relay
	shifts    map[int]*Shift
	newcomers map[int]*Newcomer
	winnings  []winnings // by attacker
}

// swing follows a weight until it has moved by 10% and back.
type swing struct {
	low, high  float64
	rose, fell bool
}

func (s *swing) add(weight float64) {
	if s.high == 0 {
		s.low = weight
	}
	s.low, s.high = min(s.low, weight), max(s.high, weight)
	if weight > s.low*1.1 {
		s.rose, s.low, s.high = true, weight, weight
	} else if weight*1.1 < s.high {
		s.fell, s.low, s.high = true, weight, weight
	}
}

// winnings sums an attacker's shares over the epochs.
type winnings struct {
	epochs, capacity, traffic, peak float64
	weight, bothEnds, fairBothEnds  float64
	clientsGain                     float64
	gains                           []float64
}

func newObserver(w *world) *observer {
	founders := w.spec.Population.Relays
	return &observer{
		world: w, swings: make([]swing, founders), useSums: make([]float64, founders),
		shifts: map[int]*Shift{}, newcomers: map[int]*Newcomer{}, winnings: make([]winnings, len(w.spec.Attackers)),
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
	o.run.Epochs = append(o.run.Epochs, f)

	for i := range o.swings {
		o.swings[i].add(s.published.weight(i))
		o.useSums[i] += s.use(w.relays[i])
	}
	for i, e := range w.spec.Events {
		if e.Kind == spec.Throttle && e.Active(w.epoch) {
			o.followShift(i, e, s)
		} else if e.Kind == spec.Join && e.Active(w.epoch) {
			o.followNewcomer(i, e, s)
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
				if all += ideal; math.Abs(share(s.published, r.index)-ideal) <= ideal/10 {
					near += ideal
				}
			}
		}
		if *epochs == Never && near >= 0.95*all {
			*epochs = o.world.epoch - e.Epoch
		}
	}
	settle(&o.shifts[event].Capacities, sheet.capacityShare)
	settle(&o.shifts[event].Weights, func(of sheet, i int) float64 { return figures.Ratio(s.credit(of, i), of.capacity) })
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

func (won *winnings) add(attacker int, s snapshot) {
	var capacity, allCapacity, load, allLoad, weight, allWeight, entry, exit, clients float64
	w := s.world
	for i, r := range w.relays {
		if !w.up(r) {
			continue
		}
		allCapacity += r.trueCapacity()
		allWeight += s.credit(s.published, i)
		allLoad += s.asEnd[i] + s.asMiddle[i]
		if r.attacker == attacker {
			capacity += r.trueCapacity()
			load += s.asEnd[i] + s.asMiddle[i]
			weight += s.credit(s.published, i)
			entry += s.ideal.shareIn(i, consensus.Entry)
			clients += s.entryShare[i]
			exit += s.ideal.shareIn(i, consensus.Exit)
		}
	}
	share := figures.Ratio(capacity, allCapacity)
	weight = figures.Ratio(weight, allWeight)
	won.gains = append(won.gains, figures.Ratio(weight, share))
	if capacity == 0 {
		return
	}
	for i := range s.circuits {
		if c := &s.circuits[i]; c.exit != none && w.relays[c.entry].attacker == attacker && w.relays[c.exit].attacker == attacker {
			won.bothEnds += 1 / float64(len(s.circuits))
		}
	}
	won.epochs++
	won.clientsGain = figures.Ratio(clients, entry)
	won.capacity += share
	won.weight += weight
	won.traffic += figures.Ratio(load, allLoad)
	won.fairBothEnds += entry * exit
	won.peak = max(won.peak, weight/share)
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
	var unchanged, swinging float64
	for i, s := range o.swings {
		r, line := w.relays[i], o.published.lines[i]
		if !r.changed && s.high > 0 {
			unchanged++
			if s.rose && s.fell {
				swinging++
			}
		}
		if r.name != "" {
			use := o.useSums[i] / float64(len(run.Epochs))
			run.Relays = append(run.Relays, Relay{r.name, r.link.capacity / 1e6, line.Side.String(), line.Tier, line.EndWeight, line.MiddleWeight, use})
		}
	}
	run.Swinging = figures.Ratio(swinging, unchanged)
	for event := range w.spec.Events {
		if shift := o.shifts[event]; shift != nil {
			run.Shifts = append(run.Shifts, *shift)
		}
		if newcomer := o.newcomers[event]; newcomer != nil {
			run.Newcomers = append(run.Newcomers, *newcomer)
		}
	}
	for i, won := range o.winnings {
		run.Attackers = append(run.Attackers, Attacker{
			Name: w.spec.Attackers[i].Name, TrueShare: figures.Ratio(won.capacity, won.epochs),
			WeightGain: figures.Ratio(won.weight, won.capacity), PeakGain: won.peak,
			TrafficGain: figures.Ratio(won.traffic, won.capacity), BothEndsGain: figures.Ratio(won.bothEnds, won.fairBothEnds),
			ClientsGain: won.clientsGain, Gains: won.gains,
		})
	}
	return run
}
