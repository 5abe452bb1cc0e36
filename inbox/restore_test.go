package inbox

import (
	"bytes"
	"context"
	"crypto/rand"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/inbox/internal/store"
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
		r.disk = givenUp(backup)
		r.restart()
	}
}

// givenUp returns a copy of a disk in an era of its own, so that no later mark or horizon holds it.
// Unlike a store that has been resumed it gives places again, as one does that has gone back without evidence.
func givenUp(backup *vfs.MemFS) *vfs.MemFS {
	const eraAt = 116
	disk, ctx, header := backup.CrashClone(vfs.CrashCloneCfg{}), context.Background(), []byte("A")
	db := must(onDisk(disk)())
	if row := bytes.Clone(must(db.Get(ctx, header))[0]); row != nil && row[0] >= 7 {
		rand.Read(row[eraAt:][:16])
		check(store.BackupPage{Writes: []kv.Pair{{Key: header, Value: row}}}.Apply(ctx, db))
	}
	check(db.Close())
	return disk
}

func (r *restorable) backUp() { r.restore = r.snapshot() }

func TestALostAttachmentIsReported(t *testing.T) {
	t.Parallel()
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
	check(r.DeleteStream(r.ctx, before.ID()))
	check(r.send(r.resume(before), "two"))
	r.wantTexts("two")
}
