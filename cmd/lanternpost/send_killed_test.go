package main

import (
	"bufio"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"lanternpost/internal/testkit"
	"lanternpost/lanterntest"
)

var kills = flag.Int("kills", 5, "how many sends TestKillsAroundTheEndOfASendDoubleNothing kills")

// killAfter runs a command, and kills it a while after it has printed something. It reports whether that was in time.
func (p *tips) killAfter(printed string, delay time.Duration, args ...string) (killed bool) {
	command := p.command(args...)
	output := testkit.Must(command.StdoutPipe())
	command.Stderr = command.Stdout
	p.check(command.Start())
	for lines := bufio.NewScanner(output); lines.Scan() && !strings.Contains(lines.Text(), printed); {
	}
	time.Sleep(delay)
	_ = command.Process.Kill()
	return command.Wait() != nil
}

func TestASendThatIsKilledAfterItSaidSavedDeliversOnce(t *testing.T) {
	p := newTips(t, lanterntest.New(t))
	p.write("file", []byte("x"))
	send := []string{"send", "--key", "k", "--to", p.address, "yes", "--file", "file"}
	waiting := slices.Concat(send, []string{"--wait"})
	p.killAfter("Waiting for a reply", 0, waiting...)
	p.run("Saved", "send", "between")
	p.killAfter("Waiting for a reply", 0, waiting...)
	p.run("already had", send...)
	stream := p.expect("yes", "file", "between")

	p.killAfter("Waiting for a reply", 0, waiting...)
	testkit.Must(p.inbox.Reply(p.Context(), stream, []byte("Are you sure?"), ""))
	p.run("sure", "replies")
	p.killAfter("Waiting for a reply", 0, waiting...)
	p.run("Saved", "send", "yes", "--file", "file") // the answer
	p.expect("yes", "file")

	p.run("Erased", "forget")
	if left := p.files(); len(left) != 1 {
		t.Errorf("left: %q", left)
	}
}

func TestKillsAroundTheEndOfASendDoubleNothing(t *testing.T) {
	p := newTips(t, lanterntest.New(t))
	for i := range *kills {
		send := []string{"send", "--key", fmt.Sprint(i), "--to", p.address, "yes"}
		if p.killAfter("Saved", rand.N(5*time.Millisecond), send...) {
			p.run("Saved", send...)
		}
		p.expect("yes")
	}
}
