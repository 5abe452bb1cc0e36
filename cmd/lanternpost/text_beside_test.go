package main

import (
	"io"
	"os"
	"strings"
	"testing"

	"lanternpost/internal/testkit"
)

func (r *restorable) pipe(input io.Reader, succeeds bool, want string, args ...string) {
	r.Helper()
	command := r.command(args...)
	command.Stdin = input
	if said, err := command.CombinedOutput(); (err == nil) != succeeds || !strings.Contains(string(said), want) {
		r.Errorf("%q: %v\n%s\nwant %s", args, err, said, want)
	}
}

func TestInputBesideFilesIsSentOnlyWithADash(t *testing.T) {
	t.Parallel()
	r := newRestorable(t)
	r.write("a", []byte("a"))
	for _, command := range [][]string{{"send", "--file", "a"}, {"inbox", "reply", r.stream, "--file", "a"}} {
		r.pipe(strings.NewReader("the rest of a loop's list\n"), false, "</dev/null", command...)
		r.pipe(strings.NewReader("See report.pdf"), true, "aved", append(command, "-")...)
	}
	r.expectHeld("one See report.pdf a")
	r.run(`^Reply \w{8}:\n  \| See report`, "replies")
}

func TestFilesDoNotWaitForASilentPipeNorHideALateText(t *testing.T) {
	t.Parallel()
	r := newRestorable(t)
	input, writer, err := os.Pipe()
	r.check(err)
	defer input.Close()
	defer writer.Close()
	r.write("a", []byte("a"))
	r.pipe(input, true, "only the files are sent", "send", "--file", "a")

	send := r.command("send", "--file", "big")
	send.Stdin = input
	said := r.across(send, func() {
		testkit.Must(writer.WriteString("late"))
		r.restart(func() {})
	})
	if send.ProcessState.Success() || !strings.Contains(said, "it was not sent") {
		t.Errorf("it said: %s", said)
	}
	r.expectHeld("one a big")
}
