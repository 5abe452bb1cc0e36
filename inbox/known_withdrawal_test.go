//go:build knownbugs

package inbox

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// This inbox has no folder to recall the deletion.
func TestKnownBugUndoneWithdrawalShowsAsReceived(t *testing.T) {
	disk := vfs.NewCrashableMem()
	r := newRig(t, onDisk(disk), Config{})
	source := r.source()
	check(errors.Join(r.send(source, "question"), source.Close()))
	id := source.State().ID()
	number := must(r.Reply(r.ctx, id, []byte("answer"), ""))
	check(r.Close())
	backup := disk.CrashClone(vfs.CrashCloneCfg{})
	r.start()
	check(r.Withdraw(r.ctx, id, number))
	source = r.resume(stored(source))
	if reply := must(source.Receive(r.ctx)); !reply.Withdrawn {
		t.Fatalf("the source got %+v", reply)
	}
	source.Keep(number)
	check(errors.Join(source.Flush(r.ctx), source.Close()))
	r.open = onDisk(backup)
	r.restart()
	check(r.send(r.resume(stored(source)), "again"))
	if r.summary(id).RepliesReceived != 0 {
		t.Error("a reply that its source never saw counts as received")
	}
}
