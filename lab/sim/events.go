package sim

import (
	"math"
	"slices"
	"strings"

	"lanternpost/lab/sim/spec"
)

// advance moves the world to the start of its next epoch.
func (w *world) advance() {
	w.epoch++
	if w.epoch > 1 {
		w.churn()
	}
	for i, e := range w.spec.Events {
		switch {
		case w.epoch == e.Epoch:
			w.touched[i] = w.begin(e)
		case w.epoch == e.Epoch+e.Epochs && e.Kind == spec.Throttle:
			w.rescale(w.touched[i], 1/e.Factor)
		case e.Kind == spec.Alternate && isLow(e, w.epoch) && !isLow(e, w.epoch-1):
			w.rescale(w.touched[i], e.Factor)
		case e.Kind == spec.Alternate && !isLow(e, w.epoch) && isLow(e, w.epoch-1):
			w.rescale(w.touched[i], 1/e.Factor)
		case w.epoch == e.Epoch+e.Epochs && e.Kind == spec.Join:
			for _, r := range w.touched[i] {
				r.downUntil = forever
			}
		}
	}
	w.addAttackers()
	w.attack()
}

// isLow reports whether an alternating link has its changed capacity in an epoch.
func isLow(e spec.Event, epoch int) bool {
	return e.Active(epoch) && (epoch-e.Epoch)%(2*e.Every) < e.Lows
}

// chance is the probability of something with this mean interval within one epoch.
func (w *world) chance(interval float64) float64 {
	return -math.Expm1(-float64(w.spec.Epoch) / interval)
}

func (w *world) churn() {
	c := w.spec.Churn
	rotate, replace, fail := w.chance(float64(c.OnionKeyLifetime)), w.chance(float64(day)/c.ReplacedPerDay), w.chance(float64(day)/c.OutagesPerDay)
	followed := w.newcomers()
	for _, r := range w.relays {
		if w.rng.Float64() < rotate {
			r.OnionKey = w.key()
		}
		switch {
		case !w.up(r) || r.attacker != honest || r.link.identities > 1 || slices.Contains(followed, r):
		case w.rng.Float64() < replace:
			r.downUntil, r.changed = forever, true
			next := w.add(w.newLink(r.link.capacity), r.WillEnter, r.WillExit)
			next.Bandwidth, next.witness, next.link.trunk = r.Bandwidth, r.witness, r.link.trunk
		case w.rng.Float64() < fail:
			r.downUntil, r.changed = w.epoch+1+int(w.rng.ExpFloat64()*float64(c.OutageLength)/float64(w.spec.Epoch)), true
		}
	}
}

// newcomers returns the first relay of each join event so far. Churn spares
// them, so that their ramps can be followed.
func (w *world) newcomers() (relays []*relay) {
	for i, e := range w.spec.Events {
		if e.Kind == spec.Join && len(w.touched[i]) > 0 {
			relays = append(relays, w.touched[i][0])
		}
	}
	return relays
}

// begin starts an event, and returns the relays that it concerns.
func (w *world) begin(e spec.Event) (relays []*relay) {
	if e.Kind == spec.Join {
		for range e.Count {
			relays = append(relays, w.add(w.newLink(float64(e.Capacity)), true, true))
		}
	}
	if e.Kind != spec.Throttle && e.Kind != spec.Outage && e.Kind != spec.Alternate {
		return relays
	}
	followed := w.newcomers()
	for _, r := range w.relays {
		chosen := strings.EqualFold(r.name, e.Relay)
		if e.Relay == "" {
			chosen = w.rng.Float64() < e.Fraction && !slices.Contains(followed, r)
		}
		if chosen && r.attacker == honest && r.link.identities == 1 && w.up(r) {
			r.changed = true
			relays = append(relays, r)
		}
	}
	if e.Kind != spec.Outage {
		w.rescale(relays, e.Factor)
		return relays
	}
	for _, r := range relays {
		r.downUntil = e.Epoch + e.Epochs
		if e.Epochs == 0 {
			r.downUntil = forever
		}
	}
	return relays
}

// rescale changes links. An operator raises the setting after an upgrade, but
// does not know of a throttle.
func (w *world) rescale(relays []*relay, factor float64) {
	for _, r := range relays {
		r.link.capacity *= factor
		r.Bandwidth = max(r.Bandwidth, int64(r.link.capacity))
		if factor > 1 {
			r.rampFrom = w.epoch
		}
	}
}

// missed reports whether the authorities fail to agree on this epoch's document.
func (w *world) missed() bool {
	return slices.ContainsFunc(w.spec.Events, func(e spec.Event) bool { return e.Kind == spec.Missed && e.Active(w.epoch) })
}

// demand returns how many circuits are open in this epoch, and their mean rate.
func (w *world) demand() (circuits int, rate float64) {
	d := w.spec.Demand
	angle := 2 * math.Pi * float64(w.epoch-1) * float64(w.spec.Epoch) / float64(day)
	rate = w.peakDemand / float64(d.Circuits)
	for _, e := range w.spec.Events {
		if e.Kind == spec.Surge && e.Active(w.epoch) {
			rate *= e.Factor
		}
	}
	return max(1, int(float64(d.Circuits)*(1-d.DailySwing*(1-math.Cos(angle))/2))), rate
}
