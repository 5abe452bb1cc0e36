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
