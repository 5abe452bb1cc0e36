package check

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	. "lanternpost/lab/journal"
)

func TestEachPlantedFaultOfAReplicaIsFound(t *testing.T) {
	second := func(n int) time.Time { return time.Unix(1000+int64(n), 0) }
	at := func(n int, e Event) []Event { e.Time = second(n); return []Event{e} }
	send := func(stream string, number uint64, sent, saved int) []Event {
		return append(at(sent, Event{Kind: Sent, Stream: stream, Number: number}), at(saved, Event{Kind: Saved, Stream: stream, Number: number})...)
	}
	strike := func(host string, connections uint64) []Event {
		return append(at(10, Event{Kind: Struck, Host: host, Number: connections}), at(40, Event{Kind: AllCurrent})...)
	}
	led := func(shard uint64) []Event {
		events := strike("x", 1)
		events[0].Numbers = []uint64{shard}
		return events
	}
	change := func(name string) []Event {
		return slices.Concat(at(10, Event{Kind: Struck, Host: "x", Text: name}), at(10, Event{Kind: Struck, Host: "z", Text: name}), at(40, Event{Kind: AllCurrent}))
	}
	list := func(asked int, numbers ...uint64) []Event {
		return at(9, Event{Kind: Listed, Stream: "a", Began: second(asked), Numbers: numbers})
	}
	found := func(host string, n int) []Event {
		return at(n, Event{Kind: Searched, Host: host, Number: 1, Began: second(11)})
	}
	healthy := slices.Concat(at(0, Event{Kind: AllCurrent}), send("a", 1, 1, 2), at(3, Event{Kind: Read, Stream: "a", Number: 1}),
		at(3, Event{Kind: Read, Stream: "b", Number: 1}), at(5, Event{Kind: Acknowledged, Text: AndDeleted}), send("a", 2, 6, 7))
	otherGoesOn := slices.Concat(send("b", 2, 10, 12), send("b", 3, 14, 15))
	probe := func(host string, began, ended int) []Event {
		return at(ended, Event{Kind: Probed, Host: host, Began: second(began)})
	}
	var manySources []Event
	for i := range crowd {
		manySources = append(manySources, at(3, Event{Kind: Read, Stream: fmt.Sprint(i), Number: 1})...)
	}
	for name, c := range map[string]struct {
		events [][]Event
		broken []Rule
	}{
		"a source moves in time":             {[][]Event{strike("x", 1), otherGoesOn, send("a", 3, 10, 15)}, nil},
		"a source moves late":                {[][]Event{strike("x", 1), otherGoesOn, send("a", 3, 10, 17)}, []Rule{SlowMove}},
		"another machine's source waits":     {[][]Event{strike("x", 0), otherGoesOn, send("a", 3, 10, 15)}, []Rule{SlowFailover}},
		"a shard is silent":                  {[][]Event{strike("x", 1), manySources, send("a", 3, 10, 14)}, []Rule{SlowFailover}},
		"its sources were at its leader":     {[][]Event{led(0), manySources, probe("y", 10, 12), send("a", 3, 10, 14)}, nil},
		"the victim led another shard":       {[][]Event{led(1), manySources, send("a", 3, 10, 14)}, []Rule{SlowFailover}},
		"its new leader is late":             {[][]Event{led(0), manySources, probe("y", 10, 14), send("a", 3, 10, 14)}, []Rule{SlowFailover}},
		"a shard's few sources all move":     {[][]Event{strike("x", 1), probe("y", 10, 12), probe("x", 10, 30), send("a", 3, 10, 14)}, nil},
		"their shard takes no write":         {[][]Event{strike("x", 1), probe("y", 10, 14), send("a", 3, 10, 14)}, []Rule{SlowFailover}},
		"nor where the victim had them all":  {[][]Event{strike("x", 2), probe("y", 10, 14)}, []Rule{SlowFailover}},
		"nor once all are current":           {[][]Event{strike("x", 1), probe("x", 41, 45)}, []Rule{SlowFailover}},
		"nor until its own machine fails":    {[][]Event{strike("x", 1), probe("x", 1, 41)}, []Rule{SlowFailover}},
		"a removed machine takes none":       {[][]Event{change(Shrinking), probe("x", 41, 70)}, nil},
		"two machines are out":               {[][]Event{strike("x", 1), strike("y", 1), send("a", 3, 10, 30)}, nil},
		"a zone fails over in time":          {[][]Event{change(ZoneLost + "killed"), probe("y", 10, 15), probe("z", 10, 30)}, nil},
		"a zone fails over late":             {[][]Event{change(ZoneLost + "killed"), probe("y", 10, 16)}, []Rule{SlowFailover}},
		"a source waits for a move":          {[][]Event{change(Growing), send("a", 3, 20, 24)}, []Rule{SlowFailover}},
		"a machine fails amid moves":         {[][]Event{change(Shrinking), strike("y", 1), send("a", 3, 20, 24)}, nil},
		"a list is fresh":                    {[][]Event{list(8, 2)}, nil},
		"a list overlaps the changes":        {[][]Event{list(4, 1)}, nil},
		"a list has a deleted message":       {[][]Event{list(8, 1, 2)}, []Rule{Stale}},
		"a list lacks a saved message":       {[][]Event{list(8)}, []Rule{Stale}},
		"a dead machine keeps text":          {[][]Event{strike("x", 0), found("x", 35), found("x", 50)}, nil},
		"it keeps that long after it's back": {[][]Event{strike("x", 0), found("x", 61)}, []Rule{Unerased}},
		"it holds up another's erasing":      {[][]Event{strike("x", 0), found("y", 35)}, []Rule{Unerased}},
		"a replica never catches up":         {[][]Event{at(70, Event{Kind: NotCurrent})}, []Rule{Stuck}},
	} {
		events := slices.Concat(healthy, slices.Concat(c.events...))
		slices.SortStableFunc(events, func(a, b Event) int { return a.Time.Compare(b.Time) })
		v := Verdict{Counts: map[string]int{}, Violations: map[Rule][]string{}}
		if v.replicas(events); !slices.Equal(slices.Sorted(maps.Keys(v.Violations)), c.broken) {
			t.Errorf("%s: found %v, and wanted %v", name, v.Violations, c.broken)
		}
	}
}

func TestAnUntimedRunStillDemandsErasing(t *testing.T) {
	end := time.Unix(1000, 0)
	found, early, clean := Event{Kind: Searched, Host: "x", Time: end, Number: 1}, Event{Kind: Searched, Host: "y"}, Event{Kind: Searched, Host: "x", Time: end}
	if Erased([]Event{clean, found}, end) == nil || Erased([]Event{early, clean}, end) == nil || Erased([]Event{found, clean}, end) != nil {
		t.Error("it does not go by each machine's latest search")
	}
}
