package proof

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"lanternpost/internal/testkit"
)

func TestARecordOutlastsItsProcess(t *testing.T) {
	path := filepath.Join(t.TempDir(), "new", "count")
	var count uint64
	first := testkit.Must(Open(path))
	if first.Load(&count) {
		t.Error("a new file has a record")
	}
	testkit.Must(0, first.Save(uint64(7)))
	testkit.Must(0, first.Close())
	second := testkit.Must(Open(path))
	defer second.Close()
	if !second.Load(&count) || count != 7 {
		t.Errorf("the count is %d, want 7", count)
	} else if second.Load(new([2]uint64)) {
		t.Error("half a record counts as one")
	}
}

func TestOnlyACopyIsCalledOne(t *testing.T) {
	top := t.TempDir()
	original, moved := filepath.Join(top, "original"), filepath.Join(top, "moved")
	want := func(dir string, copied bool) {
		t.Helper()
		if testkit.Must(IsCopy(dir)) != copied {
			t.Errorf("IsCopy(%s) is not %t", filepath.Base(dir), copied)
		}
	}
	testkit.Must(0, os.Mkdir(original, 0o700))
	want(original, false)
	testkit.Must(0, Anchor(original))
	testkit.Must(0, os.Rename(original, moved))
	want(moved, false)

	born := testkit.Must(identify(filepath.Join(moved, AnchorName))).born
	for sameTick := true; sameTick; sameTick = born != 0 && testkit.Must(identify(filepath.Join(original, AnchorName))).born == born {
		testkit.Must(0, os.RemoveAll(original))
		testkit.Must(0, os.CopyFS(original, os.DirFS(moved)))
	}
	want(original, true)
	testkit.Must(0, Anchor(original))
	want(original, false)
	want(moved, false)
}

func TestATornAnchorShowsNothingAndIsReplaced(t *testing.T) {
	dir, whole := t.TempDir(), fmt.Sprintf(anchorText, 12, 34)
	path := filepath.Join(dir, AnchorName)
	for size := range len(whole) {
		testkit.Must(0, os.WriteFile(path, []byte(whole[:size]), 0o600))
		if testkit.Must(IsCopy(dir)) {
			t.Errorf("%q is called a copy", whole[:size])
		}
		testkit.Must(0, Anchor(dir))
		if copied, isWhole, err := readAnchor(path); copied || !isWhole || err != nil {
			t.Errorf("in place of %q: copied %t, whole %t, %v", whole[:size], copied, isWhole, err)
		}
	}
}

func TestFilesThatAreNumberedAnewAreNoCopies(t *testing.T) {
	for _, c := range []struct {
		noted, found identity
		differs      bool
	}{
		{identity{1, 5}, identity{2, 5}, false},
		{identity{1, 5}, identity{1, 6}, true},
		{identity{1, 0}, identity{1, 6}, false},
		{identity{1, 0}, identity{2, 0}, true},
	} {
		if c.noted.differs(c.found) != c.differs {
			t.Errorf("%v and %v: differs is not %t", c.noted, c.found, c.differs)
		}
	}
}
