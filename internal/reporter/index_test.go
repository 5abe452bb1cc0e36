package reporter

import (
	"fmt"
	"maps"
	"os"
	"runtime"
	"strings"
	"testing"

	"lanternpost/inbox"
	"lanternpost/internal/seal"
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

func TestTheWordiestSourcesGiveWayUntilThereIsRoomAgain(t *testing.T) {
	d, junk := NewDesk(nil, testkit.Must(seal.NewKey("alice"))), strings.Repeat("j", sourceBytes-1)
	d.store(&Source{Words: "northgate "})
	for i := range 255 {
		d.store(&Source{Stream: inbox.Stream{ID: inbox.StreamID{byte(i + 1)}}, Words: junk})
	}
	total := 0
	for _, source := range d.known() {
		total += len(source.Words)
	}
	if first := d.Source(inbox.StreamID{1}); total > indexBytes || !first.Wordy || d.Source(inbox.StreamID{}).Wordy {
		t.Errorf("it has %d bytes of words, and tells of a gap: %t", total, first.Wordy)
	}
	maps.DeleteFunc(d.index.Sources, func(id inbox.StreamID, _ *Source) bool { return id[0] > 1 })
	if d.regrowWords(); !d.Source(inbox.StreamID{1}).Stale {
		t.Error("a trimmed source is not read again")
	}
}

func TestASourcesWordsHoldOnToNoText(t *testing.T) {
	var before, after runtime.MemStats
	var tips gist
	runtime.GC()
	runtime.ReadMemStats(&before)
	for i := range 32 {
		tips.addTip(fmt.Sprint("word", i, " ", strings.Repeat("x", 1<<20)), nil)
	}
	runtime.GC()
	if runtime.ReadMemStats(&after); int64(after.HeapAlloc-before.HeapAlloc) > 8<<20 {
		t.Errorf("%d bytes of words hold %d", tips.words.Len(), after.HeapAlloc-before.HeapAlloc)
	}
	runtime.KeepAlive(&tips)
}
