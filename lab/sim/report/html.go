package report

import (
	_ "embed"
	"fmt"
	"html/template"
	"io"

	"lanternpost/internal/base/plot"
	"lanternpost/lab/sim"
)

//go:embed page.html
var pageText string

var page = template.Must(template.New("page").Parse(pageText))

func newPlot(title string, epochs int, lines []plot.Line) plot.Chart {
	return plot.Chart{Title: title, XLabel: "epoch", X: plot.Count(1, epochs), Lines: lines}
}

func series(run sim.Run, figure func(sim.Figures) float64) []float64 {
	values := make([]float64, len(run.Epochs))
	for i, f := range run.Epochs {
		values[i] = figure(f)
	}
	return values
}

// plots draws the first seed.
func plots(result sim.Result) (all []plot.Chart) {
	groups, first := byPolicy(result), result.Runs[0]
	compare := func(title string, values func(sim.Run) []float64) {
		var lines []plot.Line
		for _, runs := range groups {
			lines = append(lines, plot.Line{Name: runs[0].Policy, Values: values(runs[0])})
		}
		all = append(all, newPlot(title, len(first.Epochs), lines))
	}
	compareEpochs := func(title string, figure func(sim.Figures) float64) {
		compare(title, func(r sim.Run) []float64 { return series(r, figure) })
	}
	compareEpochs("Total variation from the oracle, %", func(f sim.Figures) float64 { return 100 * f.Variation })
	compareEpochs("Circuits crossing a relay over 90% use, %", func(f sim.Figures) float64 { return 100 * f.Hot })
	compareEpochs("Honest capacity cut below half, %", func(f sim.Figures) float64 { return 100 * f.WronglyCut })
	compareEpochs("Unchanged relays turning back by 10%, %", func(f sim.Figures) float64 { return 100 * f.Swings })
	compareEpochs("Difference between documents, KB", func(f sim.Figures) float64 { return f.DiffBytes / 1000 })
	for _, runs := range groups {
		var lines []plot.Line
		for band, name := range sim.BandNames {
			lines = append(lines, plot.Line{Name: name + " Mbit/s", Values: series(runs[0], func(f sim.Figures) float64 { return 100 * f.MiddleUse[band] })})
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
