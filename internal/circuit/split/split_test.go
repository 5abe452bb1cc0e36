package split

import (
	"math"
	"testing"
	"time"

	"pgregory.net/rapid"

	_ "lanternpost/internal/testkit/seeded"
)

func TestSplitterKeepsEverySlotNearItsShare(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var splitter Splitter
		var owed [Legs]float64
		for range rapid.IntRange(1, 5).Draw(t, "changes") {
			weights, total := [Legs]int(rapid.SliceOfN(rapid.IntRange(0, 8000), Legs, Legs).Draw(t, "weights")), 0
			for _, weight := range weights {
				total += weight
			}
			for range rapid.IntRange(1, 300).Draw(t, "cells") {
				slot := splitter.Peek(weights)
				if slot < 0 != (total == 0) || slot >= 0 && weights[slot] == 0 {
					t.Fatalf("slot %d under %v", slot, weights)
				}
				if slot < 0 {
					break
				}
				splitter.Deal(weights, slot)
				owed[slot] -= float64(total)
				for i, weight := range weights {
					if owed[i] += float64(weight); math.Abs(owed[i]) > 2*Legs*8000 {
						t.Fatalf("slot %d is %.1f cells from its share", i, owed[i]/float64(total))
					}
				}
			}
		}
	})
}

func TestRouteKeepsItsAdvice(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		rank := [Legs]int(rapid.Permutation([]int{0, 1, 2, 3}).Draw(t, "rank"))
		avoid := [Legs]bool(rapid.SliceOfN(rapid.Bool(), Legs, Legs).Draw(t, "avoid"))
		copies := rapid.IntRange(0, Legs).Draw(t, "copies")
		var detours [Legs]time.Duration
		for i := range detours {
			detours[i] = time.Duration(rapid.IntRange(0, 2*longestDetour).Draw(t, "detour")) * detourStep
		}
		route := Advice{rank, avoid, copies, detours}.Route()
		route[1] |= 0x80 // for a later release to use
		for i := range Legs {
			if route.Rank(i) != rank[i] || route.Avoids(i) != avoid[i] || route.Detour(i) != min(detours[i], longestDetour*detourStep) || route.Copies() != max(copies, 1) || route.Ranked() != (copies > 0) {
				t.Fatalf("place %d differs", i)
			}
		}
	})
}
