//go:build knownbugs

package main

import (
	"path/filepath"
	"strings"
	"testing"

	"lanternpost/inbox"
	"lanternpost/internal/lab/testkit"
	"lanternpost/lanterntest"
)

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
