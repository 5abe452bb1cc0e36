package consensus

import (
	"errors"
	"testing"
)

// The one relay that stays has the whole position, whatever its weight.
func TestNoDeparturesLetAWeightPassTheGrowthLimit(t *testing.T) {
	for weight, want := range map[uint32]error{1250: nil, 1251: ErrGrowth} {
		if err := CheckGrowth([]Step{{Old: 1000, New: weight}, {Old: 99_000, Left: true}}); !errors.Is(err, want) {
			t.Errorf("from 1000 to %d: got %v, want %v", weight, err, want)
		}
	}
}
