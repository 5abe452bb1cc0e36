package replica

import (
	"strings"
	"testing"

	"lanternpost/inbox/internal/store/replica/core"
	"lanternpost/internal/testkit"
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

func TestASurveyBelievesOnlyThoseWhoCanKnow(t *testing.T) {
	t.Parallel()
	const current, foreign, gone, halted = core.Current, core.Foreign, core.Unreachable, core.Halted
	host := startCluster(t).machines[0].host.Load()
	for want, views := range map[[3]core.Phase][][3]core.Phase{
		{current, current, gone}:    {{current, current, current}, {current, current, current}},
		{foreign, current, current}: {{core.Waiting, foreign, foreign}, {foreign, current, current}, {foreign, current, current}},
		{halted, current, current}:  {{halted, gone, gone}, {gone, current, current}, {gone, current, current}},
	} {
		answers := make([]survey, 3)
		for from, v := range views {
			answers[from].Groups = map[int]Status{0: {Replicas: [3]Replica{{0, v[0], 0}, {1, v[1], 0}, {2, v[2], 0}}}}
		}
		got := host.combine(0, answers)
		if got.Replicas != [3]Replica{{0, want[0], 0}, {1, want[1], 0}, {2, want[2], 0}} || want[0] != halted && len(got.Problems) != 1 {
			t.Errorf("got %v, want %v", got, want)
		}
	}
}

func TestNoReplicaIsCalledBothCatchingUpAndUnreachable(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	host := c.machines[0].host.Load()
	expect := func(want core.Phase, views ...core.Phase) {
		t.Helper()
		answers, problems := make([]survey, 3), map[core.Phase]Problem{core.Copying: host.catchingUp(2), core.Unreachable: host.silence(2)}
		for from, phase := range views {
			answers[from].Groups = map[int]Status{0: {Replicas: [3]Replica{{0, core.Current, 0}, {1, core.Current, 0}, {2, phase, 0}}, Problems: []Problem{problems[phase]}}}
		}
		if got := host.combine(0, answers); got.Replicas[2].Phase != want || len(got.Problems) != 1 || got.Problems[0].What != problems[want].What {
			t.Errorf("%v gave %v, with %v", views, got.Replicas[2].Phase, got.Problems)
		}
	}
	testkit.Eventually(t, "a link", func() bool { return host.mesh.Trouble(2) == nil })
	expect(core.Copying, core.Copying, core.Copying)
	expect(core.Copying, core.Copying, core.Unreachable)
	expect(core.Copying, core.Unreachable, core.Copying, core.Copying)
	c.machines[2].stop()
	testkit.Eventually(t, "no link", func() bool { return host.mesh.Trouble(2) != nil })
	expect(core.Unreachable, core.Copying, core.Copying)
}

func TestASurveyTakesNoSideBetweenTwoStores(t *testing.T) {
	t.Parallel()
	got := startCluster(t).machines[0].host.Load().combine(0, []survey{
		{Groups: map[int]Status{0: {Replicas: [3]Replica{{Phase: core.Waiting}, {Phase: core.Foreign}}}}},
		{Groups: map[int]Status{0: {Replicas: [3]Replica{{Phase: core.Foreign}, {Phase: core.Current}}}}},
		{},
	})
	if got.Replicas[0].Phase != core.Foreign || got.Replicas[1].Phase != core.Foreign {
		t.Errorf("got %v", got)
	}
}
