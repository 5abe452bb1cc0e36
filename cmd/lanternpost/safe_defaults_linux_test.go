package main

import (
	"bytes"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"filippo.io/age"

	"lanternpost/internal/testkit"
	"lanternpost/lanterntest"
)

// shows runs a command at a terminal, where answers are typed ahead.
func (n newsroom) shows(want string, command *exec.Cmd, answers string) {
	n.Helper()
	started := n.typeAt(command, answers)
	shown, _ := io.ReadAll(started.keyboard) // which fails once the command has gone
	if err := started.Wait(); (err != nil) != strings.HasPrefix(want, "error") || !regexp.MustCompile("(?s)"+want).Match(shown) {
		n.Fatalf("%v: %s\nwant %s", err, shown, want)
	}
}

func (n newsroom) text(name string) string {
	return string(testkit.Must(os.ReadFile(filepath.Join(n.dir, name))))
}

func TestAKeyIsLeftUnlockedOnlyOnRequest(t *testing.T) {
	t.Parallel()
	n := newsroom{T: t, dir: t.TempDir()}
	plainly := func(line string) *exec.Cmd {
		command := n.command(strings.Fields(line)...)
		command.Env = append(command.Env, "LANTERNPOST_NO_PASSPHRASE=")
		return command
	}
	for _, line := range []string{"reporter init alice", "reporter masthead init"} {
		if said, err := plainly(line).CombinedOutput(); err == nil || !bytes.Contains(said, []byte("--no-passphrase")) {
			t.Errorf("%s without a terminal: %v: %s", line, err, said)
		}
		n.check(plainly(line + " --no-passphrase").Run())
	}
	piped := plainly("reporter --dir bob init bob")
	piped.Stdin = strings.NewReader("")
	if n.shows("New passphrase", piped, "five words\nfive words\n"); strings.Contains(n.text("bob/reporter.key"), "AGE-SECRET") {
		t.Error("the key is not locked")
	}
}

func TestAConversationThatIsBegunAtATerminalIsLocked(t *testing.T) {
	t.Parallel()
	p := newTips(t, lanterntest.New(t))
	p.shows("error.*--no-passphrase", p.withoutKey("--to", p.address, "never"), "\n")
	p.shows("New passphrase.*Saved", p.withoutKey("--to", p.address, "first"), "five words\nfive words\n")
	p.run("error.*passphrase is needed", "replies")
	p.shows("Passphrase.*Saved", p.withoutKey("second"), "five words\n")
	p.expect("first", "second")
}

func TestInitAsksForTheRetentionAtATerminal(t *testing.T) {
	t.Parallel()
	n := newsroom{T: t, dir: t.TempDir()}
	for dir, answers := range map[string]string{"limited": "\n3 months\n0\n90\n", "kept": "Never\n"} {
		n.shows("how many days", n.command("inbox", "--dir", dir, "init", "--address", testkit.ServerAddress()), answers)
		if limited := strings.Contains(n.text(dir+"/inbox.toml"), "\nretention = \"90d\""); limited != (dir == "limited") {
			t.Errorf("after %q it has the settings\n%s", answers, n.text(dir+"/inbox.toml"))
		}
	}
}

func TestBareCardsAndOlderKeysAreTakenOnlyOnRequest(t *testing.T) {
	t.Parallel()
	n := newsroom{t, t.TempDir(), lanterntest.New(t).NetworkFile}
	n.run("", "inbox", "init", "--address", testkit.ServerAddress())
	n.run("", "reporter", "init", "alice")
	n.run("error.*no key can ever be revoked", "inbox", "invite", "alice.card")

	n.run("", "reporter", "--dir", "bob", "init", "bob")
	older := strings.Split(n.text("bob/bob.card"), ":")
	older[1] = testkit.Must(age.GenerateX25519Identity()).Recipient().String()
	n.check(os.WriteFile(filepath.Join(n.dir, "bob.card"), []byte(strings.Join(older, ":")), 0o600))
	n.run("", "reporter", "masthead", "init")
	n.run("error.*older key of bob", "reporter", "masthead", "sign", "alice.card", "bob.card")
	n.run("alice, bob", "reporter", "masthead", "sign", "--older-keys", "alice.card", "bob.card")
	n.run("alice, bob", "reporter", "masthead", "sign") // or else the masthead would run out
}

func TestADeletionOffersToWithdrawTheRepliesThatWait(t *testing.T) {
	t.Parallel()
	n := alicesNewsroom(t)
	for _, role := range []string{"reporter", "inbox"} {
		answered := func() (stream string) {
			n.run("", "send", "-i", "invitation.txt", "hello")
			stream = n.run(`\n([0-9a-f]{16}) `, "reporter", "list")[1]
			n.run("hello", "reporter", "read", stream)
			n.run("", "reporter", "reply", stream, "--file", "alice.card", "Meet me at noon.")
			return stream
		}
		stream := answered()
		n.run("Left 2 replies.*--withdraw", role, "delete", stream, "--yes")
		n.shows("Withdraw them too.*Left 2 replies", n.command(role, "delete", stream), "y\n\n")
		n.shows("Withdraw them too", n.command(role, "delete", stream), "y\ny\n")
		n.run(`Deleted 1 message[^\n]*\n$`, role, "delete", answered(), "--yes", "--withdraw")
		if got := n.run(".*", "replies")[0]; strings.Contains(got, "noon") || strings.Contains(got, "alice.card") {
			t.Errorf("after `%s delete` the source gets %s", role, got)
		}
	}

	n.run("", "send", "-i", "invitation.txt", "again")
	stream := n.run(`\n([0-9a-f]{16}) `, "reporter", "list")[1]
	n.run("again", "reporter", "read", stream)
	n.run("", "inbox", "reply", stream, "--file", "alice.card", "Not hers.")
	n.run("Left 2 replies.*operator run", "reporter", "delete", stream, "--yes")
	n.fails("replies stay, which only their writers or the inbox's operator", "reporter", "delete", stream, "--yes", "--withdraw")
}
