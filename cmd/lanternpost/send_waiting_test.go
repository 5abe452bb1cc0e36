package main

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lanternpost/internal/conversation"
	"lanternpost/internal/testkit"
	"lanternpost/lanterntest"
)

// startWaiting returns once a command waits for a reply. rest waits for its end, and returns what it printed after that.
func (n newsroom) startWaiting(args ...string) (kill func(), rest func() string) {
	command := n.command(args...)
	output := testkit.Must(command.StdoutPipe())
	command.Stderr = command.Stdout
	n.check(command.Start())
	for seen, next := "", make([]byte, 1); !strings.Contains(seen, "Waiting for a reply"); seen += string(next) {
		if _, err := output.Read(next); err != nil {
			n.Fatalf("%q printed %s", args, seen)
		}
	}
	return func() { _, _ = command.Process.Kill(), command.Wait() }, func() string {
		defer command.Wait() //nolint:errcheck // its output tells
		return string(testkit.Must(io.ReadAll(output)))
	}
}

// ownInbox sets up an inbox as a process of its own. restart stops it, and calls meanwhile.
func ownInbox(t *testing.T) (n newsroom, address string, restart func(meanwhile func())) {
	n, kill := newsroom{t, t.TempDir(), lanterntest.New(t).NetworkFile}, func() {}
	address = n.run(`\S+@\S+`, "inbox", "init", "--address", testkit.ServerAddress(), "--api", testkit.ServerAddress())[0]
	restart = func(meanwhile func()) {
		kill()
		meanwhile()
		kill = n.start("inbox", "run")
		n.goOn()
	}
	restart(func() {})
	return n, address, restart
}

func TestAWaitingCommandStoresTheInboxsNewKey(t *testing.T) {
	t.Parallel()
	n, address, restart := ownInbox(t)
	n.run("Saved", "send", "--to", address, "tip")
	rotate := func() { address = n.run(`\S+@\S+`, "inbox", "rotate-key")[0] }
	stored := func() bool {
		return testkit.Must(conversation.Open(filepath.Join(n.dir, "conversation.toml"), nil)).State.Inbox.String() == address
	}
	restart(rotate)
	kill, _ := n.startWaiting("replies", "--wait")
	defer kill()
	if !stored() {
		t.Fatal("the key that it met as it connected is not stored")
	}
	restart(rotate)
	for deadline := time.Now().Add(2 * time.Minute); !stored(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the key that it met as it waited is not stored")
		}
	}
}

func TestALossDuringAWaitIsToldOnce(t *testing.T) {
	t.Parallel()
	n, address, restart := ownInbox(t)
	_, rest := n.startWaiting("send", "--to", address, "--wait", "the tip")
	restart(func() {
		store := filepath.Join(n.dir, "tips", "store")
		n.check(os.RemoveAll(store))
		n.check(os.Mkdir(store, 0o700))
		n.run("begun empty", "inbox", "resume", "--empty")
	})
	if told := rest(); !strings.Contains(told, "has lost") || strings.Contains(told, "was saved") {
		t.Errorf("it printed %s", told)
	}
	n.run("Saved", "send", "the tip")
	n.run("the tip", "inbox", "read", n.run(`\n([0-9a-f]{16}) `, "inbox", "list")[1])
}
