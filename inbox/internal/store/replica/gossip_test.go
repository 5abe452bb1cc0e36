package replica

import (
	"encoding/json"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/inbox/internal/store/plan"
	"lanternpost/inbox/internal/store/replica/core"
	"lanternpost/inbox/internal/store/replica/mesh"
	"lanternpost/internal/testkit"
)

var firstChart = FirstChart(testkit.Must(plan.First([]plan.Machine{{Address: "a:1"}, {Address: "b:1"}, {Address: "c:1"}}, 2)))

// listener is a host that only hears gossip.
func listener(c Config) *Host {
	c.Rosters, c.KeepChart = "rosters", func(Chart) error { return nil }
	h := &Host{config: c, mesh: new(mesh.Mesh), saved: testkit.Must(c.recall())}
	h.known.Store(h.saved)
	return h
}

func later(version, origin uint64, roll ...uint64) Chart {
	c := firstChart
	c.Map = testkit.Must(c.Add("d:1", ""))
	c.Version, c.Origins, c.Roll = version, []uint64{99, origin + 1}, roll // the first shard has begun anew
	return c
}

// tellOfAMove reports whether the host has taken the roster. One machine tells it, and a second only if it has its first map.
func tellOfAMove(h *Host, chart Chart, notice core.Notice) bool {
	tellers := []int{1}
	if h.Chart().IsFirst() {
		tellers = []int{1, 2}
	}
	for _, from := range tellers {
		h.hear(testkit.Must(json.Marshal(gossip{From: from, Chart: chart.Encode(), Notices: map[int]core.Notice{1: notice}})))
	}
	return h.known.Load().notices[1] == notice
}

func TestAMachineTakesOnlyItsOwnStoresMapAndRosters(t *testing.T) {
	moved, other := core.Notice{Roster: firstChart.firstRoster(1).Moved(1, 3)}, later(2, 7)
	other.First = []plan.Seats{{0, 1, 2}, {0, 1, 2}}
	for name, test := range map[string]struct {
		own, told Chart
		restore   *Restore
		taken     bool
	}{
		"a first map takes any":         {firstChart, later(5, 7), nil, true},
		"other first seats":             {firstChart, other, nil, false},
		"a later map":                   {later(2, 7), later(3, 7), nil, true},
		"an earlier map":                {later(3, 7), later(2, 7), nil, true},
		"another store's":               {later(2, 7), later(9, 8), nil, false},
		"another restore's":             {later(2, 7, 11), later(9, 7, 13), nil, false},
		"the store before a restore":    {firstChart, later(9, 7), &Restore{Origin: 8}, false},
		"the restored store":            {firstChart, later(2, 8, 11, 13), &Restore{Origin: 8, Roll: []uint64{13}}, true},
		"the same backup, restored ago": {firstChart, later(9, 8, 11), &Restore{Origin: 8, Roll: []uint64{13}}, false},
	} {
		h, want := listener(Config{Chart: test.own, Restore: test.restore, Files: vfs.NewMem()}), test.own.Version
		if test.taken {
			want = max(want, test.told.Version)
		}
		if taken := tellOfAMove(h, test.told, moved); taken != test.taken || h.Map().Version != want {
			t.Errorf("%s: the roster is taken: %v, and the map has version %d", name, taken, h.Map().Version)
		}
	}
}

func TestRostersThatComeWithoutAMapAreIgnored(t *testing.T) {
	h := listener(Config{Chart: firstChart, Files: vfs.NewMem()})
	told := gossip{From: 1, Notices: map[int]core.Notice{1: {Roster: firstChart.firstRoster(1).Moved(1, 3)}}}
	if !h.hear(testkit.Must(json.Marshal(told))) || len(h.known.Load().notices) > 0 {
		t.Error("it has taken one, or refused the machine")
	}
}

func TestARosterOutlastsAPowerCutAndNeverGoesBack(t *testing.T) {
	disk, chart := emptyDisk(), later(2, 7)
	h, first := listener(Config{Chart: firstChart, Files: disk}), core.Notice{Roster: firstChart.firstRoster(1).Moved(1, 3)}
	second, settled := core.Notice{Roster: first.Roster.Moved(2, 1)}, core.Notice{Roster: first.Roster.Moved(2, 1), Settled: true}
	if !tellOfAMove(h, chart, second) || !tellOfAMove(h, chart, settled) || h.save() != nil {
		t.Fatal("it has not kept the news")
	}
	h = listener(Config{Chart: chart, Files: disk.image(0)})
	if tellOfAMove(h, chart, first) || tellOfAMove(h, chart, second) || h.known.Load().notices[1] != settled {
		t.Errorf("it has gone back to %+v", h.known.Load().notices)
	}
}

func FuzzGossip(f *testing.F) {
	h := listener(Config{Chart: firstChart, Files: vfs.NewMem()})
	tellOfAMove(h, later(2, 7), core.Notice{Roster: firstChart.firstRoster(1).Moved(1, 3)})
	f.Add(h.introduce())
	f.Fuzz(func(t *testing.T, told []byte) {
		h := listener(Config{Self: 2, Chart: firstChart, Files: vfs.NewMem()})
		h.hear(told)
		for group := range firstChart.First {
			for _, machine := range machinesOf(h.known.Load().roster(group)) {
				if h.Reaches(machine); h.Address(machine) == "" {
					t.Error("a seat's machine has no name")
				}
			}
		}
		if _, err := ParseChart(h.Chart().Encode()); err != nil || len(h.Map().Machines) < 3 {
			t.Errorf("it has taken a map that it cannot keep: %v", err)
		}
	})
}
