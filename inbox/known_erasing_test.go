//go:build knownbugs

package inbox

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// This is TestDeletedTextLeavesTheFilesWithinTenSeconds on a disk whose syncs take half a second.
func TestKnownBugASlowDiskKeepsDeletedText(t *testing.T) {
	var slow atomic.Bool
	disk := vfs.NewMem()
	onFakeTimeWith(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if slow.Load() && (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) {
			time.Sleep(500 * time.Millisecond)
		}
		return nil
	})), Config{}, func(r *rig, l lines) {
		defer slow.Store(false)
		state, secret := r.newState(), noise(40)
		conn := r.greet(l.line(0), state)
		check(sendAndAwaitReceipt(conn, secret))
		check(conn.Close())
		slow.Store(true)
		check(r.DeleteStream(r.ctx, state.ID()))
		if time.Sleep(12 * time.Second); copiesIn(disk, secret[10:30]) > 0 {
			r.t.Error("a small store still has a text 12 s after its deletion")
		}
	})
}
