package conversation

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lanternpost/internal/testkit"
)

func TestAFullOutboxRefusesALetterAndKeepsTheOthers(t *testing.T) {
	path := filepath.Join(t.TempDir(), "conversation.toml")
	file := testkit.Must(Create(path, newState(), NewKey("x")))
	first := testkit.Must(file.Queue(nil, "key", []byte("first"), nil))
	testkit.Must(0, file.Update(func(c *Conversation) {
		c.letters, c.cancels = fullNumbering(maxLetters), fullNumbering(maxLetters)
		c.outbox = slices.Repeat(c.outbox, MaxQueued)
		c.outbox[0].Files = slices.Repeat([]uint64{1 << 40}, MaxFiles)
	}))
	_, err := file.Queue(nil, "another", []byte("one more"), nil)
	if !errors.Is(err, ErrOutboxFull) || len(file.Queued()) != MaxQueued || testkit.Must(file.Queue(nil, "key", []byte("first"), nil)) != first {
		t.Errorf("%v, with %d letters", err, len(file.Queued()))
	} else if left := testkit.Must(os.ReadDir(filepath.Dir(path))); len(left) != 2 {
		t.Errorf("the folder has %v", left)
	}
}

// Each copy has other bytes, so with one resume key for all, each would use up one more of a file's restarts.
func TestASealedLetterThatIsQueuedAgainHasNewUploadsOfOneIdentity(t *testing.T) {
	file := newSealedFile(t)
	upload := func() Attachment {
		id := testkit.Must(file.Queue(file.Sealer(), "key", nil, []Enclosure{{Content: strings.NewReader("file")}}))
		letter := testkit.Must(file.OpenLetter(id))
		letter.Close()
		testkit.Must(file.Cancel(id))
		return letter.Files[0]
	}
	if first, second := upload(), upload(); first.resumeKey == second.resumeKey || first.identity != second.identity || first.identity == "" {
		t.Errorf("the copies have %+v and %+v", first, second)
	}
}

func TestOnlyALetterThatWasSavedLeavesTheOutboxUncancelled(t *testing.T) {
	file := testkit.Must(Create(filepath.Join(t.TempDir(), "c"), newState(), nil))
	early := file.TicketOf("")
	saved, cancelled := testkit.Must(file.Queue(nil, "a", []byte("a"), nil)), testkit.Must(file.Queue(nil, "b", []byte("b"), nil))
	ofSaved, ofCancelled := file.TicketOf(saved), file.TicketOf(cancelled)
	letter := testkit.Must(file.OpenLetter(saved))
	letter.Close()
	if testkit.Must(0, file.Retire([]*Sending{letter}, 0)); file.MayBeCancelled(early) {
		t.Error("nothing has been cancelled")
	}
	if testkit.Must(file.Cancel(cancelled)); file.MayBeCancelled(ofSaved) || !file.MayBeCancelled(ofCancelled) || !file.MayBeCancelled(early) {
		t.Error("a ticket is wrong")
	}
}
