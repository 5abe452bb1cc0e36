package main

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"lanternpost/internal/reporter"
	"lanternpost/internal/seal"
	"lanternpost/internal/testkit"
	"lanternpost/lanterntest"
)

func TestTheCommandsRefuseAMastheadThatIsOutOfDate(t *testing.T) {
	t.Parallel()
	n := newsroom{t, t.TempDir(), lanterntest.New(t).NetworkFile}
	n.run("", "inbox", "init", "--address", testkit.ServerAddress(), "--api", testkit.ServerAddress(), "--reporters", testkit.ServerAddress())
	n.start("inbox", "run")
	n.awaitBytes(0)
	n.run("", "inbox", "token", "add", "alice")
	var cards seal.Cards
	for i, dir := range []string{n.dir, t.TempDir(), t.TempDir()} {
		name := []string{"alice", "bob", "carol"}[i]
		cards = append(cards, testkit.Must(reporter.LoadCard(testkit.Must(reporter.Init(dir, name, nil)))))
	}
	key := seal.NewNewsroomKey()
	publish := func(file string, signed seal.Masthead) {
		n.check(os.WriteFile(filepath.Join(n.dir, file), []byte(signed.Text()), 0o600))
		n.run("", "inbox", "masthead", file)
	}
	first := testkit.Must(key.Sign(cards, seal.Stamp{}, time.Now(), time.Hour))
	publish(reporter.MastheadFile, first)
	publish("first.json", first)
	n.run("", "inbox", "invite", "--masthead", "first.json")
	n.run("", "reporter", "check", "invitation.txt")
	n.run("", "send", "-i", "invitation.txt", "--key", "once", "a tip")
	stream := n.run(`\n([0-9a-f]{16}) `, "reporter", "list")[1]

	second := testkit.Must(key.Sign(cards[:2], first.Stamp, time.Now(), time.Hour))
	publish("second.json", second)
	n.run("error.*revoked the key of carol", "inbox", "invite", "--masthead", "first.json")
	n.run("error.*revoked the key of carol", "reporter", "check", "invitation.txt") // which the inbox has to tell it

	third := testkit.Must(key.Renew(second, time.Now().Add(-time.Hour)))
	publish("third.json", third)
	n.run("error.*masthead has run out.*--accept-overdue", "reporter", "reply", stream, "thanks")
	n.run(`masthead ran out.* 0 of 0`, "reporter", "list")
	publish("fourth.json", testkit.Must(key.Renew(third, time.Now().Add(-time.Minute)))) // of which the folder has yet to hear
	n.run(`Saved.*colleagues too: bob\.`, "reporter", "reply", stream, "thanks", "--accept-overdue")
}
