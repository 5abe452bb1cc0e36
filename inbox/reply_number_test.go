package inbox

import (
	"errors"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// checkOldNumber posts a file, loses it in a restore, and posts another. It then forwards and withdraws the first.
func checkOldNumber(t *testing.T, key string) {
	disk := vfs.NewCrashableMem()
	r := newRig(t, onDisk(disk), Config{})
	ann, bob := r.source(), r.source()
	check(errors.Join(r.send(ann, "ann"), r.send(bob, "bob"), ann.Close(), bob.Close(), r.Close()))
	id, backup := ann.State().ID(), disk.CrashClone(vfs.CrashCloneCfg{})
	r.start()
	lost := must(r.ReplyFile(r.ctx, id, Attachment{"rules", 5}, strings.NewReader("rules"), key))
	r.open = onDisk(backup)
	r.restart()
	remote := r.remote()
	private := must(r.ReplyFile(r.ctx, id, Attachment{"private", 7}, strings.NewReader("private"), "a & b"))
	use := func(number uint64, key string) (forward, withdrawal error) {
		sent := must(remote.ReplyAll(r.ctx, []Outgoing{{Stream: bob.State().ID(), File: &StoredFile{Stream: id, Number: number, Key: key}}}))
		return sent[0].Err, remote.WithdrawKeyed(r.ctx, id, number, key)
	}
	if forward, withdrawal := use(lost, key); !errors.Is(forward, ErrNotFound) || !errors.Is(withdrawal, ErrNotFound) {
		t.Fatalf("forwarding the lost reply gave %v, and withdrawing it %v", forward, withdrawal)
	}
	check(errors.Join(use(private, "a & b")))
}

func TestANumberWithItsKeyNamesNoOtherReplyAfterARestore(t *testing.T) { checkOldNumber(t, "rules") }
