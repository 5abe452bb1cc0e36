package main

import (
	"bytes"
	"cmp"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"lanternpost/inbox"
	"lanternpost/internal/testkit"
	"lanternpost/internal/testkit/inboxtest"
	"lanternpost/lanterntest"
)

const newsroomChild = "LANTERNPOST_TEST_NEWSROOM"

// The test binary stands in for the command.
func init() {
	if os.Getenv(newsroomChild) != "" {
		takeChildLine()
		main()
		os.Exit(0)
	}
}

func TestMain(m *testing.M) {
	testkit.MostlyWaits()
	m.Run()
}

// newsroom runs commands in one folder.
type newsroom struct {
	*testing.T
	dir, network string
}

func (n newsroom) check(err error) {
	if n.Helper(); err != nil {
		n.Fatal(err)
	}
}

func (n newsroom) command(args ...string) *exec.Cmd {
	self, err := os.Executable()
	n.check(err)
	if len(args) > 0 && args[0] == "send" && !slices.Contains(args, "--key") { // so it is a new letter, as a script would have it
		args = slices.Insert(slices.Clone(args), 1, "--key", testkit.NewKey())
	}
	command := exec.CommandContext(n.Context(), self, args...)
	command.Dir = n.dir
	command.Env = append(os.Environ(), newsroomChild+"=1", "LANTERNPOST_NETWORK="+cmp.Or(n.network, "none.toml"), "LANTERNPOST_INBOX=tips",
		"HOME="+n.dir, "XDG_CONFIG_HOME="+n.dir, "LANTERNPOST_NO_PASSPHRASE=1")
	return command
}

func (n newsroom) start(args ...string) (kill func()) {
	command := n.command(args...)
	n.check(command.Start())
	kill = func() {
		_ = command.Process.Kill()
		_ = command.Wait()
	}
	n.Cleanup(kill)
	return kill
}

// run returns the submatches of want in the command's output. A want that starts
// with "error" expects a failure.
func (n newsroom) run(want string, args ...string) []string {
	n.Helper()
	return n.match(want, strings.HasPrefix(want, "error"), args)
}

// fails is run for a failure, with a want that may match before the error.
func (n newsroom) fails(want string, args ...string) {
	n.Helper()
	n.match(want, true, args)
}

func (n newsroom) match(want string, fails bool, args []string) []string {
	n.Helper()
	command, output := n.command(args...), newTranscript()
	command.Stdout, command.Stderr = output, output
	err := command.Run()
	match := regexp.MustCompile("(?s)" + want).FindStringSubmatch(output.withoutDueHoldups())
	if match == nil || (err != nil) != fails || bytes.ContainsAny(output.all, "\x1b\a\r") {
		n.Fatalf("%q: %v\n%s\nwant %s", args, err, output.all, want)
	} else if output.undue != nil {
		n.Fatalf("%q said too soon, or in the wrong words: %q", args, output.undue)
	}
	return match
}

func (n newsroom) awaitBytes(least int64) {
	cfg, err := inbox.LoadConfig(filepath.Join(n.dir, "tips", inbox.ConfigFile))
	n.check(err)
	remote, err := inbox.Connect(cfg)
	n.check(err)
	defer remote.Close()
	for deadline := time.Now().Add(2 * time.Minute); ; time.Sleep(5 * time.Millisecond) {
		if status, err := remote.Status(n.Context()); err == nil && status.Bytes >= least {
			return
		} else if time.Now().After(deadline) {
			n.Fatalf("the inbox has %d bytes, %v", status.Bytes, err)
		}
	}
}

// goOn waits for the inbox, and resumes it if its store is an old one.
func (n newsroom) goOn() {
	n.awaitBytes(0)
	remote := testkit.Must(inbox.Connect(testkit.Must(inbox.LoadConfig(filepath.Join(n.dir, "tips", inbox.ConfigFile)))))
	defer remote.Close()
	n.check(inboxtest.GoOn(n.Context(), remote))
}

func TestNewsroom(t *testing.T) {
	n := newsroom{t, t.TempDir(), lanterntest.New(t).NetworkFile}
	n.run("error.*holds no inbox", "inbox", "list")
	n.run("error.*no conversation", "replies")
	address := n.run(`\S+@\S+`, "inbox", "init", "--address", testkit.ServerAddress(), "--api", testkit.ServerAddress())[0]
	n.run("error.*is it running", "inbox", "list")
	killInbox := n.start("inbox", "run")
	n.awaitBytes(0)

	// A mistyped address does not stand in the way of the right one.
	n.run("error.*does not let.*If the address.*as published", "send", "--to", strings.Split(address, "@")[0]+"@127.0.0.2:1", "x")

	// The source and the inbox are both killed in mid-file.
	name, text := "-\x1b[2J $(x), leak.pdf", "first\r\n\x1b]0;owned\a"
	content := make([]byte, 12<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	n.check(os.WriteFile(filepath.Join(n.dir, name), content, 0o600))
	send := []string{"send", "--key", "leak", "--to", address, "--file", "./" + name, text}
	killSource := n.start(send...)
	n.awaitBytes(1 << 20)
	killInbox()
	killSource()
	n.start("inbox", "run")
	n.awaitBytes(1 << 20)
	n.run(`Saved: your message.*: [1-9]\d*%.*Saved: .*leak.pdf`, send...)
	n.run("No new replies", "replies")

	stream := n.run(`\n([0-9a-f]{16}) +\S+ \S+ +2 `, "inbox", "list")[1]
	ref := n.run(`\| first\n  \| \\x1b\]0;owned\\a\n.*ref (\S+)\n  file, 12.6 MB: -\\x1b`, "inbox", "read", stream[:6])[1]
	saved, err := os.ReadFile(n.run(`\S*/`+ref+`--__2J___x___leak.pdf`, "inbox", "save", ref)[0])
	if err != nil || !bytes.Equal(saved, content) {
		t.Fatalf("saved %d bytes, %v", len(saved), err)
	}
	n.run("error.*exists", "inbox", "save", ref)
	n.run(`new.folder.`+ref, "inbox", "save", ref, "--into", "new/folder")

	n.run("Reply 1 is saved", "inbox", "reply", stream, "Thanks.\x1b[H")
	n.run(`Reply \w{8}:\n  \| Thanks.\\x1b\[H`, "replies")
	n.run("No new replies", "replies")
	n.run("Thanks", "replies", "--all")
	n.run("1 of 1", "inbox", "list")

	// The source's file is restored from a backup.
	path := filepath.Join(n.dir, "conversation.toml")
	backup, err := os.ReadFile(path)
	n.check(err)
	n.run("Saved", "send", "second")
	n.check(os.WriteFile(path, backup, 0o600))
	n.run("Saved", "send", "third")
	n.run("Saved", "send", "third")
	n.run(`first.*Thanks.*second.*third.*third\n\n$`, "inbox", "read", stream)
	n.run(` 5 `, "inbox", "list")
	n.run("error.*another inbox", "send", "--to", strings.Repeat("0", 64)+"@localhost:1", "x")

	n.check(os.WriteFile(filepath.Join(n.dir, "form.txt"), []byte("a form"), 0o600))
	n.run("error.*names a file", "inbox", "reply", stream, "form.txt")
	n.run("error.*looks like the path", "inbox", "reply", stream, "from.txt")
	var second string
	for range 2 {
		second = n.run(`Reply 2 is saved.*ref is (2-\w+).*Reply 3 is saved.*form.txt \(6 B\)`, "inbox", "reply", stream, "Fill this in.", "--file", "form.txt", "--key", "k")[1]
	}
	n.run("Reply 2 is deleted.*had not confirmed", "inbox", "withdraw", stream, second)
	n.run("error.*no such reply", "inbox", "withdraw", stream, "9"+second[1:])
	n.run(`Reply \w{8} has been deleted.*Saved as.*form.txt`, "replies", "--into", ".")
	n.run("reply 3, received  ref \\S+\n  file, 6 B: form.txt", "inbox", "read", stream)
	n.run("is banned", "inbox", "ban", stream)
	n.run("2 of 3 +banned", "inbox", "list")
	n.run("error.*refuses this stream.*waiting will not help", "replies")
	n.run("may write again", "inbox", "ban", stream, "--lift")
	n.run("No new replies", "replies")

	n.run("error.*would delete 4 messages and 1 file.*--yes", "inbox", "delete", stream[:6])
	n.run("^Deleted message "+ref, "inbox", "delete", "--message", ref)
	n.run("^Deleted 4 messages and 0 files", "inbox", "delete", stream, "--yes")
	n.run("^$", "inbox", "read", stream)
	n.run(`holds +0 B`, "inbox", "status")
}

func TestEveryCommandReportsAFileThatTheInboxLost(t *testing.T) {
	n := newsroom{t, t.TempDir(), lanterntest.New(t).NetworkFile}
	address := n.run(`\S+@\S+`, "inbox", "init", "--address", testkit.ServerAddress(), "--api", testkit.ServerAddress())[0]
	n.check(os.WriteFile(filepath.Join(n.dir, "minutes.pdf"), []byte("minutes"), 0o600))
	sendOnce := func(args ...string) {
		defer n.start("inbox", "run")()
		n.awaitBytes(0)
		n.run("Saved", append([]string{"send", "--to", address}, args...)...)
	}
	tips, backup := filepath.Join(n.dir, "tips"), filepath.Join(n.dir, "backup")
	sendOnce("first")
	n.check(os.CopyFS(backup, os.DirFS(tips)))
	sendOnce("--file", "minutes.pdf")
	n.check(os.RemoveAll(tips))
	n.check(os.Rename(backup, tips))
	n.start("inbox", "run")
	n.goOn()
	path := filepath.Join(n.dir, "conversation.toml")
	unaware := testkit.Must(os.ReadFile(path))
	for _, args := range [][]string{{"replies"}, {"send", "second"}, {"send", "--file", "minutes.pdf"}} {
		n.check(os.WriteFile(path, unaware, 0o600))
		n.run("error.*has lost.*file 1.*send it again", args...)
		n.run("Saved|No new replies", args...)
	}
	n.run(`\n[0-9a-f]{16} +\S+ \S+ +3 `, "inbox", "list")
}

func TestAConversationOutlivesItsInboxsKeyAndAddress(t *testing.T) {
	n := newsroom{t, t.TempDir(), lanterntest.New(t).NetworkFile}
	first, second := testkit.ServerAddress(), testkit.ServerAddress()
	original := n.run(`\S+@\S+`, "inbox", "init", "--address", first, "--listen", first, "--api", testkit.ServerAddress())[0]
	whileOpen := func(want string, args ...string) {
		defer n.start("inbox", "run")()
		n.awaitBytes(0)
		n.run(want, args...)
	}
	whileOpen("Saved", "send", "--to", original, "one")
	rotated := n.run(`\S+@\S+`, "inbox", "rotate-key")[0]
	whileOpen("Saved", "send", "two")
	whileOpen("Saved", "send", "--to", original, "two again")

	// It moves while the source is away.
	settings := filepath.Join(n.dir, "tips", inbox.ConfigFile)
	n.check(os.WriteFile(settings, bytes.ReplaceAll(testkit.Must(os.ReadFile(settings)), []byte(first), []byte(second)), 0o600))
	moved := strings.Replace(rotated, first, second, 1)
	n.run("error.*--moved", "send", "--to", moved, "x")
	whileOpen("Saved", "send", "--to", moved, "--moved", "three")
	whileOpen(`\n[0-9a-f]{16} +\S+ \S+ +4 `, "inbox", "list")
}
