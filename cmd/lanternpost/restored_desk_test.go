package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// desk is an inbox with one conversation, whose whole folder can be backed up and put back.
type desk struct {
	newsroom
	stream  string
	restart func(meanwhile func())
}

func newDesk(t *testing.T) desk {
	t.Parallel()
	n, address, restart := ownInbox(t)
	n.run("Saved", "send", "--to", address, "hello")
	return desk{n, n.run(`\n([0-9a-f]{16}) `, "inbox", "list")[1], restart}
}

func (d desk) copy(to, from string) {
	d.restart(func() {
		d.check(os.RemoveAll(filepath.Join(d.dir, to)))
		d.check(os.CopyFS(filepath.Join(d.dir, to), os.DirFS(filepath.Join(d.dir, from))))
		d.check(os.Chmod(filepath.Join(d.dir, to, "identity.key"), 0o600))
	})
}

// replies returns all that the command prints, whether or not it tells of a loss.
func (d desk) replies() string {
	first, _ := d.command("replies").CombinedOutput()
	return string(first) + d.run(".*", "replies")[0]
}

func (d desk) restoreStore() {
	d.restart(func() {
		d.check(os.RemoveAll(filepath.Join(d.dir, "tips", "store")))
		d.check(os.Rename(filepath.Join(d.dir, "backup", "store"), filepath.Join(d.dir, "tips", "store")))
	})
}

func TestDeletingAStreamAgainAfterARestoreLeavesNothing(t *testing.T) {
	d := newDesk(t)
	d.copy("backup", "tips")
	d.run("Deleted 1 message", "inbox", "delete", "--yes", d.stream)
	d.run("Saved", "send", "later")
	d.restoreStore()
	d.run("Deleted 1 message", "inbox", "delete", "--yes", d.stream)
	if shown := d.run("(?s).*", "inbox", "read", d.stream)[0]; strings.Contains(shown, "hello") {
		t.Errorf("the stream still has %s", shown)
	}
}

func TestAnOldRefWithdrawsNoOtherReplyAfterARestore(t *testing.T) {
	d := newDesk(t)
	d.copy("backup", "tips")
	lost := d.run(`Its ref is (1-[0-9a-f]{8})\.`, "inbox", "reply", d.stream, "Come at noon.")[1]
	d.restoreStore()
	present := d.run(`Its ref is (1-[0-9a-f]{8})\.`, "inbox", "reply", d.stream, "Do not come.")[1]
	d.run("error.*no such reply", "inbox", "withdraw", d.stream, lost)
	d.run("your reply 1, waiting for the source  ref "+present+"\n", "inbox", "read", d.stream)
	d.run("Reply 1 is deleted", "inbox", "withdraw", d.stream, strings.ToUpper(present))
}

// The backup equals a store that never had the reply, so only its author can bring it back.
func TestAReplyThatIsPostedAgainAfterARestoreArrivesOnce(t *testing.T) {
	d := newDesk(t)
	d.copy("backup", "tips")
	reply, shown := []string{"inbox", "reply", d.stream, "--key", "k", "Do not come."}, ""
	d.run("is saved", reply...)
	for range 2 { // before the source has had it, and after
		d.copy("tips", "backup")
		d.run("is saved", reply...)
		shown += d.replies()
	}
	if strings.Count(shown, "Do not come") != 1 {
		t.Errorf("the source was shown %q", shown)
	}
}
