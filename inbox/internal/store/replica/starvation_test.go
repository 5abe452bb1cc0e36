package replica

import (
	"encoding/json"
	"testing"
	"testing/synctest"
	"time"

	"lanternpost/inbox/internal/store/plan"
	"lanternpost/inbox/internal/store/replica/core"
	"lanternpost/internal/testkit"
)

func TestOnlyAMachineThatMostlyLagsIsStarvedAndThenForEverLonger(t *testing.T) {
	var s starvation
	now := time.Now()
	pass := func(length time.Duration, lagging, among int, want plan.Speed) {
		t.Helper()
		for i := range int(length / time.Second) {
			now = now.Add(time.Second)
			s.note(uint64(min(1, max(0, lagging-i%among))), now)
		}
		if s.speed() != want {
			t.Fatalf("its speed is %d, want %d", s.speed(), want)
		}
	}
	pass(time.Hour, 2, 5, plan.Quick)
	pass(2*laggingDebt, 1, 1, plan.Lagging)
	pass(2*laggingDebt, 0, 1, plan.Quick)
	s.note(1, now.Add(time.Hour)) // a pause
	now = now.Add(time.Hour)
	pass(time.Second, 1, 1, plan.Quick)
	for _, rest := range []time.Duration{firstRest, 2 * firstRest, 4 * firstRest} {
		pass(2*starvedDebt, 9, 10, plan.Starved)
		pass(rest-time.Minute, 0, 1, plan.Starved)
		pass(2*time.Minute, 0, 1, plan.Quick)
	}
	pass(2*longestRest, 0, 1, plan.Quick)
	pass(starvedDebt, 1, 1, plan.Starved)
	pass(firstRest, 0, 1, plan.Quick)
}

func TestAMachineThatKeepsSourcesWaitingIsStarvedWithinSeconds(t *testing.T) {
	for name, c := range map[string]struct {
		heldUp uint64
		spell  time.Duration // in each ten seconds
		want   plan.Speed
	}{"harm": {0b10, 7 * time.Second, plan.Starved}, "another shard's waits": {0b01, 7 * time.Second, plan.Lagging}, "stalls": {0b10, 4 * time.Second, plan.Quick}} {
		s := starvation{notedAt: time.Now()}
		s.heldUp.Store(c.heldUp)
		for passed := time.Duration(0); passed < 20*time.Second; passed += core.Tick {
			var lags uint64
			if passed%(10*time.Second) < c.spell {
				lags = 0b10
			}
			s.note(lags, s.notedAt.Add(core.Tick))
		}
		if s.speed() != c.want {
			t.Errorf("after %s its speed is %d, want %d", name, s.speed(), c.want)
		}
	}
}

func TestAMachineReportsItsSpeedOnceOneOfItsReplicasLags(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := &Host{seats: make([]seat, 2)}
		h.known.Store(new(knowledge))
		for i := range h.seats {
			g := &Group{host: h}
			g.status.Store(new(sighting))
			h.seats[i].group.Store(g)
		}
		go h.tick(t.Context())
		expectAfter := func(length time.Duration, want plan.Speed) {
			t.Helper()
			time.Sleep(length + time.Second)
			var sent survey
			testkit.Must(0, json.Unmarshal(testkit.Must(json.Marshal(survey{Report: h.report()})), &sent))
			if sent.Report.Speed != want {
				t.Fatalf("it reports the speed %d, want %d", sent.Report.Speed, want)
			}
		}
		expectAfter(starvedDebt, plan.Quick)
		h.seats[1].group.Load().status.Store(&sighting{Status: core.Status{Lags: true}})
		expectAfter(laggingDebt, plan.Lagging)
		expectAfter(starvedDebt-laggingDebt, plan.Starved)
		if h.Relieved() {
			t.Fatal("it counts as relieved while it has replicas")
		}
		for i := range h.seats {
			h.seats[i].group.Store(nil)
		}
		if expectAfter(firstRest/2, plan.Starved); !h.Relieved() {
			t.Fatal("it would take its share of the sources again")
		}
		if expectAfter(firstRest/2, plan.Quick); h.Relieved() {
			t.Fatal("it never takes its share of the sources again")
		}
	})
}
