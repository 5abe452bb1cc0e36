//go:build knownbugs

package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lanternpost/inbox"
	"lanternpost/internal/lab/testkit"
	"lanternpost/lanterntest"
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

func TestKnownBugSendRepeats(t *testing.T) {
	p := newTips(t, lanterntest.New(t))
	send := []string{"send", "--to", p.address, "the tip"}
	p.killAfter("Waiting for a reply", 0, append(send, "--wait")...)
	testkit.Must(p.inbox.Reply(p.Context(), p.expect("the tip"), []byte("Thanks."), ""))
	p.run("Thanks", "replies")
	p.run("Saved", send...)
	if again, _ := p.arrived(); again != nil {
		t.Errorf("the repeat delivered %q a second time", again)
	}
}

func TestKnownBugRepliesVanish(t *testing.T) {
	d := newDesk(t)
	d.copy("backup", "tips")
	d.run("is saved", "inbox", "reply", d.stream, "Do not come.")
	d.copy("tips", "backup")
	if told := d.replies(); !strings.Contains(told, "Do not come") && !strings.Contains(told, "lost") {
		t.Errorf("a confirmed reply is gone, and its source was told only %q", told)
	}
}

// The service keeps only a cursor.
func TestKnownBugServiceActsTwice(t *testing.T) {
	d := newDesk(t)
	d.copy("backup", "tips")
	d.run("Saved", "send", "later")
	read := func(after inbox.Cursor) ([]inbox.Message, error) {
		remote := testkit.Must(inbox.Connect(testkit.Must(inbox.LoadConfig(filepath.Join(d.dir, "tips", inbox.ConfigFile)))))
		defer remote.Close()
		return remote.Read(t.Context(), after, 0)
	}
	done := testkit.Must(read(0))
	d.copy("tips", "backup")
	_, err := read(done[len(done)-1].Cursor)
	if again := testkit.Must(read(err.(*inbox.LostError).Resume)); len(again) > 0 { //nolint:errorlint // any other outcome is a failure too
		t.Errorf("the service is given %q again", again[0].Body)
	}
}

func TestKnownBugFetchedFileWaitsAfterRestore(t *testing.T) {
	d := newDesk(t)
	d.check(os.WriteFile(filepath.Join(d.dir, "form.pdf"), testkit.Random(1000), 0o600))
	d.run("is saved", "inbox", "reply", d.stream, "--file", "form.pdf")
	d.copy("backup", "tips")
	d.run("Saved as", "replies", "--into", "saved")
	d.copy("tips", "backup")
	d.replies()
	if shown := d.run(`reply 1, \w+`, "inbox", "read", d.stream)[0]; !strings.HasSuffix(shown, "received") {
		t.Errorf("the source has the file, and the inbox shows %q", shown)
	}
}
