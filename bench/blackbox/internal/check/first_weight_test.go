package check

import "testing"

func TestOnlyANewcomerMayStartWithAFifthOfItsCapacity(t *testing.T) {
	for want, got := range map[uint64]uint64{
		5000:   mostFirstWeight(10_000, 0, middle),
		21_000: mostFirstWeight(100_000, 0, middle),
		22_890: mostFirstWeight(100_000, 0, exit),
		8000:   mostFirstWeight(100_000, 8000, middle),
	} {
		if got != want {
			t.Errorf("the bound is %d, want %d", got, want)
		}
	}
}
