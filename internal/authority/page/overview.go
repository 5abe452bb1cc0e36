package page

import (
	"fmt"
	"net/http"
	"strings"
	"time"

	"lanternpost/internal/base/plot"
	"lanternpost/internal/directory/consensus"
)

// How many relays and destinations the overview lists.
const shownRelays, shownDestinations = 10, 20

var pathOrder = []consensus.Side{consensus.Entry, consensus.MiddleOnly, consensus.Exit}

type overview struct {
	*present
	Entries, Exits int
	Signed         int           // 0 if the header was not to be had
	Left           time.Duration // until the epoch's end
	Live           *live
	Heaviest       []row
	Gone           []row // the latest to leave
	AllGone        int

	Allowed     []string
	MoreAllowed int
}

func (p *Page) overview(s *present, _ *http.Request) view {
	o := overview{
		present: s, Entries: s.Serving(consensus.Entry), Exits: s.Serving(consensus.Exit),
		Left:     max(s.Start.Add(s.Length).Sub(p.cfg.Directory.Now()).Round(time.Second), 0),
		Heaviest: s.marked(first(s.ranked, shownRelays)), Gone: p.explained(first(s.gone(), shownRelays)), AllGone: len(s.gone()),
		Allowed: first(s.Destinations, shownDestinations), MoreAllowed: max(0, len(s.Destinations)-shownDestinations),
	}
	for _, signed := range s.history.current().signers {
		if signed {
			o.Signed++
		}
	}
	if p.cfg.Live != nil {
		o.Live = newLive(p.cfg.Live())
	}
	return view{title: "Overview", template: "overview", data: o}
}

func first[T any](items []T, most int) []T { return items[:min(len(items), most)] }

// Span counts the epochs in the history.
func (s *snapshot) Span() int { return len(s.history) }

type summary struct {
	*snapshot
	Charts  []plot.Chart
	Tiers   []tier
	Signers []signer
}

type tier struct {
	Number, Relays   int
	Slowest, Fastest uint32 // kbit/s
	Weight           uint64
	Share            float64
}

type signer struct {
	Key, Label, Address string
	Now, Absent         bool   // neither, if the header was not to be had
	Signed, Known       int    // epochs
	Marks, Misses       string // SVG paths, one unit an epoch
}

func (s *snapshot) summarise(cfg Config) summary {
	out := summary{snapshot: s, Charts: s.charts(), Tiers: s.tiers()}
	for i, a := range cfg.Authorities {
		who := signer{Key: a.ID.String(), Label: cfg.nameOf(a), Address: a.Address}
		var marks, misses strings.Builder
		for x, e := range s.history {
			if e == nil || e.signers == nil {
				continue
			}
			who.Known++
			if e.signers[i] {
				who.Signed++
				fmt.Fprintf(&marks, "M%d.5 0v4", x)
			} else {
				fmt.Fprintf(&misses, "M%d.5 3v1", x)
			}
		}
		if now := s.history.current().signers; now != nil {
			who.Now, who.Absent = now[i], !now[i]
		}
		who.Marks, who.Misses = marks.String(), misses.String()
		out.Signers = append(out.Signers, who)
	}
	return out
}

func (s *snapshot) charts() []plot.Chart {
	h := s.history
	var weights, counts, tiers []plot.Line
	for _, position := range pathOrder {
		weights = append(weights, h.line(position.String(), func(e *epoch) float64 { return mbit(e.weight[position]) }))
		counts = append(counts, h.line(position.String(), func(e *epoch) float64 { return float64(e.serving[position]) }))
	}
	for t := range consensus.MaxTiers {
		tiers = append(tiers, h.line(fmt.Sprint("tier ", t+1), func(e *epoch) float64 { return mbit(e.tierWeight[t]) }))
	}
	return []plot.Chart{h.chart("Weight by position, Mbit/s", weights...), h.chart("Middle weight by tier, Mbit/s", tiers...), h.chart("Relays by position", counts...)}
}

func (s *snapshot) tiers() (inUse []tier) {
	tiers := make([]tier, len(s.TierShares))
	for _, r := range s.rows {
		if r.MiddleWeight > 0 {
			t := &tiers[r.Tier]
			t.Relays++
			if t.Relays == 1 || r.CapacityKbit < t.Slowest {
				t.Slowest = r.CapacityKbit
			}
			t.Fastest = max(t.Fastest, r.CapacityKbit)
		}
	}
	for i, t := range tiers {
		if t.Relays > 0 {
			t.Number, t.Weight, t.Share = i+1, s.history.current().tierWeight[i], float64(s.TierShares[i])/1000
			inUse = append(inUse, t)
		}
	}
	return inUse
}
