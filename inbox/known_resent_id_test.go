//go:build knownbugs

package inbox

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/internal/message"
)

// A source's state goes back with the inbox, and the inbox then goes forward again.
func TestKnownBugServiceActsTwiceOnARenumberedMessage(t *testing.T) {
	disk := vfs.NewCrashableMem()
	r := newRig(t, onDisk(disk), Config{})
	send := func(from message.State, texts ...string) message.State {
		source := r.resume(from)
		check(errors.Join(r.send(source, texts...), source.Close()))
		return stored(source)
	}
	backUp := func() vfs.FS {
		check(r.Close())
		defer r.start()
		return disk.CrashClone(vfs.CrashCloneCfg{})
	}
	restore := func(backup vfs.FS) {
		r.open = onDisk(backup)
		r.restart()
	}
	lastID := func() MessageID { return r.all()[len(r.all())-1].ID }

	early, older := send(r.newState(), "1"), backUp()
	send(early, "2", "3", "4")
	newer := backUp()
	restore(older)
	beforeTip := send(early, "b")
	send(beforeTip, "tip") // whose receipt the app does not store
	first := lastID()
	restore(newer)
	source := r.resume(beforeTip)
	r.wantError(r.send(source, "tip"), message.ErrLost)
	if send(stored(source), "tip"); lastID() != first {
		t.Errorf("the message had the ID %v, and comes again as %v", first, lastID())
	}
}
