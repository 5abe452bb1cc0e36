package figures

import (
	"fmt"
	"strings"
)

// Page is a report's text.
type Page struct{ strings.Builder }

// Line adds one line.
func (p *Page) Line(format string, args ...any) { fmt.Fprintf(p, format+"\n", args...) }

// WaitsHeading starts a table of waits.
func (p *Page) WaitsHeading() {
	p.Line("\n%-12s %7s %7s %7s %7s %7s %7s %8s %6s", "wait (ms)", "count", "p50", "p90", "p99", "p99.9", "max", "over 1s", "never")
}

// Waits adds a row to a table of waits.
func (p *Page) Waits(name string, w Waits) {
	p.Line("%-12s %7d %7v %7v %7v %7v %7v %7.2f%% %6d", name, w.Count, w.P50, w.P90, w.P99, w.P999, w.Max, 100*w.OverOneSecond, w.Never)
}

// Floor adds the propagation floor.
func (p *Page) Floor(f Floor) {
	p.Line("propagation floor, p50/p99 (ms): direct %.0f/%.0f, best path %.0f/%.0f, random path %.0f/%.0f",
		f.Direct.P50, f.Direct.P99, f.BestPath.P50, f.BestPath.P99, f.RandomPath.P50, f.RandomPath.P99)
}

// Goodput adds the goodput.
func (p *Page) Goodput(g Goodput) {
	p.Line("goodput (Mbit/s): total %.1f; one attachment p10 %.2f, p50 %.2f", g.Total, g.AttachmentP10, g.AttachmentP50)
}

// Relays adds the table of link use, and the relays' costs.
func (p *Page) Relays(r Relays, wirePerPayload float64) {
	p.Line("\n%-12s %7s %7s %7s %7s %7s %7s %7s %8s", "link use (%)", "relays", "overall", "of all", "min", "median", "max", "std dev", "dropped")
	for _, band := range r.Bands {
		p.Line("%-12s %7d %7.1f %7.2f %7.1f %7.1f %7.1f %7.1f %8.2f", band.Name, band.Relays,
			100*band.Overall, band.OverNetwork, 100*band.Min, 100*band.Median, 100*band.Max, 100*band.StdDev, 100*band.BufferDrops)
	}
	p.Line("wire bytes per payload byte: %.2f", wirePerPayload)
	p.Line("relay CPU: %.1f s per GB; peak RSS: median %.0f MB, max %.0f MB", r.CPUSecondsPerGB, r.MedianRSSMB, r.MaxRSSMB)
}
