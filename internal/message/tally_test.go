package message

import (
	"testing"

	"lanternpost/internal/testkit"
)

// One command hears of another copy's file. After a restore, a second command's file takes that one's place.
func TestAFileInARestoredStoreHidesNoUnlistedOne(t *testing.T) {
	store := storeCopy{marks: map[Mark]bool{}, prints: map[Print]bool{}}
	restored := store.clone()
	var other, stored, second State
	store.save(&other, ItemFile, Hash{1})
	stored.replaceMarks("", other.standing())
	restored.save(&second, ItemFile, Hash{2})
	testkit.Must(0, stored.Apply(State{}, second))
	if loss, _ := stored.assess(restored.remains(&stored)); !loss.EarlierFiles {
		t.Errorf("it is told %+v", *loss)
	}
}
