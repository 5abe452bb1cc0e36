package replay

import (
	"math"
	"time"

	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/directory/path"
	"lanternpost/lab/figures"
	"lanternpost/lab/scenario"
)

// notePath keeps a user's first path.
func (m *meter) notePath(user string, p path.Path) { m.paths.LoadOrStore(user, p) }

// distance summarises the small messages' round trips from propagation alone, each over
// the shortest leg of its user's first path.
func (w *world) distance() figures.Waits {
	s, regions := w.scenario, map[[32]byte]string{}
	for _, h := range w.hosts {
		regions[h.identity.ID()] = h.Region
	}
	region := func(r consensus.Relay) string { return regions[r.ID] }
	shortest := make([]float64, len(s.Streams))
	for i, stream := range s.Streams {
		noted, ok := w.meter.paths.Load(stream.User)
		if !ok {
			continue
		}
		p, from, to := noted.(path.Path), s.Hosts[stream.Client].Region, s.Hosts[stream.Destination].Region
		shortest[i] = math.MaxInt32
		for _, leg := range p.Legs {
			shortest[i] = min(shortest[i], figures.RoundTrip(s, from, region(p.Entry), region(leg.Middle), region(p.Exit), to))
		}
	}
	var trips []time.Duration
	for _, send := range s.Sends {
		if ms := shortest[send.Stream]; send.Small() && ms > 0 {
			trips = append(trips, time.Duration(ms*float64(time.Millisecond)))
		}
	}
	return figures.Summarise(trips)
}

// Bands returns the use of the relays' links by capacity, up to the last send. The last is of all relays.
func (r *Result) Bands() []figures.Band {
	sending := r.Sending()
	var relays []figures.Host
	for _, l := range sending.Links {
		if l.Kind == scenario.Relay {
			relays = append(relays, figures.NewHost(l.Name, l.Mbit, l.Usage, sending.Period, 0, 0))
		}
	}
	return figures.SummariseRelays(relays).Bands
}

// LeastBand returns the use of the least used band, over that of all relays.
func (r *Result) LeastBand() float64 {
	least := 1.0
	for _, b := range r.Bands() {
		least = min(least, b.OverNetwork)
	}
	return least
}
