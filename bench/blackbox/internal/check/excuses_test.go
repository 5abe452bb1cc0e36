package check

import (
	"fmt"
	"slices"
	"testing"
	"time"

	. "lanternpost/lab/journal"
)

// A twin excuses a lost number, and a restart a repeated reply or an unchecked loss. Neither may excuse more.
func TestAnExcuseHidesNoOtherFault(t *testing.T) {
	saved := func(n uint64, text string) story { return story{keyed(Sent, n, text, ""), keyed(Saved, n, text, "")} }
	delivered := func(n uint64, text string) story { return append(saved(n, text), keyed(Read, n, text, "id of "+text)) }
	opened := Event{Kind: Opened, Host: "source", Stream: "s", Peer: "inbox"}
	backUp, restore := story{{Kind: BackedUp, Host: "inbox", Shard: 1, Backup: 1}}, story{{Kind: DiskLost, Host: "inbox", Shard: 1, Backup: 1}}
	join := slices.Concat[story]
	replied := story{message(Offered, 0, "r"), keyed(Posted, 1, "r", "R"), keyed(Received, 1, "r", "R")}
	for n := range uint64(100) {
		replied = append(replied, delivered(n+2, fmt.Sprint(n))...)
	}
	remembering := Event{Kind: Opened, Host: "source", Stream: "s", Peer: "inbox", Number: 1, Size: 101, Text: WithItsMemory}
	lostSource := story{{Kind: DiskLost, Host: "source"}, {Kind: Opened, Host: "source", Stream: "s", Peer: "inbox", Size: 1}}

	for name, test := range map[string]struct {
		then story
		want Rule
	}{
		"a twin that is sent only later": {join(backUp, delivered(2, "b"), restore, delivered(3, "c"), delivered(4, "b")), SilentLoss},
		"a twin that never arrives":      {join(backUp, saved(2, "b"), restore, story{keyed(Sent, 3, "b", "")}, saved(4, "c"), story{keyed(Deleted, 4, "c", "")}), SilentLoss},
		"the twin of another version": {join(backUp, story{keyed(Sent, 2, "a", "")}, lostSource, saved(2, "b"), restore,
			story{keyed(Sent, 3, "c", ""), keyed(Read, 3, "c", "id of c")}), SilentLoss},
		"unchecked by a stream that remembers": {join(backUp, delivered(2, "b"), restore, story{{Kind: ToldLost, Stream: "s", Unchecked: []uint64{1, 2}}}), FalseAlarm},
		"unchecked although the store has it": {join(backUp, delivered(2, "b"), restore,
			story{{Kind: Opened, Host: "source", Stream: "s", Peer: "inbox", Size: 2}, {Kind: ToldLost, Stream: "s", Numbers: []uint64{2}, Unchecked: []uint64{1}}}), FalseAlarm},
		"a reply again to a stream that remembers": {join(replied, backUp, restore, story{remembering, keyed(Received, 2, "r", "R")}), Reply},
	} {
		events := join(story{opened}, delivered(1, "a"), test.then, story{message(Finished, 0, "")})
		for i := range events {
			events[i].Time = time.Unix(int64(i), 0)
		}
		if found := Record(events).Violations; len(found) != 1 || found[test.want] == nil {
			t.Errorf("%s: found %v, want %q", name, found, test.want)
		}
	}
}
