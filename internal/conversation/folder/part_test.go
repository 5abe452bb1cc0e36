package folder

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
)

func TestAWholeDownloadIsFoundAfterItsReplyIsDeleted(t *testing.T) {
	id := message.Hash(testkit.Random(message.HashSize))
	for name, c := range map[string]struct {
		prefix  string
		written []string
		spoilt  bool
		found   bool
	}{
		"killed before its last sync": {Prefix(id), []string{"min", "utes"}, false, true},
		"of an earlier release":       {"reply-12-" + Code(Prefix(id)), []string{"min", "utes"}, false, true},
		"short":                       {Prefix(id), []string{"min"}, false, false},
		"spoilt by a power cut":       {Prefix(id), []string{"min", "utes"}, true, false},
	} {
		into := t.TempDir()
		final := filepath.Join(into, c.prefix+"-minutes")
		part := &partialFile{File: testkit.Must(os.Create(final + partSuffix)), final: final, size: int64(len("minutes"))}
		for _, piece := range c.written {
			testkit.Must(part.Write([]byte(piece)))
		}
		if c.spoilt {
			testkit.Must(part.WriteAt(make([]byte, 4), 3))
		}
		closeErr := part.Close()
		path, err := testkit.Must(Open(into)).EarlierCopy(id)
		if left := testkit.Must(os.ReadDir(into)); errors.Join(closeErr, err) != nil || (path == final) != c.found || len(left) != min(len(path), 1) {
			t.Errorf("%s: %q, %v, and the folder holds %v", name, path, err, left)
		}
	}
}

// Download syncs a copy that it could not check, too.
func TestASyncAloneGivesNoPartItsFinalName(t *testing.T) {
	final := filepath.Join(t.TempDir(), "form")
	testkit.Must(0, os.WriteFile(final+partSuffix, make([]byte, 7), 0o600))
	part := &partialFile{File: testkit.Must(os.OpenFile(final+partSuffix, os.O_RDWR, 0)), final: final, size: 7}
	defer part.Close()
	testkit.Must(part.Seek(7, 0))
	if err := part.Sync(); err != nil || exists(final) {
		t.Errorf("the part has its final name: %v, after %v", exists(final), err)
	}
}
