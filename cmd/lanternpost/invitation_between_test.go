package main

import (
	"os"
	"path/filepath"
	"testing"

	"lanternpost/internal/testkit"
	"lanternpost/lanterntest"
)

func TestAnInvitationDoesNotReplaceAPageThatHoldsOne(t *testing.T) {
	t.Parallel()
	n := newsroom{t, t.TempDir(), lanterntest.New(t).NetworkFile}
	n.run("", "inbox", "init", "--address", testkit.ServerAddress())
	n.run("", "reporter", "init", "alice")
	n.run("", "inbox", "invite", "--irrevocable", "alice.card", "--out", "tips.html")
	page := filepath.Join(n.dir, "tips.html")
	n.check(os.WriteFile(page, append([]byte("<h1>Tips</h1>"), testkit.Must(os.ReadFile(page))...), 0o600))
	n.run("error.*is not an invitation", "inbox", "invite", "--irrevocable", "alice.card", "--out", "tips.html")
}

func TestAnInvitationFromBetweenTwoChangesOfKeyKeepsWorking(t *testing.T) {
	t.Parallel()
	n := invitedBetweenTwoKeys(t)
	n.run("Saved", "send", "-i", "invitation.txt", "two")
	n.run("Saved", "send", "-i", "invitation.txt", "three")
}

func TestAnInvitationThatIsFirstSeenAfterItsKeyWasPassed(t *testing.T) {
	t.Parallel()
	n := invitedBetweenTwoKeys(t)
	n.run("Saved", "send", "-i", "first.txt", "two")
	n.run("Saved", "send", "-i", "invitation.txt", "three")
}

// invitedBetweenTwoKeys has a conversation that knows the inbox's first key, an invitation with its second, and an inbox with its third.
func invitedBetweenTwoKeys(t *testing.T) newsroom { return invitedBetweenTwoKeysFor(t, "alice.card") }

func invitedBetweenTwoKeysFor(t *testing.T, whom string) newsroom {
	n := newsroom{t, t.TempDir(), lanterntest.New(t).NetworkFile}
	n.run("", "inbox", "init", "--address", testkit.ServerAddress(), "--api", testkit.ServerAddress())
	n.run("", "reporter", "init", "alice")
	n.run("", "inbox", "invite", "--irrevocable", whom)
	n.run("", "inbox", "invite", "--irrevocable", whom, "--out", "first.txt")
	stop := n.start("inbox", "run")
	n.awaitBytes(0)
	n.run("Saved", "send", "-i", "invitation.txt", "one")
	stop()
	n.run("", "inbox", "rotate-key")
	n.run("", "inbox", "invite", "--irrevocable", whom)
	n.run("", "inbox", "rotate-key")
	n.start("inbox", "run")
	n.awaitBytes(0)
	return n
}
