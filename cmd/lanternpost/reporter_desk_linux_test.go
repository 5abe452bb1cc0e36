package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/invitation"
	"lanternpost/internal/testkit"
	"lanternpost/lanterntest"
)

func TestAReportersCommandsTellTheTruthAndLoseNothing(t *testing.T) {
	t.Parallel()
	n, place := newsroom{t, t.TempDir(), lanterntest.New(t).NetworkFile}, testkit.ServerAddress()
	step := func(name string, act func(n newsroom)) {
		t.Run(name, func(t *testing.T) { act(newsroom{t, n.dir, n.network}) })
	}
	n.run("", "inbox", "init", "--address", place, "--api", testkit.ServerAddress(), "--reporters", testkit.ServerAddress())
	stop := n.start("inbox", "run")
	n.awaitBytes(0)
	n.run("", "reporter", "init", "alice")
	n.run("", "inbox", "token", "add", "alice", "--may-delete")
	n.run("", "inbox", "invite", "--irrevocable", "alice.card")
	send := []string{"send", "-i", "invitation.txt", "--key", "once", "a tip"}
	n.run("", send...)
	stream := n.run(`\n([0-9a-f]{16}) `, "reporter", "list")[1]

	step("an invitation replaces no key", func(n newsroom) {
		n.run("", "reporter", "--dir", "bob", "init", "bob")
		n.run("error.*is not an invitation", "inbox", "invite", "--irrevocable", "alice.card", "--out", "bob/reporter.key")
	})
	step("an unsealed reply gets a warning", func(n newsroom) {
		n.run("", "inbox", "withdraw", stream, n.run(`will not be shown.*Its ref is (\S+)\.`, "inbox", "reply", stream, "hello")[1])
	})
	n.run("", "reporter", "reply", stream, "thanks")
	step("every copy of a tip can be deleted", func(n newsroom) {
		n.run("", "reporter", "--dir", "carol", "init", "carol") // a repeat that is for one reporter is saved again
		n.run("", "inbox", "invite", "--irrevocable", "alice.card", "carol/carol.card", "--out", "both.txt")
		n.check(os.WriteFile(filepath.Join(n.dir, "copy.toml"), testkit.Must(os.ReadFile(filepath.Join(n.dir, "conversation.toml"))), 0o600))
		n.run("", "send", "--conversation", "copy.toml", "-i", "both.txt", "--new-reporters", "--for", "alice", "--key", "once", "a tip")
		refs := n.run(`ref (\S+)\n +\| a tip.*ref (\S+)\n  The same again as (\S+)\.`, "reporter", "read", stream)
		n.run("Deleted", "reporter", "delete", "--message", refs[3])
		n.fails("Deleted message "+refs[2], "reporter", "delete", "--message", refs[1], "--message", refs[2])
	})
	step("a reply that waits stays in the list", func(n newsroom) {
		n.run("", "reporter", "delete", stream)
		n.run(stream, "reporter", "list")
	})

	stop()
	nextKey := n.run(`([0-9a-f]{64})@`, "inbox", "rotate-key")[1]
	n.start("inbox", "run")
	n.awaitBytes(0)
	step("a token takes the next key", func(n newsroom) {
		if n.run("", "reporter", "list"); !strings.HasPrefix(string(testkit.Must(os.ReadFile(filepath.Join(n.dir, "inbox.token")))), nextKey) {
			n.Error("it has the old one")
		}
		n.run("", "reporter", "list")
	})
	step("a conversation takes an invitation with the next key, and no other", func(n newsroom) {
		n.run("", "inbox", "invite", "--irrevocable", "alice.card")
		forged, _, err := invitation.Read(filepath.Join(n.dir, "invitation.txt"))
		n.check(err)
		forged.Inbox = keys.Generate().ID().String() + "@" + place
		text, _, err := forged.Encode()
		n.check(os.WriteFile(filepath.Join(n.dir, "forged.txt"), []byte(testkit.Must(text, err)), 0o600))
		n.run("error.*another inbox", "replies", "-i", "forged.txt")
		n.run(`\| thanks`, "replies", "--all", "-i", "invitation.txt")
	})
}
