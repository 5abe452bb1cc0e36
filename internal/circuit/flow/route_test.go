package flow

import (
	"slices"
	"testing"
	"time"

	"lanternpost/internal/circuit/split"
	"lanternpost/internal/transport/cell"
)

// framesOf returns the cells in which a new stream sends one write.
func framesOf(size int, joins ...int) (cells []*cell.Cell) {
	var s Stream
	s.Init(&Memory{Cells: &cell.Pool{Limit: 10_000}}, time.Second)
	for _, slot := range joins {
		s.Joined(0, slot)
	}
	s.Write(time.Second, make([]byte, size))
	for c := s.Next(time.Second, true); c != nil; c = s.Next(time.Second, true) {
		cells = append(cells, c)
	}
	return cells
}

func TestUntimedChatTakesOneLeg(t *testing.T) {
	if route := split.Route(framesOf(100)[0].Route); route.Ranked() || route.Copies() != 1 {
		t.Errorf("before any join, the route is %08b", route)
	}
	if route := split.Route(framesOf(100, 2, 0, 3)[0].Route); !route.Ranked() || route.Copies() != 1 || route.Rank(0) != 2 {
		t.Errorf("after slot 2 joined first, the route is %08b", route)
	}
}

func TestChatTakesTheNearLegs(t *testing.T) {
	for name, test := range map[string]struct {
		roundTrip     time.Duration
		busy, answers bool
		want          [split.Legs]int
	}{
		"in turn":               {100 * time.Millisecond, false, false, [split.Legs]int{80, 50, 0, 40}},
		"the fastest tier's":    {100 * time.Millisecond, true, false, [split.Legs]int{0, 0, 0, 170}},
		"the peer's":            {100 * time.Millisecond, false, true, [split.Legs]int{170, 0, 0, 0}},
		"only the very nearest": {500 * time.Millisecond, false, false, [split.Legs]int{0, 170, 0, 0}},
	} {
		s := Stream{Answers: test.answers, legs: legs{roundTrip: test.roundTrip}, send: sender{busy: test.busy}}
		for slot, ms := range [split.Legs]int{22, 20, 90, 30} {
			s.legs.each[slot].floor.Add(time.Second, time.Duration(ms)*time.Millisecond, legSpan)
		}
		var turns [split.Legs]int
		for range 170 {
			turns[s.route(time.Second, false, false).Rank(0)]++
		}
		if turns != test.want {
			t.Errorf("%s: the legs had %v turns", name, turns)
		}
	}
}

func TestOnlyAShortWriteTakesAShortFrame(t *testing.T) {
	for size, want := range map[int][]int{
		117: {shortFrame}, 118: {halfFrame}, MaxSegment: {fullFrame}, MaxSegment + 1: {fullFrame, halfFrame},
	} {
		var got []int
		for _, c := range framesOf(size) {
			got = append(got, c.Len())
		}
		if !slices.Equal(got, want) {
			t.Errorf("%d bytes went in frames of %v", size, got)
		}
	}
}

func TestTheRelayChoosesAmongLegsThatAreAllNew(t *testing.T) {
	p := newPath()
	for slot := range split.Legs {
		p.from.ForgetLeg(slot)
	}
	if route := p.from.route(p.now, false, false); route.Ranked() {
		t.Errorf("the route is %08b", route)
	}
}
