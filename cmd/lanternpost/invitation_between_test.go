package main

import (
	"testing"

	"lanternpost/internal/lab/testkit"
	"lanternpost/lanterntest"
)

func TestAnInvitationFromBetweenTwoChangesOfKeyKeepsWorking(t *testing.T) {
	t.Parallel()
	n := newsroom{t, t.TempDir(), lanterntest.New(t).NetworkFile}
	n.run("", "inbox", "init", "--address", testkit.ServerAddress(), "--api", testkit.ServerAddress())
	n.run("", "reporter", "init", "alice")
	n.run("", "inbox", "invite", "alice.card")
	stop := n.start("inbox", "run")
	n.awaitBytes(0)
	n.run("Saved", "send", "-i", "invitation.txt", "one")
	stop()
	n.run("", "inbox", "rotate-key")
	n.run("", "inbox", "invite", "alice.card")
	n.run("", "inbox", "rotate-key")
	n.start("inbox", "run")
	n.awaitBytes(0)
	n.run("Saved", "send", "-i", "invitation.txt", "two")
	n.run("Saved", "send", "-i", "invitation.txt", "three")
}
