package page

import (
	"math"
	"net/http"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/base/plot"
	"lanternpost/internal/directory"
	"lanternpost/internal/directory/consensus"
)

// maxChanges is how many of a relay's latest changes its view lists.
const maxChanges = 12

type relay struct {
	Key, Label  string
	Epoch       uint64
	Row         *row // nil if it is not listed now
	Relays      int
	Silent      bool
	NoPath      bool // for clients, through any relay
	Last        *row // its last listing, if it is gone
	Standing    *directory.Standing
	Authorities []authority

	Listed, Known int    // epochs of the history
	LastListed    uint64 // 0 if never
	Charts        []plot.Chart
	Changes       []change // newest first
}

// authority is a link to an authority's own page.
type authority struct{ Name, Address string }

// change is a run of epochs in which a relay's listing was the same.
type change struct {
	From, To uint64
	Row      *row // with its numbers only; nil if it was not listed
	listing  listing
}

func (p *Page) relay(s *present, r *http.Request) view {
	id, err := keys.ParseID(r.PathValue("key"))
	if err != nil {
		return notice(http.StatusBadRequest, "That is not a relay's key", "A key has 64 hexadecimal digits. The search above also takes the start of one, or an address.")
	}
	out := relay{Key: id.String(), Label: label(p.cfg.Names[id], id.String()), Epoch: s.Epoch, Relays: len(s.rows), Silent: s.silent[id], NoPath: s.NoPath != "" || s.Severed}
	if i := s.Index(id); i >= 0 {
		out.Row = s.rows[i]
	}
	if p.cfg.Explain != nil {
		out.Standing = new(p.cfg.Explain(id))
	}
	for _, a := range p.cfg.Authorities {
		out.Authorities = append(out.Authorities, authority{p.cfg.nameOf(a), a.Address})
	}
	listings := map[*epoch]*listing{}
	var side consensus.Side
	for _, e := range s.history {
		if e == nil {
			continue
		}
		out.Known++
		if l := e.lookup(id); l != nil {
			listings[e], side = l, max(side, l.side)
			out.Listed, out.LastListed = out.Listed+1, e.number
			if out.Row == nil {
				out.Last = newRow(p.cfg, l.relay())
			}
		}
	}
	v := view{title: "Relay " + out.Label, template: "relay", data: &out}
	if out.Listed > 0 {
		out.Charts, out.Changes = relayCharts(s.history, listings, side), changes(s.history, listings)
	} else if out.Standing == nil || out.Standing.Known == 0 {
		v.status = http.StatusNotFound
	}
	return v
}

func relayCharts(h history, listings map[*epoch]*listing, side consensus.Side) []plot.Chart {
	line := func(name string, value func(*epoch, *listing) float64) plot.Line {
		return h.line(name, func(e *epoch) float64 {
			if l := listings[e]; l != nil {
				return value(e, l)
			}
			return math.NaN()
		})
	}
	weights := []plot.Line{line("weight as middle", func(_ *epoch, l *listing) float64 { return mbit(l.middle) })}
	shares := []plot.Line{line("as middle", func(e *epoch, l *listing) float64 { return 100 * share(l.middle, e.weight[consensus.MiddleOnly]) })}
	if side != consensus.MiddleOnly {
		weights = append(weights, line("weight as "+side.String(), func(_ *epoch, l *listing) float64 { return mbit(l.end) }))
		shares = append(shares, line("as "+side.String(), func(e *epoch, l *listing) float64 { return 100 * share(l.end, e.weight[side]) }))
	}
	weights = append(weights, line("capacity", func(_ *epoch, l *listing) float64 { return mbit(l.capacity) }))
	return []plot.Chart{h.chart("Weight and capacity, Mbit/s", weights...), h.chart("Share of the network's weight, %", shares...)}
}

func changes(h history, listings map[*epoch]*listing) (runs []change) {
	for i := len(h) - 1; i >= 0; i-- {
		e := h[i]
		if e == nil {
			continue
		}
		c := change{From: e.number, To: e.number}
		if l := listings[e]; l != nil {
			c.listing = *l
			c.Row = &row{Relay: l.relay()}
		}
		switch last := len(runs) - 1; {
		case last >= 0 && runs[last].listing == c.listing && runs[last].From == e.number+1:
			runs[last].From = e.number
		case len(runs) == maxChanges:
			return runs
		default:
			runs = append(runs, c)
		}
	}
	return runs
}
