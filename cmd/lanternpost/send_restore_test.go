package main

import (
	"os"
	"path/filepath"
	"testing"

	"lanternpost/internal/testkit"
	"lanternpost/lanterntest"
)

func TestCommandsAcrossRestores(t *testing.T) {
	t.Parallel()
	p := &tips{newsroom: newsroom{t, t.TempDir(), lanterntest.New(t).NetworkFile}}
	address := p.run(`\S+@\S+`, "inbox", "init", "--address", testkit.ServerAddress(), "--api", testkit.ServerAddress())[0]
	store, kill := filepath.Join(p.dir, "tips", "store"), func() {}
	// swap restarts the inbox on a copy of another store, or on none, and keeps the one that it had.
	swap := func(keepAs, next string) {
		kill()
		p.check(os.MkdirAll(store, 0o700))
		p.check(os.Rename(store, filepath.Join(p.dir, keepAs)))
		if next != "" {
			p.check(os.CopyFS(store, os.DirFS(filepath.Join(p.dir, next))))
		} else {
			p.run("begun empty", "inbox", "resume", "--empty")
		}
		kill = p.start("inbox", "run")
		p.goOn()
	}
	swap("none", "")
	p.run("Saved", "send", "--to", address, "one")
	stream := p.run(`\n([0-9a-f]{16}) `, "inbox", "list")[1]
	p.run("is saved", "inbox", "reply", stream, "old")
	old := p.run(`(Reply \w{8}:).*old`, "replies")[1]
	p.run("is saved", "inbox", "reply", stream, "unread")
	swap("full", "full")

	// A send that was stopped is in the middle of what is then lost.
	unread := p.run(`(Reply \w{8}:).*unread`, "replies")[1]
	p.killAfter("Waiting for a reply", 0, "send", "--key", "k", "--wait", "two")
	p.run("Saved", "send", "three")
	swap("later", "")
	p.run("error.*messages 1 to 3", "send", "--key", "k", "two")
	p.run("^Saved", "send", "--key", "k", "two")
	p.run(`two`, "inbox", "read", stream)
	p.run("is saved", "inbox", "reply", stream, "between")
	p.run(`^Reply \w{8}:\n  \| between`, "replies", "--all")

	swap("empty", "full")
	p.run("is saved", "inbox", "reply", stream, "new")
	p.run("error.*: message 4\\.", "replies") // it has been told of 2 and 3
	latest := p.run(`^(Reply \w{8}:)\n[^\n]*new\n\n$`, "replies")[1]
	p.run("^"+old+".*old.*"+unread+".*unread.*"+latest+".*new", "replies", "--all")
}
