package replica

import (
	"encoding/json"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/inbox/internal/store/plan"
	"lanternpost/inbox/internal/store/replica/core"
	"lanternpost/internal/testkit"
)

func TestAMachineThatHoldsNothingTakesAMapOnlyFromTwoOfItsFirstPeers(t *testing.T) {
	h := listener(Config{Chart: firstChart, Files: vfs.NewMem()})
	elsewhere := later(3, 7)
	elsewhere.Machines[2].Address = "left-out:1"
	for i, offer := range []struct {
		from  int
		chart Chart
		taken bool
	}{{1, later(2, 7), false}, {1, later(3, 7), false}, {2, later(9, 8), false}, {3, later(3, 7), false}, {2, elsewhere, false}, {2, later(3, 7), true}} {
		if h.hear(testkit.Must(json.Marshal(gossip{From: offer.from, Chart: offer.chart.Encode()}))) != offer.taken || h.Chart().IsFirst() == offer.taken {
			t.Errorf("after offer %d it has version %d", i, h.Map().Version)
		}
	}
}

func TestAMachineThatHoldsNothingTakesAMapFromMostOfItsMachines(t *testing.T) {
	chart := later(4, 7)
	chart.Map = testkit.Must(chart.Add("e:1", ""))
	elsewhere := chart
	elsewhere.Machines = slices.Clone(chart.Machines)
	elsewhere.Machines[0].Address = "left-out:1"
	for name, test := range map[string]struct {
		chart    Chart
		from     []int
		replaced []Chart
		taken    bool
	}{
		"three of five":          {chart, []int{1, 3, 4}, nil, true},
		"two of five":            {chart, []int{3, 4, 4}, nil, false},
		"it has another address": {elsewhere, []int{1, 3, 4}, nil, false},
		"it was set aside":       {chart, []int{1, 3, 4}, []Chart{later(2, 7)}, false},
	} {
		h := listener(Config{Chart: firstChart, Files: vfs.NewMem(), Replaced: test.replaced})
		for _, from := range test.from {
			h.hear(testkit.Must(json.Marshal(gossip{From: from, Chart: test.chart.Encode()})))
		}
		if h.Chart().IsFirst() == test.taken {
			t.Errorf("%s: it has version %d", name, h.Map().Version)
		}
	}
}

func TestARemovedMachineIsCalledOnlyForAWeek(t *testing.T) {
	chart, first := later(4, 7), time.Unix(2e9, 0).UTC()
	chart.Map = testkit.Must(chart.Add("e:1", ""))
	remove := func(number int, at time.Time) {
		changed := chart.Map
		changed.Machines = slices.Clone(changed.Machines)
		changed.Machines[number].State = plan.Removed
		chart.Map = dateRemovals(chart.Map, changed, at)
		chart = testkit.Must(ParseChart(chart.Encode()))
	}
	wantCalls := func(days, want int) {
		h := listener(Config{Chart: chart, Files: vfs.NewMem()})
		if got := len(h.removalNotices(first.AddDate(0, 0, days))); got != want {
			t.Errorf("after %d days it calls %d addresses, want %d", days, got, want)
		}
	}
	remove(3, first)
	wantCalls(0, 0)
	remove(4, first.Add(24*time.Hour))
	wantCalls(6, 2)
	wantCalls(7, 1)
	wantCalls(8, 0)
}

func TestReplicasShowWhoseAMapIs(t *testing.T) {
	chart := later(2, 7)
	chart.Disks = [][3]uint64{{}, {11, 13, 0}}
	for name, test := range map[string]struct {
		origin   uint64
		founders [3]uint64
		theirs   bool
	}{
		"a founder":                      {8, [3]uint64{11, 0, 0}, true},
		"a refilled one":                 {8, [3]uint64{11, 13, 2}, true},
		"one that was restored late":     {8, [3]uint64{0, 0, 15}, true},
		"another restore of that backup": {8, [3]uint64{0, 17, 0}, false},
		"refilled by that other restore": {8, [3]uint64{19, 17, 2}, false},
		"another store":                  {9, [3]uint64{}, false},
	} {
		held := Holdings{replicas: map[int]core.Identity{1: {Bound: true, Origin: test.origin, Founders: test.founders}}}
		if theirs, anothers := held.Judge(chart); theirs != test.theirs || anothers == test.theirs {
			t.Errorf("%s: it is theirs: %v, and another's: %v", name, theirs, anothers)
		}
	}
}

func TestTheInboxsAddressTellsAMachineOnlyOfItsOwnRemoval(t *testing.T) {
	for own, want := range map[plan.Machine]uint64{
		{Address: "a:1", State: plan.Removed}: 3, {Address: "a:1", State: plan.Active}: 2, {Address: "original:1", State: plan.Removed}: 2,
	} {
		h, told := listener(Config{Chart: later(2, 7), Files: vfs.NewMem()}), later(3, 7)
		told.Machines[0], told.Machines[3].State, told.Seats = own, plan.Active, []plan.Seats{{3, 1, 2}, {3, 1, 2}}
		if h.hearPublished(testkit.Must(json.Marshal(gossip{From: 1, Chart: told.Encode()}))); h.Map().Version != want {
			t.Errorf("told of %+v, it has version %d", own, h.Map().Version)
		}
	}
}
