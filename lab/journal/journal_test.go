package journal

import (
	"path/filepath"
	"slices"
	"testing"

	"lanternpost/internal/testkit"
)

func TestJournalCarriesOnAfterATornWrite(t *testing.T) {
	path := filepath.Join(t.TempDir(), "journal")
	var written []Tag
	for i, torn := range []string{`{"kind":"se`, "\x00\x00nt\"}\n", ""} {
		var seen []Tag
		log := testkit.Must(Mend(path)).For("a")
		if err := log.Past(func(e Event) { seen = append(seen, e.Tag) }); err != nil || !slices.Equal(seen, written) {
			t.Fatalf("replayed %v, %v", seen, err)
		}
		written = append(written, Tag{Stream: 1 << 60, Number: uint32(i)})
		log.Add(Event{Kind: Sent, Tag: written[i]})
		log.For("aa").Add(Event{Kind: Sent})
		testkit.Must(log.file.WriteString(torn))
	}
	if events, err := Load(path); len(events) != 6 || err != nil {
		t.Errorf("%d events, %v", len(events), err)
	}
}
