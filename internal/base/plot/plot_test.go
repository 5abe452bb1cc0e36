package plot

import (
	"math"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"pgregory.net/rapid"

	_ "lanternpost/internal/testkit/seeded"
)

func TestAChartPlacesItsValuesAndLeavesGaps(t *testing.T) {
	c := Chart{Title: "<b>", X: Count(10, 5), Lines: []Line{{`"><i>`, []float64{0, 50, math.NaN(), 100, math.Inf(1)}}}}
	html, err := c.HTML()
	if err != nil {
		t.Fatal(err)
	}
	for _, want := range []string{`d="M0.0 190.0h0L100.0 95.0M300.0 0.0h0"`, `y="0.0" dy="4">100<`, `x="400.0" y="207">14<`, "&lt;b&gt;", "&lt;i&gt;"} {
		if !strings.Contains(string(html), want) {
			t.Errorf("no %s in\n%s", want, html)
		}
	}
}

func TestAnyValuesStayInsideTheChart(t *testing.T) {
	point := regexp.MustCompile(`[ML](\S+) ([^hML]+)`)
	rapid.Check(t, func(t *rapid.T) {
		values := rapid.SliceOfN(rapid.Float64Range(0, 1e12), 0, 200).Draw(t, "values")
		c := Chart{X: Count(float64(rapid.Uint32().Draw(t, "first")), len(values)), Lines: []Line{{Values: values}}}
		x, y := c.axes()
		if nx, ny := len(x.ticks()), len(y.ticks()); min(nx, ny) < 2 || max(nx, ny) > 7 {
			t.Fatalf("%d and %d ticks", nx, ny)
		}
		points := point.FindAllStringSubmatch(c.path(c.Lines[0], x, y), -1)
		if len(points) != len(values) {
			t.Fatalf("%d points for %d values", len(points), len(values))
		}
		for _, p := range points {
			for i, limit := range []float64{width, height} {
				if at, err := strconv.ParseFloat(p[1+i], 64); err != nil || !(0 <= at && at <= limit) {
					t.Fatalf("a point is at %s", p[0])
				}
			}
		}
	})
}
