package sim

import (
	"testing"

	"lanternpost/lab/sim/spec"
)

// BenchmarkEpochs runs five epochs of the full-scale network.
func BenchmarkEpochs(b *testing.B) {
	s := spec.Default()
	s.Epochs, s.Policies = 5, []string{spec.Lanternpost}
	if err := s.Complete(); err != nil {
		b.Fatal(err)
	}
	for b.Loop() {
		if _, err := Simulate(b.Context(), s); err != nil {
			b.Fatal(err)
		}
	}
}
