package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lanternpost/internal/message"
)

// Each start of the inbox begins a series of replies, and a stream's state remembers only the last few.
func TestAnOldReplyIsNotShownAgainHoweverManySeriesARestoreLoses(t *testing.T) {
	t.Parallel()
	n, address, restart := ownInbox(t)
	n.run("Saved", "send", "--to", address, "hello")
	stream := n.run(`\n([0-9a-f]{16}) `, "inbox", "list")[1]
	replace := func(to, from string) {
		restart(func() {
			n.check(os.RemoveAll(filepath.Join(n.dir, to)))
			n.check(os.CopyFS(filepath.Join(n.dir, to), os.DirFS(filepath.Join(n.dir, from))))
			n.check(os.Chmod(filepath.Join(n.dir, to, "identity.key"), 0o600))
		})
	}
	afterRestore := func(backup string) string {
		replace("tips", backup)
		first, _ := n.command("replies").CombinedOutput() // which tells of the loss
		return string(first) + n.run("(?s).*", "replies")[0]
	}

	// The source never gets this reply, whose number then goes to another.
	replace("empty", "tips")
	n.run("is saved", "inbox", "reply", stream, "the rival reply")
	replace("rival", "tips")
	replace("tips", "empty")

	n.run("is saved", "inbox", "reply", stream, "the first reply")
	replace("backup", "tips")
	for series := range message.MaxSeries + 2 {
		n.run("is saved", "inbox", "reply", stream, fmt.Sprint("reply ", series))
		restart(func() {})
	}
	n.run("the first reply", "replies")
	if told := afterRestore("backup"); strings.Contains(told, "the first reply") {
		t.Errorf("the first reply came again: %s", told)
	}
	if told := afterRestore("rival"); !strings.Contains(told, "the rival reply") {
		t.Errorf("a reply that is new was not shown: %s", told)
	}
}
