package report

import (
	"strings"
	"testing"

	"lanternpost/lab/sim"
)

func TestReportsShowRangesAndKeepNamesAsText(t *testing.T) {
	run := func(variation float64, full int) sim.Run {
		return sim.Run{
			Policy: "lanternpost", Mean: sim.Figures{Variation: variation}, Epochs: make([]sim.Figures, 2),
			Newcomers: []sim.Newcomer{{Full: full, Ramp: []float64{0, 1}}},
			Attackers: []sim.Attacker{{Name: "<script>\x1b", Gains: []float64{1, 2}}},
		}
	}
	result := sim.Result{Runs: []sim.Run{run(0.031, 24), run(0.042, sim.Never)}}
	var text, page strings.Builder
	if Text(&text, result) != nil || HTML(&page, "<script>", result) != nil {
		t.Fatal("could not write")
	}
	for _, out := range []string{text.String(), page.String()} {
		if !strings.Contains(out, "3.1 to 4.2") || !strings.Contains(out, "24 to never") {
			t.Errorf("a range is missing from:\n%s", out)
		}
	}
	if strings.Contains(text.String(), "\x1b") || strings.Contains(page.String(), "<script>") || !strings.Contains(page.String(), "<svg") {
		t.Error("a name was not escaped, or there is no plot")
	}
}
