package store

import (
	"testing"

	"lanternpost/internal/testkit"
)

func TestAStopErasesTextsFromADamagedTableAndSucceeds(t *testing.T) {
	p, dir, sources := damagedStore(t, tableLog, roomy)
	var texts [][]byte
	for _, s := range sources {
		if entries, _ := p.ReadStream(t.Context(), s.id, Ref{}, 1); len(entries) > 0 {
			texts = append(texts, entries[0].Body)
			testkit.Must(0, p.DeleteStream(t.Context(), s.id, false))
		}
	}
	if err := p.Close(); err != nil || len(texts) == 0 {
		t.Errorf("after %d deletions, the stop gave %v", len(texts), err)
	}
	for _, text := range texts {
		if found := holders(dir, text[40:60]); len(found) > 0 {
			t.Fatalf("a deleted text is still in %s", found)
		}
	}
	if err := start(t, openFolder(dir), roomy).Close(); err != nil {
		t.Errorf("the next stop gave %v", err)
	}
}
