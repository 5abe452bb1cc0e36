//go:build knownbugs

package survey

import "testing"

// It fails on about one seed in ten.
func TestKnownBugFalseClaimsWinAnUnnamedFounding(t *testing.T) {
	defer func(set uint64) { *seed = set }(*seed)
	for *seed = 1; *seed <= 80 && !t.Failed(); *seed++ {
		newBench(t).addHonest(600).foundWithFalseClaims(10)
	}
}

func TestKnownBugWildClaimsCutANamedFounding(t *testing.T) {
	newBench(t).addHonest(600).nameFastest().foundWithFalseClaims(30)
}

func TestKnownBugAThirdOfUnnamedWitnessesLie(t *testing.T) {
	defer func(set uint64) { *seed = set }(*seed)
	for *seed = 1; *seed <= 8 && !t.Failed(); *seed++ {
		b := newBench(t).addHonest(300).found().run(12)
		victims, liars := b.ids(0, 100), b.ids(200, 300)
		b.tamper = deny(liars, victims)
		if got := b.run(40).counts(victims...); got < 0.67 || b.counts(liars...) > got {
			t.Errorf("the victims count %.2f times, and the liars %.2f", got, b.counts(liars...))
		}
	}
}

// Lasting chat is held back again in every fourth drill.
func TestKnownBugDrillsHoldChatBackAgain(t *testing.T) {
	b := newBench(t).addHonest(100).found().run(4)
	held := b.chat(0.4)
	if b.run(3 * restDrills); *held != 1 {
		t.Errorf("chat was held back in %d drills", *held)
	}
}
