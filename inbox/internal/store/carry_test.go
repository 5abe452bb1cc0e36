package store

import (
	"errors"
	"testing"

	"lanternpost/inbox/internal/store/machine/machinetest"
	"lanternpost/internal/base/kv"
	"lanternpost/internal/lab/testkit"
)

func TestALeaderThatHasACarryToDoServesNoOtherMachine(t *testing.T) {
	t.Parallel()
	machinetest.Rerun(t, machinetest.Steady, func(t *testing.T) {
		p := start(t, newMemory(), roomy)
		var follower *Store
		for _, machine := range p.machines {
			if machine.replicas.Router.Lead(0).Local == nil {
				follower = machine
			}
		}
		for _, machine := range p.machines {
			if machine != follower {
				defer machine.HoldBack(0)()
			}
		}
		if _, err := follower.Status(t.Context()); !errors.Is(err, kv.ErrUnavailable) && follower.replicas.Router.Lead(0).Local == nil {
			t.Errorf("a call gave %v", err)
		}
		testkit.Must(0, follower.CarryOver(t.Context(), 0, Carry{[]carried{{stream: newSource(1).id}}}))
	})
}
