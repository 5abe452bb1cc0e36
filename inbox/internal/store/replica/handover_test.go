package replica

import (
	"slices"
	"testing"

	"lanternpost/inbox/internal/store/plan"
	"lanternpost/internal/testkit"
)

func TestPlaceSpreadsLeadersAndReplicas(t *testing.T) {
	t.Parallel()
	for machines := 3; machines <= 12; machines++ {
		for groups := 1; groups <= 64; groups++ {
			leads, holds := make([]int, machines), make([]int, machines)
			for _, places := range plan.Place(machines, groups) {
				leads[places[0]]++
				for _, place := range places {
					holds[place]++
				}
			}
			if slices.Max(leads)-slices.Min(leads) > 1 || slices.Max(holds)-slices.Min(holds) > 1 {
				t.Errorf("of %d groups, the machines lead %v and hold %v", groups, leads, holds)
			}
		}
	}
}

func TestAStoppingMachineHandsOverAndGetsItsGroupsBack(t *testing.T) {
	t.Parallel()
	c := startCluster(t, plan.Place(3, 6)...)
	allAtHome := func() bool {
		for group, places := range c.groups {
			if leader, g := c.leading(group); leader != c.machines[places[0]] || g.Status().Problems != nil {
				return false
			}
		}
		return true
	}
	testkit.Eventually(t, "an even spread", allAtHome)
	host := c.machines[0].host.Load()
	host.HandOver()
	testkit.Eventually(t, "others to lead while it still runs", func() bool {
		return !slices.ContainsFunc(host.running(), func(g *Group) bool { return g.Status().Leader <= 0 })
	})
	c.machines[0].stop()
	c.machines[0].start()
	testkit.Eventually(t, "an even spread again", allAtHome)
}
