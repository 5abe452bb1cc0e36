package core

import (
	"flag"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"sync"
	"testing"
)

var (
	seeds     = flag.Uint64("seeds", 120, "how many seeds the simulation plays")
	firstSeed = flag.Uint64("seed", 0, "the first of them")
)

func TestSimulatedStorms(t *testing.T) {
	t.Parallel()
	playSeeds(t, []string{"write", "read", "snapshot", "power cut", "bad disk", "trusted start"}, nil)
}

func TestSimulatedStormsOnABusyStore(t *testing.T) {
	t.Parallel()
	playSeeds(t, []string{"write", "snapshot", "leaving"}, []string{"snapshot of keys", "snapshot of prefixes", "snapshot of all"}, (*storm).busy)
}

func TestSimulatedStormsOnABusyStoreWithoutALull(t *testing.T) {
	t.Parallel()
	playSeeds(t, []string{"write", "snapshot", "leaving"}, nil, func(w *storm) {
		w.manyKeys, w.spared = true, w.chance(0.5)
		w.churn()
	})
}

func TestSimulatedStormsInWhichMachinesGoBackWithTheirMemory(t *testing.T) {
	t.Parallel()
	playSeeds(t, []string{"write", "read", "going back", "pair"}, []string{"fork"}, (*storm).withMemories)
}

func playSeeds(t *testing.T, common, rarer []string, additions ...func(*storm)) {
	playEach(t, *seeds, common, rarer, func(seed uint64) *sim { return play(seed, whole, additions...) })
}

// playEach expects some things once a seed on average, and others once in four.
func playEach(t *testing.T, seeds uint64, common, rarer []string, play func(seed uint64) *sim) {
	lanes := uint64(runtime.GOMAXPROCS(0))
	var mu sync.Mutex
	var running sync.WaitGroup
	counts := map[string]int{}
	for lane := range lanes {
		running.Go(func() {
			for seed := *firstSeed + lane; seed < *firstSeed+seeds && !t.Failed(); seed += lanes {
				s := play(seed)
				if s.failure != nil {
					t.Errorf("-seed %d -seeds 1: %v", seed, s.failure)
				}
				mu.Lock()
				for what, count := range s.counts {
					counts[what] += count
				}
				mu.Unlock()
			}
		})
	}
	running.Wait()
	t.Log(counts)
	for _, what := range slices.Concat(common, rarer) {
		if seeds >= 100 && (counts[what] < int(seeds)/4 || counts[what] < int(seeds) && slices.Contains(common, what)) {
			t.Errorf("%d seeds have only %d of: %s", seeds, counts[what], what)
		}
	}
}

func TestASeedRepeatsExactly(t *testing.T) {
	t.Parallel()
	traces := map[uint64]bool{}
	for seed := range uint64(8) {
		first, again := play(seed, whole), play(seed, whole)
		if first.trace.Sum64() != again.trace.Sum64() || !maps.Equal(first.counts, again.counts) || fmt.Sprint(first.failure) != fmt.Sprint(again.failure) {
			t.Errorf("seed %d went two ways", seed)
		}
		traces[first.trace.Sum64()] = true
	}
	if len(traces) != 8 {
		t.Error("different seeds went the same way")
	}
}
