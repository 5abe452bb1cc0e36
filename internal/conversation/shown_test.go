package conversation

import (
	"slices"
	"testing"

	"lanternpost/internal/lab/testkit"
	"lanternpost/internal/message"
)

func TestTheRecordOfShownRepliesIsBoundedAndComesBack(t *testing.T) {
	var c Conversation
	for number := range uint64(maxShown + 10) {
		c.NoteShown(message.Position{Number: number + 1, Hash: message.Hash(testkit.Random(message.HashSize))})
	}
	again, err := parseShown(c.shown.beyond(c.State), c.State)
	if err != nil || !slices.Equal(again, c.shown) || len(again) != maxShown || again[0].Last != 11 {
		t.Errorf("%d series came back: %v", len(again), err)
	}
}

func FuzzParseShown(f *testing.F) {
	f.Add(shownReplies{{Last: 1}}.beyond(message.State{}))
	f.Fuzz(func(t *testing.T, text string) {
		shown, err := parseShown(text, message.State{})
		if again, _ := parseShown(shown.beyond(message.State{}), message.State{}); err == nil && !slices.Equal(again, shown) {
			t.Errorf("%v became %v", shown, again)
		}
	})
}
