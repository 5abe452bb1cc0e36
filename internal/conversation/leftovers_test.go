package conversation

import (
	"os"
	"path/filepath"
	"testing"

	"lanternpost/internal/testkit"
)

func TestALettersKeyOutlivesItInNoUnfinishedUpdate(t *testing.T) {
	dir := t.TempDir()
	file := testkit.Must(Create(filepath.Join(dir, "c"), newState(), nil))
	testkit.Must(file.Queue(nil, "key", []byte("tip"), nil))
	testkit.Must(0, os.WriteFile(filepath.Join(dir, ".c.1.unfinished"), testkit.Must(os.ReadFile(file.path)), 0o600))
	letters := []*Sending{testkit.Must(file.OpenLetter(file.Queued()[0]))}
	letters[0].Close()
	testkit.Must(0, file.Retire(letters, 0))
	if left := testkit.Must(os.ReadDir(dir)); len(left) != 1 {
		t.Errorf("the folder has %v", left)
	}
}

func TestQueueFirstFreesTheRoomOfACopyThatWasCutShort(t *testing.T) {
	file := testkit.Must(Create(filepath.Join(t.TempDir(), "c"), newState(), nil))
	testkit.Must(0, file.copyOf(queued{ID: "KILLED"}).Write([]byte("half")))
	testkit.Must(file.Queue(nil, "key", []byte("tip"), nil))
	if _, copies, _ := file.notes(); len(copies) != 1 {
		t.Errorf("the copies are %v", copies)
	}
}
