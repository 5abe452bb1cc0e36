package inbox

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Only the inbox's own timers set the erasing off. The deletions fall at different moments between two of its sweeps.
func TestDeletedTextLeavesTheFilesWithinTenSeconds(t *testing.T) {
	disk := vfs.NewMem()
	onFakeTimeWith(t, disk, Config{}, func(r *rig, l lines) {
		for _, pause := range []time.Duration{time.Millisecond, 3 * time.Second, 6 * time.Second, time.Minute} {
			state, secret := r.newState(), noise(40)
			conn := r.greet(l.line(0), state)
			check(sendAndAwaitReceipt(conn, secret))
			check(conn.Close())
			if time.Sleep(pause); copiesIn(disk, secret[10:30]) == 0 {
				r.t.Fatal("the text cannot be found even before it is deleted")
			}
			check(r.DeleteStream(r.ctx, state.ID()))
			if time.Sleep(10*time.Second + 100*time.Millisecond); copiesIn(disk, secret[10:30]) > 0 {
				r.t.Errorf("text that was deleted after %v is still in the files", pause)
			}
		}
	})
}
