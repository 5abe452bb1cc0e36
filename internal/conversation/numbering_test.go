package conversation

import (
	"encoding/binary"
	"reflect"
	"testing"
	"time"

	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
)

// idOf returns IDs that begin alike, as those of an earlier release's replies do.
func idOf(n uint64) (id message.Hash) {
	binary.BigEndian.PutUint64(id[8:], n)
	return id
}

func fullNumbering(size int) (n numbering) {
	for n.last < uint64(size) {
		n.last++
		n.known = append(n.known, Numbered{replyPrint(idOf(n.last), false), n.last})
	}
	return n
}

func TestOnlyTheLatestRepliesAreKnownAndTheyComeBack(t *testing.T) {
	c := Conversation{replies: fullNumbering(maxReplies)}
	next, _ := c.BeginReading().Take(message.Position{Hash: idOf(maxReplies + 1)}, false)
	c.NoteShown(next)
	if again := testkit.Must(c.replies.save().load()); !reflect.DeepEqual(again, c.replies) || !again.partial || len(again.known) != maxReplies {
		t.Errorf("%d replies came back", len(again.known))
	}
	_, first := c.BeginReading().Find(idOf(1))
	if number, second := c.BeginReading().Find(idOf(2)); first || !second || number != 2 {
		t.Errorf("the first is known: %t, and the second: %t, as %d", first, second, number)
	}
}

func TestAReplyKeepsItsNumber(t *testing.T) {
	var c Conversation
	for i, step := range []struct {
		id      uint64
		deleted bool
		number  uint64
		before  bool
	}{
		{1, false, 1, false}, {1, false, 1, true}, {1, true, 1, true},
		{2, true, 2, false}, {2, true, 2, true}, {2, false, 3, false}, // a restore has undone its deletion
		{0, true, 4, false}, {0, true, 5, false}, // the inbox has forgotten their IDs
	} {
		beside := c.BeginReading()
		reply, before := c.BeginReading().Take(message.Position{Number: uint64(i), Hash: idOf(step.id)}, step.deleted)
		c.NoteShown(reply)
		same, _ := beside.Take(message.Position{Number: uint64(i), Hash: idOf(step.id)}, step.deleted)
		if c.NoteShown(same); reply.Number != step.number || before != step.before || same != reply {
			t.Errorf("step %d: %v, before: %t, and to another command %v", i, reply, before, same)
		}
	}
}

func FuzzNumbering(f *testing.F) {
	f.Add(new(fullNumbering(3)).save().Known)
	f.Fuzz(func(t *testing.T, text string) {
		first, err := (&savedNumbering{Last: 1, Known: text}).load()
		if err != nil {
			return
		}
		if again, err := first.save().load(); err != nil || !reflect.DeepEqual(again, first) {
			t.Errorf("%v became %v, %v", first, again, err)
		}
	})
}

func TestAReadingGivesNoReplyTheNumberOfOneThatAnotherHasShown(t *testing.T) {
	var c Conversation
	paused, other := c.BeginReading(), c.BeginReading()
	for _, id := range []byte("sx") {
		shown, _ := other.Take(message.Position{Hash: message.Hash{15: id}}, false)
		c.NoteShown(shown)
	}
	shared, before := paused.Take(message.Position{Hash: message.Hash{15: 's'}}, false)
	if next, _ := paused.Take(message.Position{Hash: message.Hash{15: 'y'}}, false); shared.Number != 1 || before || next.Number != 3 {
		t.Errorf("the replies are %d and %d", shared.Number, next.Number)
	}
}

// Neither has stored what it shows, and a restore has come between their replies.
func TestTwoReadingsAtOnceGiveTwoRepliesTwoNumbers(t *testing.T) {
	c := Conversation{State: message.NewState(message.Address{HostPort: "inbox.test:1"}, time.Now())}
	one, other := c.BeginReading(), c.BeginReading()
	x, _ := one.Take(message.Position{Hash: idOf('x')}, false)
	c = testkit.Must(testkit.Must(parseDocument(string(testkit.Must(c.encode())))).conversation())
	y, _ := other.Take(message.Position{Hash: idOf('y')}, false)
	if again, before := other.Take(message.Position{Hash: idOf('x')}, false); x.Number != 1 || y.Number != 2 || again != x || before {
		t.Errorf("the replies are %d, %d and %d, shown before: %t", x.Number, y.Number, again.Number, before)
	}
}
