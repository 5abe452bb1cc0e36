package store

import (
	"errors"
	"testing"

	"lanternpost/internal/testkit"
)

func TestALateBanDoesNotFollowALiftingThatFoundNoStream(t *testing.T) {
	p, id := start(t, newMemory(), roomy), newSource(1).id
	asOf := testkit.Must(p.StreamNow(t.Context(), id))
	if err := p.BanAsOf(t.Context(), id, false, asOf); !errors.Is(err, ErrNotFound) {
		t.Errorf("the lifting gave %v", err)
	}
	if err := p.BanAsOf(t.Context(), id, true, asOf); !errors.Is(err, ErrOutdated) {
		t.Errorf("the late ban gave %v", err)
	}
}
