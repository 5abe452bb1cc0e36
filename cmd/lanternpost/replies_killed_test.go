package main

import (
	"path/filepath"
	"strings"
	"testing"

	"lanternpost/internal/testkit"
	"lanternpost/lanterntest"
)

func TestAReplyThatAKilledCommandWasPrintingIsPerhapsShownBefore(t *testing.T) {
	t.Parallel()
	p := newTips(t, lanterntest.New(t))
	p.run("Saved", "send", "--to", p.address, "--key", "key", "tip")
	testkit.Must(p.inbox.Reply(p.Context(), p.expect("tip"), []byte(strings.Repeat("more than a pipe holds\n", 20_000)), ""))
	killed := p.command("replies")
	output := testkit.Must(killed.StdoutPipe())
	p.check(killed.Start())
	testkit.Must(output.Read(make([]byte, 1)))
	p.check(killed.Process.Kill())
	_ = killed.Wait()
	p.run("Saved", "send", "--key", "another", "a command that shows no reply")
	if stray := testkit.Must(filepath.Glob(filepath.Join(p.dir, ".conversation*"))); stray != nil {
		t.Errorf("the kill has left %q", stray)
	}
	p.run(`^Reply \w{8} \(perhaps shown before\):\n  \| more`, "replies")
	p.run("^No new replies", "replies")
}

func TestAWaitForAReplyEndsOnceTheConversationIsForgotten(t *testing.T) {
	t.Parallel()
	r := newRestorable(t)
	_, rest := r.startWaiting("replies", "--wait")
	_ = r.command("forget").Run() // which cannot erase the state folder of a command that is running
	if said := rest(); !strings.Contains(said, "forgotten this conversation") {
		t.Errorf("it has said %q", said)
	}
}
