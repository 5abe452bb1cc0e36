package replica

import (
	"testing"
	"time"

	"lanternpost/inbox/internal/store/plan"
	"lanternpost/inbox/internal/store/replica/core"
)

func TestARetiredReplicaIsNoProblemUntilAnotherStoreHasItsSeat(t *testing.T) {
	const origin = 7
	chart := FirstChart(plan.Map{Version: 1, Machines: make([]plan.Machine, 4), Seats: []plan.Seats{{0, 1, 2}}})
	moved := chart.firstRoster(0).Moved(1, 3)
	h := &Host{seats: make([]seat, 1)}
	g := &Group{host: h}
	g.status.Store(&sighting{Status: core.Status{Roster: moved, Origin: origin}})
	h.seats[0].group.Store(g)
	for name, c := range map[string]struct {
		notices  map[int]core.Notice
		age      time.Duration
		problems int
	}{
		"no notice yet":      {nil, 0, 0},
		"no notice for long": {nil, 2 * retellEvery, 1},
		"its own store's":    {map[int]core.Notice{0: {Roster: moved, Origin: origin}}, 2 * retellEvery, 0},
		"another store's":    {map[int]core.Notice{0: {Roster: moved, Origin: origin + 1}}, 0, 1},
	} {
		g.view.Store(&view{View: core.View{Roster: moved, Retired: true}, since: time.Now().Add(-c.age)})
		if h.known.Store(&knowledge{Chart: chart, notices: c.notices}); len(h.leftovers()) != c.problems {
			t.Errorf("with %s, got %v", name, h.leftovers())
		}
	}
}
