package message

import (
	"slices"
	"testing"

	"lanternpost/internal/testkit"
)

// A command stores its files' receipts in the groups in which they come. That decides whether an older
// message is still listed, and so whether the inbox can be asked for it, but never what counts as gone.
func TestHowReceiptsAreGroupedChangesOnlyWhatCanBeAsked(t *testing.T) {
	const files = MaxRecent + 2
	for group, stillListed := range map[int]bool{1: false, files / 2: false, files: true} {
		store := storeCopy{marks: map[Mark]bool{}, prints: map[Print]bool{}}
		var stored State
		first := store.save(&stored, ItemMessage, Hash{1})
		backup, other := store.clone(), stored
		store.save(&other, ItemMessage, Hash{2})
		store.save(&other, ItemFile, Hash{3})

		began, stream := stored, stored
		stored.join(stored.Marks, &other)
		stored.Adopt(other.Saved) // as a command does with its welcome
		for i := 1; i <= files; i++ {
			if store.save(&stream, ItemFile, Hash{4, byte(i)}); i%group == 0 {
				testkit.Must(0, stored.Apply(began, stream))
				began = stream
			}
		}
		loss, _ := stored.assess(backup.remains(&stored))
		if want := (LossError{FirstMessage: 2, LastMessage: 2, Files: files + 1, EarlierMessages: true, EarlierFiles: true}); *loss != want {
			t.Errorf("in groups of %d, the loss is %#v", group, loss)
		}
		if listed := slices.Contains(stored.Recent(), first); listed != stillListed {
			t.Errorf("in groups of %d, the first message is listed: %v", group, listed)
		}
	}
}
