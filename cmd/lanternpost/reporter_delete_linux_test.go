package main

import (
	"testing"

	"lanternpost/internal/testkit"
	"lanternpost/lanterntest"
)

func TestADeletionThatDoesNotAskTakesNoUnreadTip(t *testing.T) {
	t.Parallel()
	n := newsroom{t, t.TempDir(), lanterntest.New(t).NetworkFile}
	n.run("", "inbox", "init", "--address", testkit.ServerAddress(), "--api", testkit.ServerAddress(), "--reporters", testkit.ServerAddress())
	n.start("inbox", "run")
	n.awaitBytes(0)
	n.run("", "reporter", "init", "alice")
	n.run("", "inbox", "token", "add", "alice", "--may-delete")
	n.run("", "inbox", "invite", "alice.card")
	n.run("", "send", "-i", "invitation.txt", "hello")
	stream := n.run(`\n([0-9a-f]{16}) `, "reporter", "list")[1]
	n.run("hello", "reporter", "read", stream)
	n.run("", "send", "the real tip")
	n.fails("nothing.*was deleted.*1 unread tip", "reporter", "delete", stream, "--yes")
	n.fails("nothing.*was deleted.*1 unread tip", "reporter", "delete", stream)
	n.run("hello.*the real tip", "reporter", "read", stream)
	n.run("Deleted 2 messages", "reporter", "delete", stream, "--yes")
}
