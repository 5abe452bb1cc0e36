package store

import (
	"path/filepath"
	"slices"
	"testing"

	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
)

func TestAnUploadIsOnlyInTheFileOfPiecesUntilItIsDeleted(t *testing.T) {
	dir, content := t.TempDir(), testkit.Random(message.ChunkSize)
	p, s := start(t, openFolder(dir), roomy), newSource(1)
	p.attach(s, message.AttachmentID{1}, content)
	if found := holders(dir, content[:40]); !slices.Equal(found, []string{filepath.Join(dir, "PIECES")}) {
		t.Errorf("the file is in %s", found)
	}
	testkit.Must(0, p.DeleteStream(t.Context(), s.id, false))
	testkit.Must(0, p.Close())
	if found := holders(dir, content[:40]); len(found) > 0 {
		t.Errorf("the deleted file is in %s", found)
	}
}

func TestNoBodyIsTooLargeToDeleteInAReplicasCommits(t *testing.T) {
	tx := &txn{snapshot: new(snapshot), written: map[string]int{}}
	if all := tx.erase(content{Size: 70 << 30}); all || len(tx.writes) > 1<<19 {
		t.Errorf("one transaction deletes %d pieces", len(tx.writes))
	}
}
