package weights

import (
	"os"
	"testing"

	"lanternpost/internal/testkit"
)

func TestTheCauseThatIsNamedIsTheOneThatHoldsTheWeightBack(t *testing.T) {
	n := newNetwork().crowd(6, 8)
	set := func(r *testRelay, mbit float64) *testRelay {
		r.Bandwidth = int64(mbit * 1e6)
		return r
	}
	cases := map[*testRelay]string{
		set(n.add(6.4, false, true), 6.5):  HeldByReserve,
		set(n.add(2.5, false, false), 2.7): "",
		set(n.add(2.7, false, false), 2.7): HeldByClaim,
		set(n.add(9, false, false), 2.7):   HeldByClaim,
	}
	n.run(t, 3)
	for r, want := range cases {
		if s := n.state.Explain(r.ID); s.HeldBy != want {
			t.Errorf("want %q, got %+v", want, s)
		}
	}
}

func TestTheReserveIsNotBlamedForWeightsThatExceedTheCapacity(t *testing.T) {
	n := newNetwork().crowd(12, 20)
	n.run(t, 1)
	newcomer := n.add(20, true, false)
	n.run(t, 20)
	if s := n.state.Explain(newcomer.ID); n.state.Lookup(newcomer.ID).Limit != byReserve || s.Weight <= s.CapacityKbit || s.HeldBy != "" {
		t.Errorf("got %+v", s)
	}
}

func TestAWeightThatAFailedRoundStopsIsNotBlamedOnTheGrowthLimit(t *testing.T) {
	n := newNetwork().crowd(30, 50)
	n.run(t, 1)
	newcomer := n.add(50, false, false)
	n.run(t, 1)
	newcomer.failed = 300
	if n.run(t, 1); n.state.Explain(newcomer.ID).HeldBy != HeldByService {
		t.Errorf("got %+v", n.state.Explain(newcomer.ID))
	}
}

func TestAMiddleOnlyIsToldWhy(t *testing.T) {
	n := newNetwork().crowd(60, 50)
	cases := map[*testRelay]string{
		n.relays[0]: "", n.relays[1]: MiddleOnlyBySide, n.relays[2]: MiddleOnlyByChoice, n.add(2, true, false): MiddleOnlyBySpeed,
	}
	n.run(t, 1)
	n.relays[1].WillEnter, n.relays[1].WillExit = true, false
	n.run(t, 1)
	for r, want := range cases {
		if s := n.state.Explain(r.ID); s.MiddleOnly != want {
			t.Errorf("want %q, got %+v", want, s)
		}
	}
}

func TestAFailingExitIsNotToldThatItIsSlow(t *testing.T) {
	n := newNetwork()
	for range 3 {
		n.add(50, true, false)
		n.add(50, false, false)
		n.add(20, false, true)
	}
	failing := n.add(3, false, true)
	n.run(t, 1)
	if s := n.state.Explain(failing.ID); s.MiddleOnly != "" || !s.EndOnly {
		t.Errorf("while it works, it is a scarce exit and no middle: %+v", s)
	}
	failing.failed = 1000
	n.run(t, 12)
	if s := n.state.Explain(failing.ID); s.MiddleOnly != MiddleOnlyByService || s.EndOnly {
		t.Errorf("got %+v", s)
	}
}

func TestAStateOfVersion3StillOpens(t *testing.T) {
	var s State
	if err := s.UnmarshalBinary(testkit.Must(os.ReadFile("testdata/state-v3"))); err != nil {
		t.Fatal(err)
	}
	r := s.Records
	if s.Epoch != 5 || len(r) != 30 || r[0].MeasuredKbit != 50_000 || r[0].CapacityKbit != 10_000 || r[1].Service.CeilingKbit == 0 ||
		r[2].ListedEpoch != 2 || r[3].EntryShare == 0 || r[29].FullMiddle != 50_000 || r[29].Age != SeniorAge {
		t.Errorf("got %+v", s)
	}
}
