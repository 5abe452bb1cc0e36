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

var kills = flag.Int("kills", 0, "how many sends TestKillsAroundTheEndOfASend measures")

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
	send := []string{"send", "--to", p.address, "yes", "--file", "file"}
	waiting := slices.Concat(send, []string{"--wait"})
	p.killAfter("Waiting for a reply", 0, waiting...)
	p.run("Saved", "send", "between")
	p.killAfter("Waiting for a reply", 0, waiting...)
	p.run("earlier run", send...)
	stream := p.expect("yes", "file", "between")

	// It has finished now, and a reply ends the next one that is stopped.
	p.killAfter("Waiting for a reply", 0, waiting...)
	testkit.Must(p.inbox.Reply(p.Context(), stream, []byte("Are you sure?"), ""))
	p.run("sure", "replies")
	p.killAfter("Waiting for a reply", 0, waiting...)
	p.expect("yes", "file", "yes", "file")

	p.run("Erased", "forget")
	if left := p.files(); len(left) != 1 {
		t.Errorf("left: %q", left)
	}
}

// No program can record its end and exit in one step, so this measures what is left of the gap.
func TestKillsAroundTheEndOfASend(t *testing.T) {
	if *kills == 0 {
		t.Skip("a measurement: set -kills")
	}
	p, killed, twice := newTips(t, lanterntest.New(t)), 0, 0
	for i := range *kills {
		send := []string{"send", "--to", p.address, fmt.Sprint("text ", i)}
		runs := 1
		if p.killAfter("Saved", rand.N(20*time.Millisecond), send...) {
			killed, runs = killed+1, 2
			p.run("Saved", send...)
		}
		texts, _ := p.arrived()
		if len(texts) == 0 || len(texts) > runs {
			t.Fatalf("%d runs of one send delivered %q", runs, texts)
		}
		twice += len(texts) - 1
	}
	t.Logf("%d sends were killed after they said Saved, and %d of those were delivered twice", killed, twice)
}
