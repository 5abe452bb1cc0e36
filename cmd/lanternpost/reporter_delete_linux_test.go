package main

import (
	"os"
	"path/filepath"
	"testing"

	"lanternpost/internal/reporter"
	"lanternpost/internal/testkit"
	"lanternpost/lanterntest"
)

// alicesNewsroom runs an inbox whose one reporter may delete, and has its invitation.
func alicesNewsroom(t *testing.T) newsroom {
	t.Helper()
	n := newsroom{t, t.TempDir(), lanterntest.New(t).NetworkFile}
	n.run("", "inbox", "init", "--address", testkit.ServerAddress(), "--api", testkit.ServerAddress(), "--reporters", testkit.ServerAddress())
	n.start("inbox", "run")
	n.awaitBytes(0)
	n.run("", "reporter", "init", "alice")
	n.run("", "inbox", "token", "add", "alice", "--may-delete")
	n.run("", "inbox", "invite", "--irrevocable", "alice.card")
	return n
}

func TestADeletionThatDoesNotAskTakesNoUnreadTip(t *testing.T) {
	t.Parallel()
	n := alicesNewsroom(t)
	n.run("", "send", "-i", "invitation.txt", "hello")
	stream := n.run(`\n([0-9a-f]{16}) `, "reporter", "list")[1]
	n.run("hello", "reporter", "read", stream)
	n.run("", "send", "the real tip")
	n.fails("nothing.*was deleted.*1 unread tip", "reporter", "delete", stream, "--yes")
	n.fails("nothing.*was deleted.*1 unread tip", "reporter", "delete", stream)
	n.run("hello.*the real tip", "reporter", "read", stream)
	n.run("Deleted 2 messages", "reporter", "delete", stream, "--yes")

	n.check(os.WriteFile(filepath.Join(n.dir, "minutes.pdf"), []byte("the minutes"), 0o600))
	n.run("", "send", "--file", "minutes.pdf", "--file", "invitation.txt")
	refs := n.run(`ref (\S+).*ref (\S+)`, "inbox", "read", stream)
	n.run("", "reporter", "save", stream, refs[1], "--into", "saved")
	n.fails("nothing.*was deleted.*1 unread tip", "reporter", "delete", stream, "--yes")
	n.run("", "reporter", "save", stream, refs[2], "--into", "saved")
	n.run("Deleted", "reporter", "delete", stream, "--yes")
}

func TestAReportersDeletionThatDoesNotAskPassesNoHiddenTake(t *testing.T) {
	t.Parallel()
	n := newsroom{t, t.TempDir(), lanterntest.New(t).NetworkFile}
	n.run("", "inbox", "init", "--address", testkit.ServerAddress(), "--api", testkit.ServerAddress(), "--reporters", testkit.ServerAddress())
	n.start("inbox", "run")
	n.awaitBytes(0)
	n.run("", "reporter", "init", "alice")
	n.run("", "reporter", "--dir", "bob", "init", "bob")
	n.run("", "inbox", "token", "add", "alice", "--may-delete")
	n.run("", "inbox", "token", "add", "bob", "--out", "bob/inbox.token")
	n.run("", "inbox", "invite", "--irrevocable", "alice.card", "bob/bob.card")
	n.run("", "reporter", "--dir", "bob", "check", "invitation.txt")
	dir := filepath.Join(n.dir, "bob")
	bob := testkit.Must(reporter.OpenDesk(dir, testkit.Must(reporter.Connect(dir)), testkit.Must(reporter.LoadKey(dir, nil))))

	n.run("", "send", "-i", "invitation.txt", "--for", "bob", "first word")
	id := testkit.Must(reporter.Streams(t.Context(), bob.Remote))[0].ID
	stream := id.String()
	n.check(bob.Assign(t.Context(), id, 0, "bob"))
	n.run("", "send", "the minutes")
	n.run("", "reporter", "check", "invitation.txt")
	n.run("the minutes", "reporter", "read", stream)
	n.fails("nothing.*was deleted.*may have taken this source", "reporter", "delete", stream, "--yes")

	n.check(bob.Assign(t.Context(), id, 1, "bob"))
	n.check(reporter.SetColleagues(n.dir, nil))
	n.check(os.Remove(filepath.Join(n.dir, "former-colleagues.txt")))
	n.fails("nothing.*was deleted.*not in the invitation that you last checked", "reporter", "delete", stream, "--yes")
}
