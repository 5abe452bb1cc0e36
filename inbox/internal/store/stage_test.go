package store

import (
	"path/filepath"
	"slices"
	"testing"

	"lanternpost/internal/lab/testkit"
	"lanternpost/internal/message"
)

func TestOnlyTheFileOfPiecesHoldsAnUploadAndNoneARefusedOne(t *testing.T) {
	dir, limits := t.TempDir(), roomy
	limits.Quota = 3 * message.ChunkSize / 2
	p, s := start(t, openFolder(dir), limits), newSource(1)
	p.send(s)
	saved, refused := testkit.Random(message.ChunkSize), testkit.Random(message.ChunkSize)
	for i, want := range []message.Code{0, message.ErrQuota} {
		batch := uploadOf(message.AttachmentID{byte(1 + i)}, [][]byte{saved, refused}[i])
		batch.Stream, batch.First = s.id, false
		p.want("a file", p.show(s, batch).Refusal, want)
	}
	if len(holders(dir, refused[:40])) == 0 {
		t.Fatal("the refused file was not staged")
	}
	testkit.Must(0, p.Close())
	if found := holders(dir, saved[:40]); !slices.Equal(found, []string{filepath.Join(dir, "PIECES")}) {
		t.Errorf("the saved file is in %s", found)
	} else if found := holders(dir, refused[:40]); len(found) > 0 {
		t.Errorf("the refused file is in %s", found)
	}
}
