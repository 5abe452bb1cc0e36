package check

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	. "lanternpost/lab/journal"
)

// story is events in order, a second apart.
type story = []Event

func keyed(kind Kind, number uint64, digest, id string) Event {
	e := message(kind, number, digest)
	e.Key, e.Shard = id, 1
	return e
}

func told(first, last uint64) Event {
	e := Event{Kind: ToldLost, Stream: "s"}
	for number := first; number <= last; number++ {
		e.Numbers = append(e.Numbers, number)
	}
	return e
}

func TestEachPlantedFaultOfARestoreIsFound(t *testing.T) {
	digest := func(n uint64) string { return fmt.Sprint("text", n) }
	of := func(kind Kind) func(uint64) Event {
		return func(n uint64) Event { return keyed(kind, n, digest(n), fmt.Sprint("id", n)) }
	}
	sent, saved, read, held, deleted := of(Sent), of(Saved), of(Read), of(Held), of(Deleted)
	delivered := func(first, last uint64) (events story) {
		for n := first; n <= last; n++ {
			events = append(events, sent(n), saved(n), read(n))
		}
		return events
	}
	backUp := func(n uint64) Event { return Event{Kind: BackedUp, Host: "inbox", Shard: 1, Backup: n} }
	restore := func(n uint64) Event { return Event{Kind: DiskLost, Host: "inbox", Shard: 1, Backup: n} }
	otherShardLost, acked := Event{Kind: DiskLost, Host: "inbox", Shard: 2}, Event{Kind: Acknowledged, Host: "inbox", Shard: 1}
	opened := func(saved uint64) Event {
		return Event{Kind: Opened, Host: "source", Stream: "s", Peer: "inbox", Size: saved}
	}
	started := func(hold string) Event { return Event{Kind: Started, Host: "inbox", Text: hold} }
	fork := Event{Kind: Ended, Stream: "s", Text: forked}
	finished := message(Finished, 0, "")
	toldFiles := func(n uint32) Event { return Event{Kind: ToldLost, Stream: "s", Files: n} }
	restarted := story{{Kind: Opened, Host: "source", Stream: "s", Peer: "inbox", Number: 1, Size: 100}, finished}
	toldSome := Event{Kind: ToldLost, Stream: "s", Numbers: []uint64{2, 4}}
	file := func(kind Kind, name string) Event {
		return Event{Kind: kind, Host: "inbox", Shard: 1, Stream: "s", Name: name}
	}
	twoFiles := story{backUp(1), file(Sent, "x"), file(Sent, "y"), file(Saved, "y"), file(Saved, "x")}
	posted := story{message(Offered, 0, "r"), keyed(Posted, 1, "r", "R")}
	got, again, taken := keyed(Received, 1, "r", "R"), keyed(Received, 2, "r", "R"), keyed(Taken, 0, "r", "R")
	announced, fetched, fileGone := keyed(Announced, 1, "r", "R"), message(Fetched, 0, "r"), message(FileGone, 0, "r")
	longAgo := slices.Concat(posted, story{got}, delivered(2, 100), story{backUp(1), restore(1)})
	join := slices.Concat[story]
	repeat := func(place, first uint64) story { return story{keyed(Sent, place, digest(first), ""), saved(first)} }
	repeated := join(story{backUp(1)}, delivered(2, 3), repeat(4, 2), repeat(5, 3))
	healthy := join(story{opened(0)}, delivered(1, 1), story{finished})

	for name, test := range map[string]struct {
		then story
		want Rule
	}{
		// A consumer is given every message that the store holds.
		"a held message given":                 {story{sent(2), held(2), read(2)}, ""},
		"a held message never given":           {story{sent(2), held(2)}, Lost},
		"a held message lost":                  {story{backUp(1), sent(2), held(2), restore(1)}, ""},
		"a message in the backup never given":  {story{sent(2), saved(2), backUp(1), restore(1)}, Lost},
		"a message in a later backup":          {story{backUp(1), sent(2), saved(2), backUp(2), restore(1), restore(2)}, Lost},
		"a loss in the other shard":            {story{sent(2), saved(2), otherShardLost}, Lost},
		"a deleted message passed":             {join(story{sent(2), saved(2), deleted(2)}, delivered(3, 3)), ""},
		"an undeleted message given":           {join(story{sent(2), saved(2), backUp(1), deleted(2)}, delivered(3, 3), story{restore(1), read(2)}), ""},
		"an undeleted message never given":     {join(story{sent(2), saved(2), backUp(1), deleted(2)}, delivered(3, 3), story{restore(1)}), Lost},
		"an undeleted message passed":          {join(story{sent(2), saved(2), backUp(1), deleted(2), restore(1)}, delivered(3, 3), story{backUp(2), restore(0)}), Skipped},
		"a new message under a used ID":        {story{sent(2), keyed(Read, 2, digest(2), "id1")}, Skipped},
		"a message that nobody sent on a page": {story{held(2)}, Invented},

		// An old disk is held, and no other.
		"an old disk held twice": {story{backUp(1), restore(1), started("copied"), started("copied"), started("")}, ""},
		"an old disk not held":   {story{backUp(1), restore(1), started("")}, Hold},
		"a hold after a resume":  {story{backUp(1), restore(1), started("copied"), started(""), started("went_back")}, Hold},
		"a kept disk held":       {story{started("went_back")}, Hold},

		// Every loss is told, and none without a cause.
		"a loss told":                        {join(story{backUp(1)}, delivered(2, 3), story{restore(1), told(2, 3)}, delivered(4, 4)), ""},
		"a loss of what was read untold":     {join(story{backUp(1)}, delivered(2, 3), story{restore(1)}, delivered(4, 4)), SilentLoss},
		"a lost repeat of what is held":      {join(story{backUp(1), keyed(Sent, 2, digest(1), ""), keyed(Saved, 2, digest(1), ""), keyed(Read, 2, digest(1), "id1"), restore(1)}, delivered(3, 3)), ""},
		"a lost repeat of what is lost":      {join(story{backUp(1)}, delivered(2, 2), story{keyed(Sent, 3, digest(2), ""), keyed(Saved, 3, digest(2), ""), keyed(Read, 3, digest(2), "id2"), restore(1), told(2, 2)}, delivered(4, 4)), SilentLoss},
		"a loss half told":                   {join(story{backUp(1)}, delivered(2, 3), story{restore(1), told(3, 3)}, delivered(4, 4)), SilentLoss},
		"a loss in a restore forwards":       {join(story{backUp(1), backUp(2), restore(1)}, delivered(2, 2), story{restore(2)}, delivered(3, 3)), SilentLoss},
		"a fork at a lost number":            {join(story{backUp(1)}, delivered(2, 2), story{restore(1), told(2, 2)}, delivered(3, 3), story{opened(1), fork, finished}), ""},
		"a fork beyond a lost number":        {join(story{backUp(1)}, delivered(2, 2), story{restore(1), told(2, 2)}, delivered(3, 3), story{opened(2), fork, finished}), Failed},
		"a receipt that its state lacks":     {join(story{backUp(1)}, delivered(2, 2), story{restore(1), opened(1)}, delivered(3, 3), story{finished}), ""},
		"a loss of what it leapt over":       {join(story{backUp(1), sent(2), saved(2), {Kind: DiskLost, Host: "source"}, opened(1), opened(2), sent(3), saved(3), restore(1), told(3, 3)}, delivered(4, 4), story{finished}), SilentLoss},
		"a long loss":                        {join(story{backUp(1)}, delivered(2, 200), story{restore(1), told(2, 200)}, delivered(201, 201)), ""},
		"a long loss half told":              {join(story{backUp(1)}, delivered(2, 200), story{restore(1), told(100, 200)}, delivered(201, 201)), SilentLoss},
		"a short loss called long":           {join(delivered(2, 200), story{backUp(1)}, delivered(201, 201), story{restore(1), told(2, 201)}), FalseAlarm},
		"a held message called gone":         {join(story{backUp(1)}, delivered(2, 2), story{restore(1), told(1, 2)}), FalseAlarm},
		"some called gone":                   {join(story{sent(2), sent(3), saved(3), backUp(1), saved(2), read(2), read(3)}, delivered(4, 4), story{restore(1), toldSome}), ""},
		"an unsent message called gone":      {story{restore(0), told(1, 2)}, FalseAlarm},
		"told of the other shard's loss":     {story{otherShardLost, told(1, 1)}, FalseAlarm},
		"two lost files told":                {join(twoFiles, story{restore(1), toldFiles(2)}, delivered(2, 2)), ""},
		"one of two lost files told":         {join(twoFiles, story{restore(1), toldFiles(1)}, delivered(2, 2)), SilentLoss},
		"only lost messages told":            {join(twoFiles, story{restore(1), toldFiles(0)}, delivered(2, 2)), SilentLoss},
		"a lost file that was read untold":   {join(twoFiles, story{file(Read, "x"), restore(1), toldFiles(1)}, delivered(2, 2)), SilentLoss},
		"more files called gone than can be": {join(twoFiles, story{restore(1), toldFiles(3)}), FalseAlarm},

		// A repeat takes a place, but its receipt and its loss have the first one's number.
		"repeats' places passed":         {join(repeated, delivered(6, 6)), ""},
		"lost repeats told":              {join(repeated, story{restore(1), told(2, 3)}, delivered(6, 6)), ""},
		"lost repeats untold":            {join(repeated, story{restore(1)}, delivered(6, 6)), SilentLoss},
		"lost repeats untold and unread": {join(repeated, story{restore(1), sent(6), saved(6), deleted(6)}), SilentLoss},
		"lost repeats half told":         {join(repeated, story{restore(1), told(2, 2)}, delivered(6, 6)), SilentLoss},
		"a loss beside repeats untold":   {join(repeated, story{sent(6), saved(6), restore(1), told(2, 3)}, delivered(7, 7)), SilentLoss},
		"a gap beside repeats untold":    {join(repeated, story{sent(6), restore(1), told(2, 3)}, delivered(7, 7)), SilentLoss},
		"an unanswered repeat passed":    {join(story{backUp(1)}, delivered(2, 2), repeat(3, 2)[:1], story{restore(1), told(2, 2)}, delivered(4, 4)), SilentLoss},
		"a repeat of what was told lost": {join(story{backUp(1)}, delivered(2, 2), story{restore(1), told(2, 2)}, repeat(3, 2), delivered(4, 4)), SilentLoss},
		"a repeat lost again and told":   {join(story{backUp(1)}, delivered(2, 2), story{backUp(2), restore(1), told(2, 2), restore(2)}, repeat(3, 2), story{restore(1), told(2, 2)}, delivered(4, 4)), ""},
		"a repeat lost again and untold": {join(story{backUp(1)}, delivered(2, 2), story{backUp(2), restore(1), told(2, 2), restore(2)}, repeat(3, 2), story{restore(1)}, delivered(4, 4)), SilentLoss},

		// Taken is true, and every other reply comes.
		"a reply taken":                   {join(posted, story{got, taken}), ""},
		"a reply called taken too soon":   {join(posted, story{taken, got}), FalseTaken},
		"a reply that a restore took":     {join(story{backUp(1)}, posted, story{restore(1)}), Lost},
		"a file taken":                    {join(posted, story{announced, fetched, taken}), ""},
		"a file called taken too soon":    {join(posted, story{announced, taken, fetched}), FalseTaken},
		"a file with other content":       {join(posted, story{announced, fetched, message(Fetched, 0, "q")}), Reply},
		"a file gone without a cause":     {join(posted, story{announced, fileGone, fetched}), Reply},
		"a lost file offered anew":        {join(story{backUp(1)}, posted, story{announced, restore(1), fileGone, keyed(Announced, 2, "r", "R"), fetched}), ""},
		"a lost file not offered anew":    {join(story{backUp(1)}, posted, story{announced, restore(1), fileGone}), Lost},
		"a reply under another ID":        {join(posted, story{keyed(Received, 1, "r", "Q")}), Reply},
		"an erased reply that it had":     {join(longAgo, story{keyed(Withdrawn, 2, "", "R")}), ""},
		"an erased reply that it had not": {join(longAgo, story{keyed(Withdrawn, 2, "", "Q")}), Reply},

		// Repeats come only under the same ID, or to a source that has lost its memory.
		"a repeat under its ID":             {story{sent(2), saved(2), backUp(1), read(2), restore(1), read(2)}, ""},
		"a repeat under another ID":         {story{sent(2), saved(2), backUp(1), read(2), restore(1), keyed(Read, 2, digest(2), "new")}, Duplicate},
		"an acknowledgement lost":           {story{backUp(1), acked, restore(1), read(1)}, ""},
		"an acknowledgement kept":           {story{acked, backUp(1), restore(1), read(1)}, Duplicate},
		"a repeat for the other shard":      {story{otherShardLost, read(1)}, Duplicate},
		"a step back in a restored store":   {story{sent(2), deleted(2), sent(3), read(3), acked, backUp(1), restore(1), read(2)}, Disorder},
		"a new number under its ID":         {story{keyed(Sent, 2, digest(1), ""), keyed(Read, 2, digest(1), "id1")}, ""},
		"a new number under another ID":     {story{keyed(Sent, 2, digest(1), ""), keyed(Read, 2, digest(1), "id2")}, Duplicate},
		"an old reply after a restart":      {join(longAgo, restarted, story{again}), ""},
		"an old reply without a restart":    {join(longAgo, story{again}), Reply},
		"a repost that gets another ID":     {join(longAgo, story{keyed(Posted, 1, "r", "Q")}), Reply},
		"an old reply again under a new ID": {join(longAgo, restarted, story{keyed(Received, 2, "r", "Q")}), Reply},
	} {
		events := join(healthy, test.then)
		for i := range events {
			events[i].Time = time.Unix(int64(i), 0)
		}
		found := Record(events).Violations
		if !slices.Equal(slices.Collect(maps.Keys(found)), slices.DeleteFunc([]Rule{test.want}, func(r Rule) bool { return r == "" })) {
			t.Errorf("%s: found %v, want %q", name, found, test.want)
		}
	}
}
