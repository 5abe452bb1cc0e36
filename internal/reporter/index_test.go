package reporter

import (
	"os"
	"testing"

	"lanternpost/inbox"
	"lanternpost/internal/testkit"
)

// The folder is as `reporter open` of that commit left it, with one source read and handed over, and one unread.
func TestTheSeventhReleasesIndexKeepsItsMarksAndIsReadAnew(t *testing.T) {
	dir := t.TempDir()
	testkit.Must(0, os.CopyFS(dir, os.DirFS("testdata/67f89e29")))
	sources, _ := testkit.Must(OpenDesk(dir, inbox.NewRemote("", ""), testkit.Must(LoadKey(dir, nil)))).Sources()
	unread := map[string]int{}
	for _, source := range sources {
		if unread[source.Preview] = source.Unread(); !source.Stale {
			t.Errorf("%q is not read anew", source.Preview)
		}
	}
	if len(unread) != 2 || unread["Second source"] != 1 || unread["The ledger is false."] != 0 {
		t.Errorf("unread: %v", unread)
	}
}
