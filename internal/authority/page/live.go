package page

import (
	"math"
	"slices"
	"time"

	"lanternpost/internal/base/plot"
)

// Moment is a few seconds of a testnet's traffic. A real network publishes nothing like it.
type Moment struct {
	At time.Duration // its end, since the first moment began
	// Waits are those of the small messages that were answered in it.
	Waits Waits
	// Overdue counts the small messages that were unanswered, and over a second old, at its end.
	Overdue int
	Bands   []Band
}

// Waits are in milliseconds.
type Waits struct {
	Count    int
	P50, P99 float64
}

// Band is the use of the links of relays of like capacity, as shares of that capacity.
type Band struct {
	Name         string
	Relays       int
	Overall, Max float64
}

type live struct {
	Moment   // the latest
	HasUsers bool
	Charts   []plot.Chart
}

func newLive(moments []Moment) *live {
	if len(moments) == 0 {
		return &live{}
	}
	l := &live{Moment: moments[len(moments)-1]}
	l.HasUsers = slices.ContainsFunc(moments, func(m Moment) bool { return m.Waits.Count+m.Overdue > 0 })
	var seconds []float64
	for _, m := range moments {
		seconds = append(seconds, m.At.Round(time.Second).Seconds())
	}
	line := func(name string, value func(Moment) (float64, bool)) plot.Line {
		values := make([]float64, len(moments))
		for i, m := range moments {
			values[i] = math.NaN()
			if v, known := value(m); known {
				values[i] = v
			}
		}
		return plot.Line{Name: name, Values: values}
	}

	if l.HasUsers {
		l.Charts = append(l.Charts, plot.Chart{Title: "Wait of small messages, ms", XLabel: "seconds", X: seconds, Lines: []plot.Line{
			line("median", func(m Moment) (float64, bool) { return m.Waits.P50, m.Waits.Count > 0 }),
			line("99th percentile", func(m Moment) (float64, bool) { return m.Waits.P99, m.Waits.Count > 0 }),
		}})
	}
	use := plot.Chart{Title: "Link use, %, by capacity in Mbit/s", XLabel: "seconds", X: seconds}
	for _, band := range l.Bands {
		if band.Name != "all" {
			use.Lines = append(use.Lines, line(band.Name, func(m Moment) (float64, bool) {
				i := slices.IndexFunc(m.Bands, func(b Band) bool { return b.Name == band.Name })
				if i < 0 {
					return 0, false
				}
				return 100 * m.Bands[i].Overall, true
			}))
		}
	}
	l.Charts = append(l.Charts, use)
	return l
}
