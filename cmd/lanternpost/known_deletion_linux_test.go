//go:build knownbugs

package main

import (
	"strings"
	"testing"

	"lanternpost/internal/testkit"
	"lanternpost/lanterntest"
)

func TestKnownBugDeletionTakesAnUnshownTip(t *testing.T) {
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
	said, _ := n.command("reporter", "delete", stream, "--yes").CombinedOutput() // a refusal would be right too
	if left, _ := n.command("reporter", "read", stream).CombinedOutput(); !strings.Contains(string(left), "the real tip") {
		t.Errorf("a tip that nobody has seen is gone: %s", said)
	}
}
