//go:build unix

package main

import (
	"bufio"
	"os"
	"strings"
	"testing"

	"lanternpost/internal/testkit"
)

func TestAStoppedWaitDoesNotHideALateText(t *testing.T) {
	t.Parallel()
	r := newRestorable(t)
	r.write("a", []byte("a"))
	send, said := r.command("send", "--wait", "--file", "a"), ""
	input, lines := testkit.Must(send.StdinPipe()), bufio.NewScanner(testkit.Must(send.StderrPipe()))
	r.check(send.Start())
	for lines.Scan() {
		if said += lines.Text() + "\n"; strings.Contains(lines.Text(), "Waiting for a reply") {
			testkit.Must(input.Write(make([]byte, 2<<20))) // more than a pipe holds, so some has been read
			r.check(send.Process.Signal(os.Interrupt))
		}
	}
	if send.Wait() == nil || !strings.Contains(said, "it was not sent") || strings.Contains(said, "all that you sent") {
		t.Errorf("it said: %s", said)
	}
}
