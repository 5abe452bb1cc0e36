package figures

import (
	"encoding/json"
	"testing"
	"time"

	"pgregory.net/rapid"

	_ "lanternpost/internal/testkit/seeded"
)

func TestUnansweredMessagesCountAsEndlessWaits(t *testing.T) {
	waits := []time.Duration{Never, Never}
	for i := range 98 {
		waits = append(waits, time.Duration(i+1)*time.Millisecond)
	}
	got, err := json.Marshal(Summarise(waits))
	want := `{"count":100,"p50_ms":50.0,"p90_ms":90.0,"p99_ms":null,"p999_ms":null,"max_ms":null,"share_over_1s":0.02,"never_answered":2}`
	if err != nil || string(got) != want {
		t.Errorf("got %s (%v), want %s", got, err, want)
	}
}

func TestMergedHistogramsAgreeWithTheExactSummary(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var waits []time.Duration
		halves := [2]Histogram{{}, {}}
		for i, micros := range rapid.SliceOfN(rapid.IntRange(-1, 40e6), 1, 300).Draw(t, "waits") {
			waits = append(waits, max(time.Duration(micros)*time.Microsecond, Never))
			halves[i%2].AddWait(waits[i])
		}
		halves[0].Merge(halves[1])
		got, want := halves[0].Waits(), Summarise(waits)
		if got.Count != want.Count || got.Never != want.Never || got.OverOneSecond != want.OverOneSecond {
			t.Fatalf("got %+v, want %+v", got, want)
		}
		for _, pair := range [][2]Wait{{got.P50, want.P50}, {got.P99, want.P99}, {got.Max, want.Max}} {
			if pair[0] < pair[1]-1e-9 || pair[0] > pair[1]*1.01+0.002 {
				t.Fatalf("%g stands for %g", pair[0], pair[1])
			}
		}
	})
}
