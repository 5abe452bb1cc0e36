// Package plot draws line charts as inline SVG. A chart has no script and no style
// attribute, so it shows under a strict content security policy.
package plot

import (
	_ "embed"
	"fmt"
	"html/template"
	"math"
	"strconv"
	"strings"
)

//go:embed figure.html
var figureText string

var figure = template.Must(template.New("figure").Parse(figureText))

// The size of the data area, as in figure.html.
const width, height = 400, 190

// colours stay apart for colour-blind readers, on light and dark pages.
var colours = []string{"#1f83c6", "#d55e00", "#009e73", "#cc79a7"}

// Colour returns that of a chart's line.
func Colour(line int) string { return colours[line%len(colours)] }

// Chart is a set of lines over one horizontal axis. The vertical axis starts at 0.
type Chart struct {
	Title  string
	XLabel string
	X      []float64 // whole numbers, ascending
	Lines  []Line
}

// Line has a value for each of its chart's X, or fewer. One that is not finite leaves a gap.
type Line struct {
	Name   string
	Values []float64
}

// Count returns n whole numbers, from first up.
func Count(first float64, n int) []float64 {
	numbers := make([]float64, n)
	for i := range numbers {
		numbers[i] = first + float64(i)
	}
	return numbers
}

type tick struct{ At, Label string }

type stroke struct{ Name, Colour, Path string }

// HTML returns the chart as a figure element, with a caption and a legend.
func (c Chart) HTML() (template.HTML, error) {
	x, y := c.axes()
	var strokes []stroke
	for i, line := range c.Lines {
		strokes = append(strokes, stroke{line.Name, Colour(i), c.path(line, x, y)})
	}
	var out strings.Builder
	err := figure.Execute(&out, map[string]any{"Title": c.Title, "XLabel": c.XLabel, "X": x.ticks(), "Y": y.ticks(), "Strokes": strokes})
	return template.HTML(out.String()), err
}

func (c Chart) axes() (x, y axis) {
	x = axis{high: 1, end: width}
	if n := len(c.X); n > 0 {
		x.low, x.high = c.X[0], max(c.X[n-1], c.X[0]+1)
	}
	x.step = max(1, roundStep((x.high-x.low)/6))

	top := 0.0
	for _, line := range c.Lines {
		for _, value := range line.Values {
			if finite(value) {
				top = max(top, value)
			}
		}
	}
	if top < 1e-9 {
		top = 1
	}
	step := roundStep(top / 5)
	return x, axis{high: step * math.Ceil(top/step), step: step, start: height}
}

func (c Chart) path(line Line, x, y axis) string {
	var path strings.Builder
	format := "M%.1f %.1fh0" // the empty stroke shows a lone point
	for i, value := range line.Values[:min(len(line.Values), len(c.X))] {
		if finite(value) {
			fmt.Fprintf(&path, format, x.place(c.X[i]), y.place(value))
			format = "L%.1f %.1f"
		} else {
			format = "M%.1f %.1fh0"
		}
	}
	return path.String()
}

func finite(value float64) bool { return !math.IsNaN(value) && !math.IsInf(value, 0) }

// axis maps values from low to high onto coordinates from start to end.
type axis struct{ low, high, step, start, end float64 }

func (a axis) place(value float64) float64 {
	return a.start + (a.end-a.start)*(value-a.low)/(a.high-a.low)
}

func (a axis) ticks() (ticks []tick) {
	const rounding = 1e-6
	first := math.Ceil(a.low / a.step)
	for n := range int(a.high/a.step-first+rounding) + 1 {
		value := (first + float64(n)) * a.step
		ticks = append(ticks, tick{fmt.Sprintf("%.1f", a.place(value)), strconv.FormatFloat(value, 'g', 10, 64)})
	}
	return ticks
}

// roundStep returns the least of 1, 2 or 5 times a power of ten that reaches least.
func roundStep(least float64) float64 {
	power := math.Pow(10, math.Floor(math.Log10(least)))
	for _, factor := range []float64{1, 2, 5} {
		if factor*power >= least {
			return factor * power
		}
	}
	return 10 * power
}
