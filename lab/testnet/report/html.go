package report

import (
	"bytes"
	"html/template"
	"os"

	"lanternpost/internal/base/plot"
)

var page = template.Must(template.New("").Parse(`<!doctype html>
<html lang="en">
<meta charset="utf-8">
<title>Lanternpost testnet: {{.Report.Scenario}}</title>
<style>
body { font: 15px/1.4 system-ui, sans-serif; color: #222; background: #fff; max-width: 66em; margin: 2em auto }
figure { display: inline-block; width: 31em; margin: 1em 1em 1em 0; vertical-align: top }
figure span { margin-right: 1em }
pre { white-space: pre-wrap }
</style>
{{range .Plots}}{{if .X}}{{.HTML}}{{end}}{{end}}
<pre>{{.Report.Text}}</pre>
</html>
`))

// WriteHTML saves the report as a page, with its plots.
func (r *Report) WriteHTML(path string) error {
	var text bytes.Buffer
	if err := page.Execute(&text, map[string]any{"Report": r, "Plots": r.plots()}); err != nil {
		return err
	}
	return os.WriteFile(path, text.Bytes(), 0o644)
}

// WriteSVG saves the plots as one picture.
func (r *Report) WriteSVG(path string) error { return plot.WriteSVG(path, r.plots()) }

// plots draws link use by epoch, and waits, goodput, CPU and memory over time.
func (r *Report) plots() []plot.Chart {
	const longestWaitMs = 3000 // a few struck users' would flatten the rest
	epochs := series(r.Epochs, func(e Epoch) float64 { return float64(e.Epoch) })
	use := plot.Chart{Title: "Link use by band of Mbit/s (%)", XLabel: "epoch", X: epochs}
	balance := plot.Chart{Title: "Each band's use over the network's", XLabel: "epoch", X: epochs}
	for _, band := range r.Relays.Bands[:max(len(r.Relays.Bands)-1, 0)] { // the last is all of them
		use.Lines = append(use.Lines, plot.Line{Name: band.Name, Values: series(r.Epochs, func(e Epoch) float64 { return 100 * e.band(band.Name).Overall })})
		balance.Lines = append(balance.Lines, plot.Line{Name: band.Name, Values: series(r.Epochs, func(e Epoch) float64 { return e.band(band.Name).OverNetwork })})
	}
	steps := r.Timeline
	if last := len(steps) - 1; last > 0 && 2*steps[last].FromSecond-steps[last-1].FromSecond > r.Seconds {
		steps = steps[:last] // it is cut short, so its rates would mislead
	}
	seconds := series(steps, func(s Step) float64 { return s.FromSecond })
	waits := plot.Chart{Title: "Small messages' waits (ms, cut off at 3 s)", XLabel: "second", X: seconds, Lines: []plot.Line{
		{Name: "p50", Values: series(steps, func(s Step) float64 { return min(float64(s.P50), longestWaitMs) })},
		{Name: "p99", Values: series(steps, func(s Step) float64 { return min(float64(s.P99), longestWaitMs) })},
	}}
	goodput := plot.Chart{Title: "Goodput (Mbit/s)", XLabel: "second", X: seconds, Lines: []plot.Line{
		{Name: "offered", Values: series(steps, func(s Step) float64 { return s.OfferedMbit })},
		{Name: "answered", Values: series(steps, func(s Step) float64 { return s.GoodputMbit })},
	}}
	busy := plot.Chart{Title: "The machines' CPU use (%)", XLabel: "second", X: seconds, Lines: []plot.Line{
		{Name: "median", Values: series(steps, func(s Step) float64 { return 100 * s.Machines.MedianBusy })},
		{Name: "most", Values: series(steps, func(s Step) float64 { return 100 * s.Machines.MostBusy })},
	}}
	reorder := plot.Chart{Title: "Reorder memory of all relays (MB)", XLabel: "second", X: seconds, Lines: []plot.Line{
		{Name: "sampled", Values: series(steps, func(s Step) float64 { return float64(s.Machines.Reorder) / 1e6 })},
	}}
	return []plot.Chart{goodput, waits, use, balance, busy, reorder}
}

func series[T any](items []T, value func(T) float64) (values []float64) {
	for _, item := range items {
		values = append(values, value(item))
	}
	return values
}
