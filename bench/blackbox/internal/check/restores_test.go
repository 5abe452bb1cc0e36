package check

import (
	"maps"
	"slices"
	"testing"
	"time"

	. "lanternpost/internal/lab/journal"
)

func TestEachPlantedFaultOfARestoreIsFound(t *testing.T) {
	diskLost, rewound := Event{Kind: DiskLost, Host: "inbox"}, Event{Kind: Rewound, Host: "inbox"}
	read := func(number uint64, digest, id string) Event {
		e := message(Read, number, digest)
		e.Key = id
		return e
	}
	healthy := []Event{{Kind: Opened, Stream: "s", Peer: "inbox"}, message(Sent, 1, "a"), message(Sent, 2, "b"), read(1, "a", "one"), message(Finished, 0, "")}
	trimmed := Event{Kind: Trimmed, Host: "inbox", Stream: "s", Began: time.Unix(int64(len(healthy)), 0)}
	file := func(kind Kind, name string) Event { return Event{Kind: kind, Host: "source", Stream: "s", Name: name} }
	twoFilesLost := func(told uint32) []Event {
		return []Event{
			file(Sent, "x"), file(Sent, "y"), file(Saved, "y"), file(Saved, "x"), diskLost, {Kind: ToldLost, Stream: "s", Files: told},
			message(Sent, 2, "d"), message(Saved, 2, "d"), read(2, "d", "two"),
		}
	}

	for name, test := range map[string]struct {
		then []Event
		want []Rule
	}{
		"a repeat under its ID":          {[]Event{diskLost, rewound, read(1, "a", "one")}, nil},
		"a repeat under another ID":      {[]Event{diskLost, rewound, read(1, "a", "two")}, []Rule{Duplicate}},
		"a new message under a used ID":  {[]Event{read(2, "b", "one")}, []Rule{Skipped}},
		"a trim of what was never given": {[]Event{trimmed}, []Rule{Skipped}},
		"a restore after the look":       {[]Event{diskLost, trimmed}, nil},
		"two lost files told":            {twoFilesLost(2), nil},
		"one of two lost files told":     {twoFilesLost(1), []Rule{SilentLoss}},
		"only lost messages told":        {twoFilesLost(0), []Rule{SilentLoss}},
	} {
		events := slices.Concat(healthy, test.then)
		for i := range events {
			events[i].Time = time.Unix(int64(i), 0)
		}
		found := Record(events).Violations
		if !slices.Equal(slices.Collect(maps.Keys(found)), test.want) {
			t.Errorf("%s: found %v, want %v", name, found, test.want)
		}
	}
}
