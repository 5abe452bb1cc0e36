package report

import (
	_ "embed"
	"fmt"
	"html/template"
	"io"
	"slices"
	"strings"

	"lanternpost/internal/sim"
)

//go:embed page.html
var pageText string

var page = template.Must(template.New("page").Parse(pageText))

// The size of a plot's data area, as in page.html.
const plotWidth, plotHeight = 400, 200

// colours stay apart for colour-blind readers.
var colours = []string{"#0072b2", "#d55e00", "#009e73", "#cc79a7"}

type plot struct {
	Title       string
	Top, Middle string // labels of the vertical axis
	Epochs      int
	Lines       []line
}

type line struct {
	Name, Colour, Points string
	values               []float64
}

func newPlot(title string, epochs int, lines []line) plot {
	top := 1e-9
	for _, l := range lines {
		top = max(top, 1.05*slices.Max(l.values))
	}
	for i := range lines {
		var points strings.Builder
		for epoch, value := range lines[i].values {
			fmt.Fprintf(&points, "%.1f,%.1f ", plotWidth*float64(epoch)/float64(max(1, epochs-1)), plotHeight*(1-value/top))
		}
		lines[i].Colour, lines[i].Points = colours[i%len(colours)], points.String()
	}
	return plot{title, fmt.Sprintf("%.3g", top), fmt.Sprintf("%.3g", top/2), epochs, lines}
}

func series(run sim.Run, figure func(sim.Figures) float64) []float64 {
	values := make([]float64, len(run.Epochs))
	for i, f := range run.Epochs {
		values[i] = figure(f)
	}
	return values
}

// plots draws the first seed.
func plots(result sim.Result) (all []plot) {
	groups, first := byPolicy(result), result.Runs[0]
	compare := func(title string, values func(sim.Run) []float64) {
		var lines []line
		for _, runs := range groups {
			lines = append(lines, line{Name: runs[0].Policy, values: values(runs[0])})
		}
		all = append(all, newPlot(title, len(first.Epochs), lines))
	}
	compareEpochs := func(title string, figure func(sim.Figures) float64) {
		compare(title, func(r sim.Run) []float64 { return series(r, figure) })
	}
	compareEpochs("Total variation from the oracle, %", func(f sim.Figures) float64 { return 100 * f.Variation })
	compareEpochs("Circuits crossing a relay over 90% use, %", func(f sim.Figures) float64 { return 100 * f.Hot })
	compareEpochs("Honest capacity cut below half, %", func(f sim.Figures) float64 { return 100 * f.WronglyCut })
	compareEpochs("Difference between documents, KB", func(f sim.Figures) float64 { return f.DiffBytes / 1000 })
	for _, runs := range groups {
		var lines []line
		for band, name := range sim.BandNames {
			lines = append(lines, line{Name: name + " Mbit/s", values: series(runs[0], func(f sim.Figures) float64 { return 100 * f.MiddleUse[band] })})
		}
		all = append(all, newPlot("Middle use under "+runs[0].Policy+" weights, %", len(first.Epochs), lines))
	}
	for i, n := range first.Newcomers {
		compare(fmt.Sprintf("A %g Mbit/s newcomer's part of its full weight", n.Mbit), func(r sim.Run) []float64 { return r.Newcomers[i].Ramp })
	}
	for i, a := range first.Attackers {
		compare(fmt.Sprintf("Attacker %s: weight over true share", a.Name), func(r sim.Run) []float64 { return r.Attackers[i].Gains })
	}
	return all
}

// HTML writes a page that needs no other file.
func HTML(w io.Writer, title string, result sim.Result) error {
	rows := summary(result)
	return page.Execute(w, map[string]any{
		"Title": title, "Heading": rows[0], "Rows": rows[1:], "Seed": result.Runs[0].Seed, "Plots": plots(result),
	})
}
