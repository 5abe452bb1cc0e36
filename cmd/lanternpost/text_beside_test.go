package main

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lanternpost/internal/lab/testkit"
	"lanternpost/internal/message"
)

func (r *restorable) pipe(input io.Reader, succeeds bool, want string, args ...string) {
	r.Helper()
	command := r.command(args...)
	command.Stdin = input
	if said, err := command.CombinedOutput(); (err == nil) != succeeds || !strings.Contains(string(said), want) {
		r.Errorf("%q: %v\n%s\nwant %s", args, err, said, want)
	}
}

func TestAPipedTextGoesWithItsFiles(t *testing.T) {
	t.Parallel()
	r := newRestorable(t)
	r.write("a", []byte("first\nsecond\n"))
	r.pipe(strings.NewReader("Compare it with report.pdf"), true, "Saved: your message", "send", "--file", "a")
	r.pipe(strings.NewReader("\n"), true, "Saved: a", "send", "--file", "a")
	r.pipe(strings.NewReader(strings.Repeat("x", message.MaxSize+1)), false, "attach it", "send", "--file", "a")
	r.pipe(strings.NewReader("big\r\na\r\n"), false, "a loop", "send", "--file", "a")
	list := testkit.Must(os.Open(filepath.Join(r.dir, "a")))
	defer list.Close()
	testkit.Must(list.Seek(int64(len("first\n")), io.SeekStart))
	r.pipe(list, false, "a loop", "send", "--file", "a")
	r.expectHeld("one Compare it with report.pdf a a")

	r.pipe(strings.NewReader("Fill this in."), true, "is saved", "inbox", "reply", r.stream, "--file", "a")
	r.run("Fill this in", "replies")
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

func TestATextInUTF16IsShownAsText(t *testing.T) {
	for _, text := range []string{"\xff\xfet\x00\xe9\x00", "\xfe\xff\x00t\x00\xe9"} {
		if shown := quote([]byte(text)); shown != quote([]byte("té")) {
			t.Errorf("%q is shown as %q", text, shown)
		}
	}
	if shown := quote([]byte("\xff\xfet")); !strings.Contains(shown, `\xff\xfet`) {
		t.Errorf("other bytes are shown as %q", shown)
	}
}
