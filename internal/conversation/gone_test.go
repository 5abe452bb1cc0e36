package conversation

import (
	"testing"

	"pgregory.net/rapid"
)

func TestWhatIsGoneIsSentAgainInJustOneWay(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		var all, queued, unfinished runs
		fates := rapid.SliceOf(rapid.SampledFrom([]*runs{nil, &all, &queued, &unfinished})).Draw(r, "fates")
		for i, fate := range fates {
			if run := (Run{uint64(i + 1), uint64(i + 1)}); fate != nil {
				all = append(all, run)
				*fate = append(*fate, run)
			}
		}
		again := Gone{Runs: Gone{Runs: all.joined(), Queued: queued.joined(), Unfinished: unfinished.joined()}.ToSendAgain()}
		for i, fate := range fates {
			if again.has(uint64(i+1)) != (fate == &all) {
				r.Fatalf("of %v, with %v queued and %v unfinished, it gives %v", all, queued, unfinished, again.Runs)
			}
		}
	})
}
