package inbox

import (
	"errors"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/message"
)

// restorable is an embedded inbox with a backup.
type restorable struct {
	*rig
	disk    *vfs.MemFS
	restore func()
}

func newRestorable(t *testing.T) *restorable { return newRestorableWith(t, Config{}) }

func newRestorableWith(t *testing.T, c Config) *restorable {
	r := &restorable{disk: vfs.NewCrashableMem()}
	r.rig = newRig(t, func() (kv.DB, error) { return onDisk(r.disk)() }, c)
	return r
}

// snapshot takes a backup, and returns what restarts the inbox on it.
func (r *restorable) snapshot() (restore func()) {
	backup := r.disk.CrashClone(vfs.CrashCloneCfg{})
	return func() {
		r.disk = backup.CrashClone(vfs.CrashCloneCfg{})
		r.restart()
	}
}

func (r *restorable) backUp() { r.restore = r.snapshot() }

// textsAfterLoss reads on as a service does whose cursor is lost, and which has acted on some messages.
func textsAfterLoss(r *rig, cursor Cursor, acted ...Message) (texts string) {
	r.t.Helper()
	_, err := r.Read(r.ctx, cursor, 0)
	lost, ok := errors.AsType[*LostError](err)
	if !ok {
		r.t.Fatalf("a lost cursor gave %v", err)
	}
	for _, m := range must(r.Read(r.ctx, lost.Resume, 0)) {
		if !slices.ContainsFunc(acted, func(done Message) bool { return done.ID == m.ID }) {
			texts += string(m.Body)
		}
	}
	return texts
}

// Restarts and clock errors fall at random, before the loss and after it.
func TestALostCursorSkipsNothingWhateverTheClock(t *testing.T) {
	t.Run("the folder is kept", func(t *testing.T) { loseACursor(t, true) })
	t.Run("the folder is lost too", func(t *testing.T) { loseACursor(t, false) })
}

func loseACursor(t *testing.T, folderKept bool) {
	for seed := range uint64(30) {
		var c Config
		if folderKept {
			c.ledger = filepath.Join(t.TempDir(), ledgerFile)
		}
		random, r := rand.New(rand.NewPCG(seed, 1)), newRestorableWith(t, c)
		write := func(texts string) {
			for _, text := range texts {
				r.passed.Add(int64(random.IntN(60)) * int64(time.Minute))
				if random.IntN(3) == 0 {
					r.restart()
				}
				source := r.source()
				check(errors.Join(r.send(source, string(text)), source.Close()))
			}
		}
		write("old")
		acted := r.all()
		r.backUp()
		write("12345")
		seen := r.all()[7].Cursor
		slowBy := []time.Duration{0, time.Minute, time.Hour, 3 * time.Hour, 400 * day}[seed%5]
		r.wrongBy.Store(int64(-slowBy))
		r.restore()
		write("abcd")
		r.wrongBy.Store(int64(-slowBy) * int64(seed%2))
		write("efgh")

		if err := r.DeleteStream(r.ctx, must(r.Streams(r.ctx, StreamID{}, 1))[0].ID, seen); err == nil {
			t.Errorf("seed %d: deleted by a lost cursor", seed)
		}
		if folderKept && slowBy == 0 {
			acted = nil // a service that stores only its cursor
		}
		got := textsAfterLoss(r.rig, seen, acted...)
		if got != "abcdefgh" {
			t.Errorf("seed %d, slow by %v: the service read %q", seed, slowBy, got)
		}
		check(r.Close())
	}
}

func TestALostAttachmentIsReported(t *testing.T) {
	r := newRestorable(t)
	source := r.source()
	check(r.send(source, "one"))
	check(source.Attach(r.ctx, file("kept.pdf", noise(10), "")))
	before := stored(source)
	r.backUp()
	check(source.Attach(r.ctx, file("lost.pdf", noise(20), "")))
	check(source.Close())
	r.restore()

	// Another file takes the lost one's place first.
	check(r.resume(before).Attach(r.ctx, file("other.pdf", noise(30), "")))
	r.wantError(r.send(r.resume(stored(source)), "two"), message.ErrRefused, message.ErrLost)
	r.wantError(r.resume(stored(source)).Attach(r.ctx, file("next.pdf", noise(40), "")), message.ErrLost)

	// A file that the service deleted is not lost.
	check(r.DeleteStream(r.ctx, before.ID(), Newest))
	check(r.send(r.resume(before), "two"))
	r.wantTexts("two")
}
