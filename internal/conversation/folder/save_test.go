package folder

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
)

func TestAFileThatVanishesOnceItIsWholeIsNotCalledDeleted(t *testing.T) {
	into := t.TempDir()
	_, err := Save(into, "reply", "form", 4, func(to message.Destination) error {
		testkit.Must(to.Write([]byte("form")))
		return errors.Join(to.Sync(), os.Remove(filepath.Join(into, "reply-form")))
	})
	if !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("it gave %v", err)
	}
}

func TestAPartWhoseLastSyncFailedIsWrittenAgain(t *testing.T) {
	into, failed, longAgo := t.TempDir(), errors.New("the sync failed"), time.Unix(1e9, 0)
	fetch := func(to message.Destination) error {
		testkit.Must(to.Write([]byte("form")))
		return failed
	}
	if _, err := Save(into, "reply", "form", 4, fetch); !errors.Is(err, failed) {
		t.Fatal(err)
	}
	testkit.Must(0, os.Chtimes(filepath.Join(into, "reply-form"+partSuffix), longAgo, longAgo))
	path := testkit.Must(Save(into, "reply", "form", 4, fetch))
	if content := testkit.Must(os.ReadFile(path)); string(content) != "form" || testkit.Must(os.Stat(path)).ModTime().Equal(longAgo) {
		t.Errorf("it holds %q, or was not written again", content)
	}
}

func TestNoHiddenCopyOfAnOpenedFileOutlastsTheNextRun(t *testing.T) {
	into := t.TempDir()
	var hidden []string
	look := readerFunc(func([]byte) (int, error) {
		hidden, _ = filepath.Glob(filepath.Join(into, ".*.unfinished"))
		return 0, io.EOF
	})
	path := testkit.Must(testkit.Must(Open(into)).SaveOpened(message.Hash{}, "form", io.MultiReader(strings.NewReader("secret"), look)))
	testkit.Must(0, os.Link(path, hidden[0])) // as a kill leaves it
	testkit.Must(testkit.Must(Open(into)).SaveOpened(message.Hash{}, "form", strings.NewReader("secret")))
	if left := testkit.Must(os.ReadDir(into)); len(left) != 1 || string(testkit.Must(os.ReadFile(path))) != "secret" {
		t.Errorf("the folder has %v", left)
	}
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(p []byte) (int, error) { return f(p) }
