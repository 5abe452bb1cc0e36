package plan

import (
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"
)

const healAfter = 10 * time.Minute

type failer interface{ Fatalf(string, ...any) }

// world carries out a map's wishes, as the shards do.
type world struct {
	Map
	shards []Shard
	silent map[int]time.Duration
	full   map[int]bool
	speeds map[int]Speed
	moved  int
}

func newWorld(m Map) *world {
	w := &world{Map: m, silent: map[int]time.Duration{}, full: map[int]bool{}, speeds: map[int]Speed{}}
	for _, seats := range m.Seats {
		w.shards = append(w.shards, Shard{Seats: seats, Current: [3]bool{true, true, true}})
	}
	return w
}

func (w *world) view() View {
	v := View{Reports: map[int]Report{}, HealAfter: healAfter}
	unheard := make([]time.Duration, len(w.Machines))
	for number := range w.Machines {
		if unheard[number] = w.silent[number]; unheard[number] == 0 {
			v.Reports[number] = Report{unheard, w.full[number], w.speeds[number]}
		}
	}
	for _, shard := range w.shards {
		current := 0
		for seat, number := range shard.Seats {
			if shard.Current[seat] = shard.Current[seat] && v.hears(number); shard.Current[seat] {
				current++
			}
		}
		if current < 2 {
			shard = Shard{}
		}
		v.Shards = append(v.Shards, shard)
	}
	return v
}

// plan runs a round, and checks each move against the rules.
func (w *world) plan(t failer) []Move {
	v := w.view()
	next, moves := Next(w.Map, v)
	receives := map[int]int{}
	for _, shard := range v.Shards {
		for seat, number := range shard.Seats {
			if shard != (Shard{}) && !shard.Current[seat] {
				receives[number]++
			}
		}
	}
	for i, m := range moves {
		shard := v.Shards[m.Shard]
		stayers := []int{shard.Seats[(m.Seat+1)%3], shard.Seats[(m.Seat+2)%3]}
		switch {
		case !shard.Current[(m.Seat+1)%3] || !shard.Current[(m.Seat+2)%3]:
			t.Fatalf("%+v leaves fewer than two current copies", m)
		case receives[m.To] > 3 || receives[m.To] > 0 && m.Reason != Healing || w.full[m.To] || !v.hears(m.To) || next.Machines[m.To].State != Active:
			t.Fatalf("%+v goes to a machine that cannot take it", m)
		case next.IsZoned() && next.sharesZone(m.To, stayers):
			t.Fatalf("%+v puts two copies in a zone", m)
		case m.Reason == Healing && w.silent[m.From] < healAfter && w.Machines[m.From].stays():
			t.Fatalf("%+v heals too soon", m)
		case m.Reason != Healing && slices.ContainsFunc(v.Shards, func(s Shard) bool { return slices.ContainsFunc(s.Seats[:], func(n int) bool { return !v.hears(n) }) }):
			t.Fatalf("%+v is planned while a machine is silent", m)
		case slices.ContainsFunc(moves[:i], func(other Move) bool { return other.Shard == m.Shard || other.Reason > m.Reason }):
			t.Fatalf("the moves %+v are out of order, or two are in a shard", moves)
		}
		receives[m.To]++
	}
	for number, machine := range next.Machines {
		if machine.State == Removed && w.held(number, 3) > 0 {
			t.Fatalf("machine %d is removed with a seat", number)
		}
	}
	rested := next
	for range 10 {
		rested, _ = Next(rested, v)
	}
	if again, _ := Next(rested, v); next.check() != nil || again.Version != rested.Version {
		t.Fatalf("%v is not valid (%v), or wavers for ever", next, next.check())
	}
	w.Map = next
	return moves
}

// advance fills a shard's newcomer, or else begins its move.
func (w *world) advance(number int) {
	shard := &w.shards[number]
	for seat, machine := range shard.Seats {
		if wanted := w.Seats[number][seat]; !shard.Current[seat] && w.silent[machine] == 0 {
			shard.Current[seat] = true
		} else if wanted != machine && shard.Current[(seat+1)%3] && shard.Current[(seat+2)%3] {
			shard.Seats[seat], shard.Current[seat] = wanted, false
			w.moved++
		}
	}
}

func (w *world) settle(t failer) {
	for rounds, quiet := 0, 0; quiet < 3; rounds++ {
		if quiet++; len(w.plan(t)) > 0 {
			quiet = 0
		}
		if rounds > 20*len(w.shards)+20 {
			t.Fatalf("the moves never end: %v", w.Map)
		}
		for shard := range w.shards {
			w.advance(shard)
		}
	}
}

// held counts a machine's seats among the first few of each shard.
func (w *world) held(number, among int) (count int) {
	for _, shard := range w.shards {
		if slices.Contains(shard.Seats[:among], number) {
			count++
		}
	}
	return count
}

func (w *world) must(t *testing.T) func(Map, error) {
	return func(m Map, err error) {
		if w.Map = m; err != nil {
			t.Fatal(err)
		}
	}
}

func (w *world) wantSeats(t *testing.T, want ...int) {
	t.Helper()
	w.settle(t)
	for number, seats := range want {
		if w.held(number, 3) != seats {
			t.Fatalf("machine %d has %d seats, want %d: %v", number, w.held(number, 3), seats, w.shards)
		}
	}
}

func TestAnInboxGrowsToSixAndShrinksToThree(t *testing.T) {
	for _, zones := range []string{"---", "ewn"} {
		w := newWorld(first(t, zones, 24))
		for number, zone := range zones {
			w.must(t)(w.Add(address(3+number), strings.Trim(string(zone), "-")))
		}
		w.wantSeats(t, 12, 12, 12, 12, 12, 12)
		for number := range 6 {
			if w.held(number, 1) != 4 || w.moved > 40 {
				t.Errorf("zones %s: machine %d leads %d shards after %d moves, want 4 after about 36", zones, number, w.held(number, 1), w.moved)
			}
		}
		for number := range 3 {
			w.must(t)(w.Remove(address(number)))
		}
		w.wantSeats(t, 0, 0, 0, 24, 24, 24)
		for number := range 3 {
			if w.Machines[number].State != Removed || w.held(3+number, 1) < 7 {
				t.Errorf("zones %s: %v", zones, w.Map)
			}
		}
	}
}

func TestAMachineIsReplacedOnlyOnceItIsGone(t *testing.T) {
	w := newWorld(first(t, "----", 24))
	w.silent[1] = healAfter - 1
	w.wantSeats(t, 18, 18, 18, 18)
	w.silent[1]++
	w.wantSeats(t, 24, 0, 24, 24)
	delete(w.silent, 1)
	w.wantSeats(t, 18, 18, 18, 18)
}

func TestAStarvedMachinesCopiesGoToQuickOnesInItsZone(t *testing.T) {
	w := newWorld(first(t, "eeewwwnnn", 24))
	w.speeds[0] = Lagging
	w.wantSeats(t, 8, 8, 8, 8, 8, 8)
	w.speeds[0] = Starved
	w.wantSeats(t, 0, 12, 12, 8, 8, 8)
	w.speeds[1] = Starved // the last cannot take all
	w.wantSeats(t, 4, 4, 16, 8, 8, 8)
	w.speeds[2] = Starved // as in a distant zone
	w.wantSeats(t, 8, 8, 8, 8, 8, 8)
	w.speeds[1], w.speeds[2] = Lagging, Lagging
	w.wantSeats(t, 8, 8, 8, 8, 8, 8)
}

func TestAStarvedMachineTakesCopiesOnlyAsTheLastResort(t *testing.T) {
	w := newWorld(first(t, "----", 24))
	w.speeds[0] = Starved
	w.wantSeats(t, 0, 24, 24, 24)
	w.silent[1] = healAfter
	w.wantSeats(t, 24, 0, 24, 24)
	delete(w.silent, 1)
	w.wantSeats(t, 0, 24, 24, 24)
	clear(w.speeds)
	w.wantSeats(t, 18, 18, 18, 18)
}

func TestALostZoneWaitsForAThird(t *testing.T) {
	w := newWorld(first(t, "eewwnn", 24))
	w.silent[4], w.silent[5] = healAfter, healAfter
	w.wantSeats(t, 12, 12, 12, 12, 12, 12)
	w.must(t)(w.Add(address(6), "s"))
	w.settle(t)
	if w.held(4, 3)+w.held(5, 3) != 0 || w.held(6, 3) != 24 {
		t.Fatalf("the new zone has not taken the lost one's seats: %v", w.shards)
	}
}

func TestOneMachinesWordDoesNotMakeAnotherGone(t *testing.T) {
	long, short := Report{Unheard: []time.Duration{3: time.Hour}}, Report{Unheard: []time.Duration{3: time.Second}}
	for want, reports := range map[bool]map[int]Report{false: {0: long, 1: short, 2: {}}, true: {0: long, 1: long, 2: short}} {
		if got := (View{Reports: reports, HealAfter: healAfter}).IsGone(3); got != want {
			t.Errorf("gone is %v after %v", got, reports)
		}
	}
}

func TestAnEvenInboxBeginsAtRest(t *testing.T) {
	for _, zones := range []string{"---", "----", "------", "ewn", "ewne", "ewns", "eewwnn", "ewnewn", "eeewwwnnn"} {
		for _, shards := range []int{1, 6, 24, 64} {
			w := newWorld(first(t, zones, shards))
			if w.settle(t); w.moved > 0 {
				t.Errorf("zones %s with %d shards begin with %d moves", zones, shards, w.moved)
			}
		}
	}
}

func TestAnyHistoryKeepsTheRulesAndEndsWhole(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		w := newWorld(first(t, rapid.SampledFrom([]string{"---", "-----", "ewn", "ewnse", "eewwnn"}).Draw(t, "zones"), rapid.IntRange(1, 24).Draw(t, "shards")))
		machine := func() int { return rapid.IntRange(0, len(w.Machines)-1).Draw(t, "machine") }
		zone := func() string { return rapid.SampledFrom([]string{"", "e", "w", "n", "s"}).Draw(t, "zone") }
		t.Repeat(map[string]func(*rapid.T){
			"add":    func(*rapid.T) { w.Map, _ = w.Add(address(len(w.Machines)), zone()) },
			"remove": func(*rapid.T) { w.Map, _ = w.Remove(address(machine())) },
			"zone":   func(*rapid.T) { w.Map, _ = w.SetZone(address(machine()), zone()) },
			"fill":   func(*rapid.T) { w.full[machine()] = rapid.Bool().Draw(t, "full") },
			"starve": func(*rapid.T) {
				w.speeds[machine()] = rapid.SampledFrom([]Speed{Quick, Lagging, Starved}).Draw(t, "speed")
			},
			"silence": func(*rapid.T) {
				w.silent[machine()] = rapid.SampledFrom([]time.Duration{0, time.Second, healAfter}).Draw(t, "for")
			},
			"return": func(*rapid.T) { clear(w.silent) },
			"advance": func(*rapid.T) {
				for _, shard := range rapid.SliceOf(rapid.IntRange(0, len(w.shards)-1)).Draw(t, "shards") {
					w.advance(shard)
				}
			},
			"": func(t *rapid.T) { w.plan(t) },
		})
		clear(w.silent)
		clear(w.full)
		w.settle(t)
		clear(w.speeds)
		w.settle(t)
		var held []int
		for number, m := range w.Machines {
			if m.State == Active {
				held = append(held, w.held(number, 3))
			} else if m.State != Removed {
				t.Fatalf("machine %d is still %s", number, m.State)
			}
		}
		if !w.IsZoned() && slices.Max(held)-slices.Min(held) > 2 {
			t.Fatalf("the seats are uneven: %v", held)
		}
		for _, s := range w.shards {
			if w.IsZoned() && (w.sharesZone(s.Seats[0], s.Seats[1:]) || w.sharesZone(s.Seats[1], s.Seats[2:])) {
				t.Fatalf("two of %v are in a zone: %v", s.Seats, w.Machines)
			}
		}
	})
}

func TestACopyThatAFullDiskHasStoppedMoves(t *testing.T) {
	w := newWorld(first(t, "----", 4))
	w.settle(t)
	stuck := w.shards[0].Seats[2]
	w.shards[0].Current[2], w.full[stuck] = false, true
	if moves := w.plan(t); moves != nil {
		t.Fatalf("a copy that is catching up has the moves %+v", moves)
	}
	w.shards[0].Stopped[2] = true
	if moves := w.plan(t); len(moves) != 1 || moves[0].From != stuck || moves[0].Reason != Unblocking {
		t.Fatalf("the moves are %+v", moves)
	}
	if w.full[stuck] = false; w.plan(t) != nil {
		t.Error("a copy moves that has stopped for another cause")
	}
}

func TestACopyGoesOnlyWhereItCanStart(t *testing.T) {
	const spare = 3
	for name, c := range map[string]struct {
		target         Target
		cutOff         bool
		heals, balance bool
	}{
		"with room":       {target: Target{Room: 20}, heals: true, balance: true},
		"without room":    {target: Target{Room: 9}},
		"whose disk died": {target: Target{Room: 20, Failing: true}},
		"that is blocked": {target: Target{Room: 20, Blocked: []int{0, 1}}},
		"that is cut off": {target: Target{Room: 20}, cutOff: true},
		"that is resting": {target: Target{Room: 20, Rest: time.Second}, heals: true},
	} {
		w := newWorld(first(t, "---", 2))
		w.must(t)(w.Add(address(spare), ""))
		v := w.view()
		v.Targets, v.Shards[0].Bytes, v.Shards[1].Bytes = map[int]Target{spare: c.target}, 10, 10
		if c.cutOff {
			v.Reports[spare] = Report{Unheard: []time.Duration{time.Second, time.Second}}
		}
		if _, moves := Next(w.Map, v); len(moves) > 0 != c.balance {
			t.Errorf("for balance, a machine %s gets %+v", name, moves)
		}
		v.Shards[0].Current[2], v.Shards[0].Stalled[2] = false, healAfter
		if _, moves := Next(w.Map, v); (len(moves) > 0 && moves[0].Reason == Healing) != c.heals {
			t.Errorf("for a stalled seat, a machine %s gets %+v", name, moves)
		}
	}
}
