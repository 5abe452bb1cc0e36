package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lanternpost/internal/lab/testkit"
	"lanternpost/internal/message"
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

func TestTheListNamesTheRepliesThatARestoreLost(t *testing.T) {
	d := newDesk(t)
	d.run("is saved", "inbox", "reply", d.stream, "Come at noon.")
	d.copy("backup", "tips")
	d.run("is saved", "inbox", "reply", d.stream, "Do not come.")
	d.restoreStore()
	d.run("1 of your replies lost in a restore, from number 2", "inbox", "list")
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
	remote := testkit.Must((&inboxCommand{Dir: filepath.Join(d.dir, "tips")}).connect())
	testkit.Must(remote.Read(t.Context(), 0, 0))
	d.restoreStore()
	d.run("Deleted 1 message", "inbox", "delete", "--yes", d.stream)
	if shown := d.run("(?s).*", "inbox", "read", d.stream)[0]; strings.Contains(shown, "hello") {
		t.Errorf("the stream still has %s", shown)
	}
}

func TestAFetchedFileShowsAsReceivedAfterARestore(t *testing.T) {
	checkFetchedAfterRestore(t, func(d desk) { d.run("Saved as", "replies", "--into", "saved") })
}

func TestAFileThatWasSavedOnlyLaterShowsAsReceivedAfterARestore(t *testing.T) {
	checkFetchedAfterRestore(t, func(d desk) {
		d.run("To save it", "replies")
		d.run("Saved as", "replies", "--all", "--into", "saved")
	})
}

func checkFetchedAfterRestore(t *testing.T, fetch func(desk)) {
	d := newDesk(t)
	d.check(os.WriteFile(filepath.Join(d.dir, "form.pdf"), testkit.Random(1000), 0o600))
	d.run("is saved", "inbox", "reply", d.stream, "--file", "form.pdf")
	d.copy("backup", "tips")
	fetch(d)
	d.copy("tips", "backup")
	d.replies()
	if shown := d.run(`reply 1, \w+`, "inbox", "read", d.stream)[0]; !strings.HasSuffix(shown, "received") {
		t.Errorf("the source has the file, and the inbox shows %q", shown)
	}
}

func TestALossThatWasNotCheckedAgainstTheConversationBringsNoAssurance(t *testing.T) {
	if advice := adviceFor(&message.LossError{}, true, "Try again"); strings.Contains(advice, "Nothing that you sent is gone") {
		t.Error(advice)
	}
}

func TestACommandSaysThatNothingIsGoneOnlyIfItKnowsAllThatWasSent(t *testing.T) {
	for name, beside := range map[string]bool{"alone": false, "beside a send": true} {
		t.Run(name, func(t *testing.T) {
			d := newDesk(t)
			d.copy("backup", "tips")
			d.run("is saved", "inbox", "reply", d.stream, "Send the rest.")
			d.run("the rest", "replies")
			kill, rest := d.startWaiting("replies", "--wait")
			defer kill()
			if beside {
				d.run("Saved", "send", "the rest")
			}
			d.copy("tips", "backup")
			if said := rest(); strings.Contains(said, "Nothing that you sent is gone") == beside || strings.Contains(said, "send it again") != beside {
				t.Errorf("it said: %s", said)
			}
		})
	}
}
