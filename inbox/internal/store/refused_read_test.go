package store

import (
	"bytes"
	"context"
	"errors"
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

func TestATableThatIsRefusedForAWhileMakesNoLoss(t *testing.T) {
	t.Parallel()
	var fails atomic.Bool
	disk := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if fails.Load() && op.Kind == errorfs.OpFileReadAt && filepath.Ext(op.Path) == ".sst" {
			return &fs.PathError{Op: "read", Path: op.Path, Err: syscall.EIO}
		}
		return nil
	}))
	db := testkit.Must(embedded.Open(disk, t.TempDir(), 16<<20, slog.New(slog.DiscardHandler)))
	p, s, content := start(t, recovering{db, &fails}, roomy), newSource(1), testkit.Random(message.ChunkSize)
	p.attach(s, message.AttachmentID{1}, content)
	file := p.entries()[0]
	testkit.Must(0, db.Reclaim(t.Context()))
	fails.Store(true)
	if _, err := p.Chunk(t.Context(), file, 0); !errors.Is(err, kv.ErrReadFailed) {
		t.Errorf("the refused read gave %v", err)
	}
	if got, err := p.Chunk(t.Context(), file, 0); !bytes.Equal(got, content) {
		t.Errorf("the next read gave %v", err)
	}
	if refusal := p.send(s).Refusal; refusal != 0 {
		t.Errorf("the source gets %q", refusal)
	}
}

// recovering ends the refusals with the first read that they have failed.
type recovering struct {
	kv.DB
	fails *atomic.Bool
}

func (r recovering) Get(ctx context.Context, keys ...[]byte) ([][]byte, error) {
	values, err := r.DB.Get(ctx, keys...)
	if err != nil {
		r.fails.Store(false)
	}
	return values, err
}

func TestARefusedReadIsOneOnEveryMachine(t *testing.T) {
	sent := failedCall{errors.Join(kv.ErrDamaged, kv.ErrReadFailed)}
	if got := testkit.Must(decode[failedCall](encode(&sent))); !errors.Is(got.err, kv.ErrDamaged) || kv.IsLasting(got.err) {
		t.Errorf("it arrives as %v", got.err)
	}
}

type failedCall struct{ err error }

func (f *failedCall) fields(c *codec) { c.failure(&f.err) }
