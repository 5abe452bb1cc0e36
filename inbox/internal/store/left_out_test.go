package store

import (
	"io/fs"
	"log/slog"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"lanternpost/inbox/internal/store/embedded"
	"lanternpost/internal/base/kv"
	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
)

// failingPieces returns a database whose disk refuses to read pieces for as long as it is told to.
func failingPieces(t *testing.T, fails *atomic.Bool) kv.DB {
	disk := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if fails.Load() && op.Kind == errorfs.OpFileReadAt && filepath.Base(op.Path) == "PIECES" {
			return &fs.PathError{Op: "read", Path: op.Path, Err: syscall.EIO}
		}
		return nil
	}))
	return testkit.Must(embedded.Open(disk, t.TempDir(), 16<<20, slog.New(slog.DiscardHandler)))
}

func TestNothingThatABackupLeftOutCountsAsSavedOnceItIsRestored(t *testing.T) {
	t.Parallel()
	var fails atomic.Bool
	p, whole, unfinished := start(t, failingPieces(t, &fails), roomy), newSource(1), newSource(2).chunks(1, 2)
	p.attach(whole, message.AttachmentID{1}, testkit.Random(30_000))
	if refusal := p.offer(unfinished[:2]...); refusal != 0 {
		t.Fatal(refusal)
	}
	fails.Store(true)
	var carry Carry
	db := newMemory()
	for number, page := uint64(0), (BackupPage{}); !page.Last; number++ {
		page = testkit.Must(ParseBackupPage(testkit.Must(p.Backup(t.Context(), 0, 1, number))))
		carry.AddLeftOut(page)
		testkit.Must(0, page.Apply(t.Context(), db))
	}
	testkit.Must(0, HoldAtStart(t.Context(), db, Restored))
	restored := start(t, db, roomy).resumed()
	testkit.Must(0, restored.CarryOver(t.Context(), 0, testkit.Must(ParseCarry(carry.Encode()))))
	if restored.send(whole).Refusal == 0 {
		t.Error("the source of the whole file meets no loss")
	}
	if p.offer(unfinished[2]) != message.ErrLost || restored.offer(unfinished[2]) != message.ErrLost || restored.offer(unfinished...) != 0 {
		t.Error("the upload does not begin again")
	}
}

func TestOneFailedReadOfALargeFileMakesNoLoss(t *testing.T) {
	t.Parallel()
	var fails atomic.Bool
	p, s := start(t, failingPieces(t, &fails), roomy), newSource(1)
	batches := s.chunks(1, 64<<20/message.ChunkSize+1)
	for len(batches) > 0 {
		joined, count := batches[0], min(len(batches), 32)
		for _, more := range batches[1:count] {
			joined.Messages = append(joined.Messages, more.Messages...)
		}
		p.show(s, joined)
		batches = batches[count:]
	}
	file := p.entries()[0]
	fails.Store(true)
	_, err := p.Chunk(t.Context(), file, 0)
	fails.Store(false)
	testkit.Must(0, p.Delete(t.Context(), file.Ref()))
	if refusal := p.send(s).Refusal; err == nil || refusal != 0 {
		t.Errorf("the read gave %v, and the source gets %q", err, refusal)
	}
}
