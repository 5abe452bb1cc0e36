package page

import (
	"fmt"
	"html/template"
	"net/http"
	"strings"
	"time"

	"lanternpost/internal/base/plot"
	"lanternpost/internal/directory"
	"lanternpost/internal/directory/consensus"
)

// How many relays and destinations the overview lists.
const shownRelays, shownDestinations = 10, 20

var pathOrder = []consensus.Side{consensus.Entry, consensus.MiddleOnly, consensus.Exit}

type overview struct {
	*snapshot
	Summary, NoPath, Holders func() (template.HTML, error)
	Entries, Exits           int
	Signed                   int // 0 if the header was not to be had
	Council                  council
	Left, Overdue            time.Duration // until the epoch's end, or since
	Live                     *live
	Still                    bool
}

func (p *Page) overview(s *snapshot, r *http.Request) view {
	o := overview{
		snapshot: s, Summary: s.summary, NoPath: s.noPath, Holders: s.holders,
		Entries: s.Serving(consensus.Entry), Exits: s.Serving(consensus.Exit),
		Council: p.council(), Still: r.URL.Query().Has("still"),
	}
	for _, signed := range s.history.current().signers {
		if signed {
			o.Signed++
		}
	}
	now := p.cfg.Directory.Now()
	o.Left, o.Overdue = max(s.Start.Add(s.Length).Sub(now).Round(time.Second), 0), directory.Late(s.Document, now).Round(time.Second)
	if p.cfg.Live != nil {
		o.Live = newLive(p.cfg.Live())
	}
	return view{title: "Overview", template: "overview", data: o, follows: o.Live != nil && !o.Still}
}

type summary struct {
	*snapshot
	Charts    []plot.Chart
	Tiers     []tier
	Signers   []signer
	Positions []position
	Heaviest  []*row
	Gone      []*row // the latest to leave
	AllGone   int
	Span      int // epochs in the history

	Allowed     []string
	MoreAllowed int
}

type position struct {
	Side             consensus.Side
	Relays           int
	Capacity, Weight uint64 // kbit/s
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
	out := summary{snapshot: s, Charts: s.charts(), Tiers: s.tiers(), Heaviest: s.ranked[:min(len(s.ranked), shownRelays)], Span: len(s.history)}
	out.AllGone, out.Gone = len(s.gone()), s.gone()[:min(len(s.gone()), shownRelays)]
	for _, side := range pathOrder {
		e := s.history.current()
		out.Positions = append(out.Positions, position{side, e.serving[side], e.capacity[side], e.weight[side]})
	}
	out.Allowed = s.Destinations[:min(len(s.Destinations), shownDestinations)]
	out.MoreAllowed = len(s.Destinations) - len(out.Allowed)
	for i, a := range cfg.Authorities {
		who := signer{Key: a.ID.String(), Label: label(cfg.Names[a.ID], a.ID.String()), Address: a.Address}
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
