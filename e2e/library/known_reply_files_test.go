//go:build knownbugs

package library_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lanternpost"
	"lanternpost/internal/reporter"
	"lanternpost/internal/testkit"
)

func TestKnownBugUnfinishedDownloadStays(t *testing.T) {
	for _, cause := range []string{"restore", "withdrawal"} {
		a := answer(newSealedPost(t))
		restore := a.snapshot()
		a.postFileAsBob("form")
		envelopes := func() []string { return testkit.Must(filepath.Glob(filepath.Join(a.into.Into, "unopened-*"))) }
		err := a.open().Receive(testkit.Context(t), a.into, func(lanternpost.Received) error { return errStopped })
		if !errors.Is(err, errStopped) || len(envelopes()) != 1 {
			t.Fatalf("the stopped call has left %q: %v", envelopes(), err)
		}
		if cause == "restore" {
			restore()
		} else {
			a.withdraw(1)
			a.receive(lanternpost.ReceiveOptions{Has: lanternpost.CannotTell})
		}
		if a.receive(a.into); envelopes() != nil {
			t.Errorf("after a %s, the folder keeps %q", cause, envelopes())
		}
	}
}

func TestKnownBugOldSealedFileIsSavedTwice(t *testing.T) {
	u := upgrade(t, releases[5], "backup", "sealed.toml", "sealed-files")
	const firstCode = "b33b26a4" // the end of its ID, as in the name of the fixture's copy
	thread := u.threadOf(testkit.Must(reporter.LoadKey(u.fixture, nil)))
	testkit.Must(0, thread.ReplyFile(testkit.Context(t), "key file 1", "form", strings.NewReader("form")))
	u.into.All = true
	for _, reply := range u.receive(u.into) {
		if reply.File != nil && !strings.HasSuffix(reply.ID, firstCode) {
			t.Errorf("the file %s has come again as %s (seen: %t)", firstCode, reply.ID, reply.Seen)
		}
	}
	if saved := testkit.Must(os.ReadDir(u.into.Into)); len(saved) != 1 {
		t.Errorf("the folder has %v", saved)
	}
}
