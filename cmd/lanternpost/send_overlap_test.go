package main

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lanternpost/internal/base/config"
	"lanternpost/internal/testkit"
)

// restorable is a conversation with an inbox that can go back to a backup.
type restorable struct {
	*tips
	stream  string
	restart func(meanwhile func())
}

func newRestorable(t *testing.T) *restorable {
	n, address, restart := ownInbox(t)
	r := &restorable{tips: &tips{newsroom: n}, restart: restart}
	r.gate(address)
	r.run("Saved", "send", "--to", r.address, "one")
	r.stream = r.run(`\n([0-9a-f]{16}) `, "inbox", "list")[1]
	r.write("big", testkit.Random(1<<20))
	return r
}

func (r *restorable) copyStore(from, to string) {
	r.restart(func() {
		r.check(os.RemoveAll(filepath.Join(r.dir, to)))
		r.check(os.CopyFS(filepath.Join(r.dir, to), os.DirFS(filepath.Join(r.dir, from))))
	})
}

func (r *restorable) backUp()  { r.copyStore("tips/store", "backup") }
func (r *restorable) restore() { r.copyStore("backup", "tips/store") }

// across runs a command that is stuck in a transfer while meanwhile runs, and returns its standard error.
func (r *restorable) across(command *exec.Cmd, meanwhile func()) string {
	var said bytes.Buffer
	command.Stderr = &said
	r.stall.Store(true)
	r.check(command.Start())
	select {
	case <-r.stalled:
	case <-testkit.Context(r).Done():
		r.Fatalf("%q moved nothing", command.Args)
	}
	r.stall.Store(false)
	meanwhile()
	_ = command.Wait() // its output tells
	return said.String()
}

func TestCommandsThatOverlap(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]func(*restorable){
		"an upload that outlasts a loss is remembered": func(r *restorable) {
			r.backUp()
			r.write("small", []byte("small"))
			upload := r.command("send", "--file", "big")
			if said := r.across(upload, func() {
				r.stall.Store(true) // so that it cannot finish before the loss is told
				r.run("Saved", "send", "--file", "small")
				r.restore()
				r.run(`error.*: file 1\.`, "replies")
				r.stall.Store(false)
				r.restart(func() {})
			}); !upload.ProcessState.Success() {
				r.Fatal(said)
			}
			r.restore()
			r.run(`error.*: file 2\.`, "replies")
		},
		"a reply that a waiting command shows is not new again": func(r *restorable) {
			r.backUp()
			_, rest := r.startWaiting("replies", "--wait")
			r.run("Saved", "send", "two")
			r.restore()
			r.run("error.*message 2", "replies")
			r.run("is saved", "inbox", "reply", r.stream, "thanks")
			if shown := rest(); !strings.Contains(shown, "thanks") {
				r.Fatal(shown)
			}
			r.run("^No new replies", "replies")
		},
		"a reply that was read during an upload is not new again": func(r *restorable) {
			r.run("is saved", "inbox", "reply", r.stream, "thanks")
			r.backUp()
			send := r.command("send", "two", "--file", "big")
			if said := r.across(send, func() {
				r.run("thanks", "replies")
				r.restore()
			}); !send.ProcessState.Success() {
				r.Error(said)
			}
			r.expectHeld("one two big") // it has sent its lost text again
			r.run("^No new replies", "replies")
		},
		"a loss passes no reply that could not be shown": func(r *restorable) {
			r.run("is saved", "inbox", "reply", r.stream, "--file", "big")
			long := r.command("inbox", "reply", r.stream)
			long.Stdin = strings.NewReader(strings.Repeat("long\n", 100_000))
			r.check(long.Run())
			r.backUp()
			r.run("Saved", "send", "two")
			replies, readOnly := r.command("replies"), testkit.Must(os.Open(filepath.Join(r.dir, "big")))
			defer readOnly.Close()
			replies.Stdout = readOnly
			r.across(replies, r.restore)
			r.run("error.*message 2", "replies")
			r.run(`^Reply \w{8}:.*big`, "replies")
		},
		"an upload whose end was not recorded arrives once": func(r *restorable) {
			r.write("big", testkit.Random(4<<20))
			r.startStalled("send", "--key", "k", "--file", "big")()
			send := []string{"send", "--key", "k", "two", "--file", "big"}
			kill := r.startStalled(send...)
			path := filepath.Join(r.dir, "conversation.toml")
			unlock := testkit.Must(config.Lock(r.Context(), path, "update")) // so that it cannot record the file's end
			if strings.Contains(r.run(".*", "inbox", "read", r.stream)[0], "big") {
				r.Error("the upload was not stalled")
			}
			r.restart(func() {})
			for ctx := testkit.Context(r); !strings.Contains(r.run(".*", "inbox", "read", r.stream)[0], "big"); time.Sleep(50 * time.Millisecond) {
				r.check(ctx.Err())
			}
			kill()
			unlock()
			r.run("Saved: big", send...)
			if held := r.run(".*", "inbox", "read", r.stream)[0]; strings.Count(held, "big") != 1 {
				r.Error(held)
			}
		},
		"a lost download does not end the conversation": func(r *restorable) {
			r.backUp()
			r.run("is saved", "inbox", "reply", r.stream, "--file", "big")
			if said := r.across(r.command("replies", "--into", "got"), r.restore); strings.Contains(said, "Warning") || !strings.Contains(said, "No new replies") {
				r.Error(said)
			}
			r.run("^Saved", "send", "two")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(newRestorable(t))
		})
	}
}
