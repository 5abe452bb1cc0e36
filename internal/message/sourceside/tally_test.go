package sourceside

import (
	"testing"

	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
)

// One command hears of another copy's file. After a restore, a second command's file takes that one's place.
func TestAFileInARestoredStoreHidesNoUnlistedOne(t *testing.T) {
	store := storeCopy{marks: map[message.Mark]bool{}, prints: map[message.Print]bool{}}
	restored := store.clone()
	var other, stored, second State
	store.save(&other, message.ItemFile, message.Hash{1})
	stored.replaceMarks("", other.standing())
	restored.save(&second, message.ItemFile, message.Hash{2})
	testkit.Must(0, stored.Apply(State{}, second))
	if loss, _ := stored.assess(restored.remains(&stored)); !loss.EarlierFiles {
		t.Errorf("it is told %+v", *loss)
	}
}
