package check

import (
	"slices"
	"strings"
	"testing"
	"time"

	. "lanternpost/lab/journal"
)

func TestAResetDialIsExcusedOnlyByAFaultThatExplainsIt(t *testing.T) {
	at := func(second float64) time.Time {
		return time.Unix(1000, 0).Add(time.Duration(second * float64(time.Second)))
	}
	out := func(hosts, fault string, from, to float64) (events []Event) {
		for host := range strings.FieldsSeq(hosts) {
			events = append(events, Event{Time: at(from), Kind: Struck, Host: host, Text: fault}, Event{Time: at(to), Kind: Mended, Host: host, Text: fault})
		}
		return events
	}
	through0 := []Event{{Time: at(0.1), Kind: Accepted, Stream: "c", Peer: "exit0"}}

	for name, test := range map[string]struct { // The dial begins at 0.
		resetAt float64
		faults  []Event
		excused bool
	}{
		"no fault":                           {15, nil, false},
		"a middle is dead":                   {0.7, out("middle0", "kill", -1, 20), false},
		"an entry is dead":                   {0.7, out("entry0", "kill", -1, 20), false},
		"an entry has just come back":        {0.9, out("entry0", "cut", -3, -0.5), false},
		"an exit has just paused":            {0.7, out("exit0", "pause", -1, 20), false},
		"an exit has just woken":             {0.7, out("exit0", "pause", -3, -0.1), false},
		"an exit is killed":                  {0.7, out("exit0", "kill", 0.2, 0.5), true},
		"another exit is killed":             {0.7, append(out("exit1", "kill", 0.2, 0.5), through0...), false},
		"an exit has just restarted":         {0.7, out("exit0", "kill", -3, -0.3), true},
		"an exit restarted earlier":          {0.7, out("exit0", "kill", -6, -3), false},
		"a restarted exit never answers":     {15, out("exit0", "kill", -6, -3), false},
		"an exit has lost its keys":          {15, out("exit0", "empty disk", -6, -3), true},
		"an exit lost its keys long ago":     {15, out("exit0", "empty disk", -30, -20), false},
		"the proxy is killed":                {0.7, out("proxy0", "kill", 0.6, 3), true},
		"an exit is silent throughout":       {15, out("exit0", "cut", -1, 20), true},
		"an exit is silent briefly":          {15, out("exit0", "cut", -1, 5), false},
		"another exit is silent throughout":  {15, append(out("exit1", "cut", -1, 20), through0...), false},
		"two exits are silent in turn":       {15, append(out("exit0", "pause", 0, 4), out("exit1", "pause", 5, 9)...), false},
		"a dial hangs long after a silence":  {60, out("exit0", "pause", 0, 8), false},
		"the proxy is cut off throughout":    {15, out("proxy0", "cut", -1, 20), true},
		"another proxy is cut off":           {15, out("proxy1", "cut", -1, 20), false},
		"one entry is dead throughout":       {15, out("entry0", "kill", -1, 20), false},
		"two entries are dead throughout":    {15, out("entry0 entry1", "kill", -1, 20), true},
		"three middles are dead throughout":  {15, out("middle0 middle1 middle2", "kill", -1, 20), false},
		"four middles are dead throughout":   {15, out("middle0 middle1 middle2 middle3", "kill", -1, 20), true},
		"the entries fail, and then an exit": {15, append(out("entry0 entry1", "cut", -1, 6), out("exit0", "pause", 6, 12)...), true},
	} {
		events := append([]Event{{Time: at(0), Kind: Dialled, Host: "proxy0", Stream: "c"}, {Time: at(test.resetAt), Kind: Declined, Stream: "c", Text: noReply}}, test.faults...)
		for host := range strings.FieldsSeq("proxy0 proxy1 entry0 entry1 entry2 middle0 middle1 middle2 middle3 exit0 exit1") {
			events = append(events, Event{Time: at(-100), Kind: Joined, Host: host, Peer: host, Text: host[:len(host)-1]})
		}
		slices.SortStableFunc(events, func(a, b Event) int { return a.Time.Compare(b.Time) })
		if found := Record(events).Violations[Dropped]; (found == nil) != test.excused {
			t.Errorf("%s: found %v", name, found)
		}
	}
}
