package replica

import (
	"context"
	"testing"

	"lanternpost/inbox/internal/pause"
	"lanternpost/internal/testkit"
)

// A group that goes on without a dead machine may heal before the order is checked, and its survivors are then no pair.
func TestAnOrderIsCarriedOutOnceTheDeadMachineHasLostItsSeat(t *testing.T) {
	t.Parallel()
	c := startCluster(t, [3]int{0, 1, 2})
	c.settle()
	ctx, cancel := context.WithTimeout(t.Context(), testkit.Patience)
	defer cancel()
	h := c.leader().host.Load()
	for !h.carriedOut(order{Without: new(3)}, 0, h.askAll(ctx)) {
		if !pause.For(ctx, orderEvery) {
			t.Fatal("the order still waits for a machine that has no seat")
		}
	}
}
