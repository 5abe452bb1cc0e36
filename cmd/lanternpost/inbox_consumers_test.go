//go:build unix

package main

import (
	"bufio"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lanternpost/internal/testkit"
)

// follow runs the command until it has shown a text, and returns all that it printed. meanwhile comes after its start.
func (d desk) follow(until string, meanwhile func(), args ...string) (shown string) {
	d.Helper()
	command := d.command(append([]string{"inbox", "follow"}, args...)...)
	output := bufio.NewReader(testkit.Must(command.StdoutPipe()))
	d.check(command.Start())
	for meanwhile(); !strings.Contains(shown, "| "+until); {
		shown += testkit.Must(output.ReadString('\n'))
	}
	d.check(command.Process.Signal(os.Interrupt))
	shown += string(testkit.Must(io.ReadAll(output)))
	d.check(command.Wait())
	return shown
}

func TestFollowShowsEachMessageOnceAndKeepsOnlyANamedConsumer(t *testing.T) {
	d := newDesk(t)
	want := func(shown string, texts ...string) {
		t.Helper()
		if strings.Count(shown, "| ") != len(texts) || !strings.Contains(shown, "| "+texts[0]) {
			t.Errorf("it showed %q, want %q", shown, texts)
		}
	}
	want(d.follow("third", func() {
		testkit.Eventually(t, "the command to begin", func() bool { return strings.Contains(d.run(".*", "inbox", "status")[0], "consumers  tmp-") })
		d.run("Saved", "send", "second")
		d.restart(func() {})
		d.run("Saved", "send", "third")
	}), "second", "third")
	want(d.follow("third", func() {}, "--all"), "hello", "second", "third")
	want(d.follow("third", func() {}, "--as", "desk"), "hello", "second", "third")
	want(d.follow("fourth", func() { d.run("Saved", "send", "fourth") }, "--as", "desk"), "fourth")
	d.run("\nconsumers  desk\n", "inbox", "status")
	d.run("error.*consumer's name", "inbox", "follow", "--as", "my desk")

	d.run("Dropped", "inbox", "delete", "--consumer", "desk")
	d.run("error.*no consumer", "inbox", "delete", "--consumer", "desk")
}

func TestCommandsNameTheStepThatReplacesACursor(t *testing.T) {
	d := newDesk(t)
	d.run("is saved", "inbox", "reply", d.stream, "Thanks.")
	place := d.run(`ref (\d+)-`, "inbox", "read", d.stream)[1]
	d.run("error.*--as NAME", "inbox", "follow", "--after", place)
	d.run("error.*--message REF", "inbox", "delete", d.stream, "--through", place)
	for _, args := range []string{"save " + place, "delete --message " + place, "withdraw " + d.stream + " 1"} {
		d.run("error.*NUMBER-ID that `lanternpost inbox read` shows", strings.Fields("inbox "+args)...)
	}
	d.run("hello.*Thanks", "inbox", "read", d.stream)
}

func TestAKeyWithdrawsAllThatItsReplyCommandSaved(t *testing.T) {
	d := newDesk(t)
	d.check(os.WriteFile(filepath.Join(d.dir, "map"), []byte("here"), 0o600))
	d.check(os.WriteFile(filepath.Join(d.dir, "plan"), []byte("there"), 0o600))
	d.run("is saved", "inbox", "reply", d.stream, "Come at six.", "--file", "map", "--file", "plan", "--key", "six")
	d.run("is saved", "inbox", "reply", d.stream, "Kept.", "--key", "kept")
	d.run("Reply 1 is deleted.*had not confirmed.*Reply 2 is deleted.*Reply 3 is deleted", "inbox", "withdraw", d.stream, "--key", "six")
	d.run("error.*no reply under that key", "inbox", "withdraw", d.stream, "--key", "seven")
	d.run("error.*ref, or --key", "inbox", "withdraw", d.stream)
	if left := d.run(".*Kept.*", "inbox", "read", d.stream)[0]; strings.Contains(left, "six") || strings.Contains(left, "map") {
		t.Errorf("the stream still has\n%s", left)
	}
}

// All of it falls within one step of the stored times.
func TestReadAndListKeepTheOrderOfSaving(t *testing.T) {
	d := newDesk(t)
	for _, text := range []string{"one", "two"} {
		d.run("is saved", "inbox", "reply", d.stream, "ask "+text)
		d.run("Saved", "send", "say "+text)
	}
	d.run("is saved", "inbox", "reply", d.stream, "bye")
	refs := d.run(`ref (\S+)\n  \| hello.*ask one.*say one.*ask two.*ref (\S+)\n  \| say two.*bye`, "inbox", "read", d.stream)

	address := d.run(`address +(\S+)`, "inbox", "status")[1]
	d.run("Saved", "send", "--conversation", "other.toml", "--to", address, "another")
	d.run(d.stream+".*\n[0-9a-f]{16} ", "inbox", "list")
	d.run("Saved", "send", "say three")
	d.run("\n[0-9a-f]{16} .*\n"+d.stream, "inbox", "list")

	d.run("Deleted message.*Deleted message", "inbox", "delete", "--message", refs[1], "--message", refs[2])
	d.run("^Deleted 2 messages and 0 files", "inbox", "delete", d.stream)
}
