package replica

import (
	"strings"
	"testing"

	"lanternpost/inbox/internal/store/replica/core"
	"lanternpost/internal/lab/testkit"
)

func TestASurveyShowsGroupsThatAreElsewhere(t *testing.T) {
	t.Parallel()
	c := startCluster(t, [3]int{0, 1, 2}, [3]int{1, 2, 3})
	await := func(what string, holds func(Status) bool) {
		testkit.Eventually(t, what, func() bool { return holds(c.machines[0].host.Load().Survey(t.Context())[1]) })
	}
	await("a clean status", func(s Status) bool {
		return s.Leader > 0 && s.Problems == nil && s.Replicas == [3]Replica{{1, core.Current, 0}, {2, core.Current, 0}, {3, core.Current, 0}}
	})
	c.machines[2].stop()
	c.machines[3].stop()
	await("the last replica's word", func(s Status) bool {
		return s.Leader < 0 && s.Replicas[0].Phase == core.Current && s.Replicas[2].Phase == core.Unreachable && len(s.Problems) == 2
	})
	c.machines[1].stop()
	await("a remedy for each", func(s Status) bool {
		return len(s.Problems) == 3 && strings.Contains(s.Problems[0].Remedy, "start that machine")
	})
}
