package replica

import (
	"testing"
	"time"

	"lanternpost/inbox/internal/store/replica/core"
	"lanternpost/inbox/internal/store/replica/raftlog"
)

func TestOnlyASeatThatMakesNoProgressStalls(t *testing.T) {
	const healAfter, seconds = time.Minute, 300
	fixed := func(phase core.Phase) func(uint64) core.Member {
		return func(uint64) core.Member { return core.Member{Phase: phase} }
	}
	downFor := func(ofTen uint64) func(uint64) core.Member {
		return func(second uint64) core.Member {
			if second%10 < ofTen {
				return core.Member{}
			}
			return core.Member{Phase: core.Current, Applied: 1000 + second}
		}
	}
	for name, c := range map[string]struct {
		at    func(second uint64) core.Member
		moves bool
	}{
		"halted":             {fixed(core.Halted), true},
		"damaged":            {fixed(core.Damaged), true},
		"waiting":            {fixed(core.Waiting), true},
		"applying nothing":   {fixed(core.Current), true},
		"being copied":       {fixed(core.Copying), false},
		"mostly down":        {downFor(7), true},
		"mostly up":          {downFor(3), false},
		"working off a log":  {func(s uint64) core.Member { return core.Member{Phase: core.Recovering, Applied: 3 * s} }, false},
		"always just behind": {func(s uint64) core.Member { return core.Member{Phase: core.Recovering, Applied: 990 + s} }, true},
	} {
		var s stall
		moves, now := false, time.Now()
		for second := range uint64(seconds) {
			now = now.Add(time.Second)
			s.note(c.at(second), core.Status{Commit: 1000 + second, Earlier: 998 + second}, time.Second, healAfter, now)
			moves = moves || s.stalled && s.debt >= healAfter
		}
		if moves != c.moves {
			t.Errorf("a seat that is %s moves: %v", name, moves)
		}
	}
}

func TestAMachineRestsLongerAfterEachFailure(t *testing.T) {
	var r rest
	now := time.Now()
	for _, want := range []time.Duration{2 * time.Minute, 4 * time.Minute, 8 * time.Minute} {
		r.begin(time.Minute, now)
		if r.begin(time.Minute, now.Add(time.Second)); r.until.Sub(now) != want { // its next seat is part of the same failure
			t.Fatalf("it rests for %v, want %v", r.until.Sub(now), want)
		}
		now = r.until
	}
}

func TestAReplicaThatMayHaveTheOnlyCopyKeepsItsSeat(t *testing.T) {
	roster := raftlog.FirstRoster(0, 1, 2)
	for name, c := range map[string]struct {
		phase      core.Phase
		answer     survey
		unanswered time.Duration
		want       time.Duration
	}{
		"halted":              {core.Halted, survey{Report: Report{Answered: true}}, 0, time.Hour},
		"foreign":             {core.Foreign, survey{Report: Report{Answered: true}}, 0, 0},
		"stray":               {core.Halted, survey{Report: Report{Answered: true}, Groups: map[int]Status{0: {Stray: true}}}, 0, 0},
		"late for one survey": {core.Unreachable, survey{}, time.Second, time.Second},
		"late for all":        {core.Unreachable, survey{}, 2 * time.Hour, time.Hour},
	} {
		leader := survey{Groups: map[int]Status{0: {Roster: roster}}, Report: Report{Answered: true, Stalls: map[int][3]time.Duration{0: {2: time.Hour}}}}
		sum := Status{Roster: roster, Replicas: [3]Replica{{0, core.Current, 0}, {1, core.Current, 0}, {2, c.phase, 0}}}
		if got := stallsOf(0, sum, []survey{leader, {}, c.answer}, []time.Duration{2: c.unanswered}); got != [3]time.Duration{2: c.want} {
			t.Errorf("%s: got %v", name, got)
		}
	}
}
