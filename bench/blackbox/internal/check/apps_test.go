package check

import (
	"maps"
	"slices"
	"testing"
	"time"

	. "lanternpost/lab/journal"
)

func TestEachPlantedFaultOfAnAppIsFound(t *testing.T) {
	written := func(key string) Event { return Event{Kind: Written, Key: key, Digest: key} }
	queued := func(key string) Event { return Event{Kind: Queued, Key: key, Name: "id " + key} }
	read := func(key string, number uint64) Event {
		return Event{Kind: Read, Key: "message " + key, Digest: key, Number: number}
	}
	flushed, emptied := Event{Kind: Flushed}, Event{Kind: Emptied}
	offered, handed, stored := Event{Kind: Offered, Digest: "r"}, Event{Kind: Handed, Key: "reply", Digest: "r"}, Event{Kind: Stored, Key: "reply"}
	file := Event{Kind: Written, Key: "b", Name: "plan", Digest: "plan"}
	healthy := []Event{written("a"), queued("a"), {Kind: PartSaved, Name: "id a", Number: 5}, read("a", 5), flushed}
	for name, test := range map[string]struct {
		then []Event
		want []Rule
	}{
		"nothing":                          {[]Event{read("a", 5), offered, handed, handed, stored, {Kind: HandedAgain, Key: "reply"}, {Kind: Taken, Key: "reply"}}, nil},
		"a letter that was never queued":   {[]Event{written("b"), flushed}, nil},
		"a cancelled letter":               {[]Event{written("b"), queued("b"), {Kind: Cancelling, Name: "id b"}, flushed}, nil},
		"a flushed text that is gone":      {[]Event{written("b"), queued("b"), flushed}, []Rule{Lost}},
		"a sent file that is gone":         {[]Event{written("b"), file, {Kind: Delivered, Key: "b"}, read("b", 6)}, []Rule{Lost}},
		"a receipt for a file that's gone": {[]Event{file, queued("b"), {Kind: PartSaved, Name: "id b", Text: "plan"}}, []Rule{Lost}},
		"a text under two IDs":             {[]Event{{Kind: Read, Key: "another", Digest: "a", Number: 5}}, []Rule{Duplicate}},
		"a text under two numbers":         {[]Event{read("a", 6)}, []Rule{Duplicate}},
		"a text that nobody wrote":         {[]Event{read("b", 6)}, []Rule{Invented}},
		"a text that passes another":       {[]Event{written("b"), queued("b"), read("b", 4)}, []Rule{Disorder}},
		"a receipt with another number":    {[]Event{{Kind: PartSaved, Name: "id a", Number: 6}}, []Rule{FalseReceipt}},
		"a loss without a restore":         {[]Event{{Kind: ToldLost}}, []Rule{FalseAlarm}},
		"an error":                         {[]Event{{Kind: AppFailed}}, []Rule{Failed}},
		"a program that never flushes":     {[]Event{{Kind: Written, Host: "other", Key: "b", Digest: "b"}}, []Rule{Stuck}},
		"a reply that is never stored":     {[]Event{offered, handed}, []Rule{Lost}},
		"a stored reply that comes as new": {[]Event{offered, handed, stored, handed}, []Rule{Reply}},
		"a reply under two IDs":            {[]Event{offered, handed, stored, {Kind: Handed, Key: "other", Digest: "r"}, {Kind: Stored, Key: "other"}}, []Rule{Reply}},
		"a reply that nobody posted":       {[]Event{handed}, []Rule{Reply}},
		"a new reply that is called seen":  {[]Event{{Kind: HandedAgain, Key: "reply"}}, []Rule{Reply}},
		"a reply that is taken too soon":   {[]Event{offered, handed, {Kind: Taken, Key: "reply"}, stored}, []Rule{FalseTaken}},
	} {
		events := slices.Concat(healthy, test.then, []Event{emptied})
		for i := range events {
			events[i].Stream, events[i].Time, events[i].Began = "s", time.Unix(int64(i+1), 0), time.Unix(int64(i+1), 0)
		}
		v := Verdict{Counts: map[string]int{}, Violations: map[Rule][]string{}}
		if others := v.apps(events); others != nil || !slices.Equal(slices.Collect(maps.Keys(v.Violations)), test.want) {
			t.Errorf("%s: found %v, want %v, and left %v", name, v.Violations, test.want, others)
		}
	}
}
