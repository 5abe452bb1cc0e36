package check

import "testing"

func TestOnlyANewcomerMayStartWithAFifthOfItsCapacity(t *testing.T) {
	for want, got := range map[uint64]uint64{
		5000:   mostFirstWeight(10_000, 0, false),
		21_000: mostFirstWeight(100_000, 0, false),
		22_890: mostFirstWeight(100_000, 0, true),
		8000:   mostFirstWeight(100_000, 8000, false),
	} {
		if got != want {
			t.Errorf("the bound is %d, want %d", got, want)
		}
	}
}

func TestAWitnessIsKnownByItsField(t *testing.T) {
	for fields, want := range map[string]bool{"\x02\x00": true, "\x01\x01\x07\x02\x00\x03\x01\x05": true, "\x03\x01\x02": false} {
		line := append([]byte{0, 128, 127, 0, 0, 1, 0, 1, byte(len(fields))}, fields+"\x09\x03\x04"...)
		if listed := parseRelay(&reader{unread: line}); listed.witness != want || listed.capacity != 9 {
			t.Errorf("the fields %q give %+v", fields, listed)
		}
	}
}

func TestAWeightThatWasZeroReturnsSmall(t *testing.T) {
	lends := func(weight uint64) map[[32]byte]relay {
		return map[[32]byte]relay{{1}: {side: entry, capacity: 100_000, weight: [3]uint64{middle: weight}}}
	}
	for name, between := range map[string]map[[32]byte]relay{"listed": lends(0), "unlisted": nil} {
		for weight, tooFast := range map[uint64]bool{5000: false, 5001: true} {
			v, epochs := Verdict{Counts: map[string]int{}, Violations: map[Rule][]string{}}, map[uint64]sighting{}
			for epoch, relays := range []map[[32]byte]relay{lends(2000), between, lends(weight)} {
				epochs[uint64(epoch)] = sighting{document: document{relays: relays}}
			}
			if v.succession(epochs); (v.Violations[Growth] != nil) != tooFast {
				t.Errorf("%s, and then %d: got %v", name, weight, v.Violations)
			}
		}
	}
}
