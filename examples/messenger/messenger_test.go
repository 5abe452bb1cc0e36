package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"lanternpost/inbox"
	"lanternpost/internal/testkit"
	"lanternpost/lanterntest"
)

type person struct {
	*testing.T
	dir, address string
}

func join(t *testing.T, networkFile, inboxAddress string) person {
	p := person{T: t, dir: t.TempDir()}
	testkit.Must(0, os.WriteFile(filepath.Join(p.dir, "network.toml"), testkit.Must(os.ReadFile(networkFile)), 0o600))
	u := &user{dir: p.dir}
	testkit.Must(0, u.act(testkit.Context(t), inboxAddress))
	p.address = u.Address
	return p
}

func (p person) write(timeout time.Duration, l letter) error {
	ctx, cancel := context.WithTimeout(p.Context(), timeout)
	defer cancel()
	return (&user{dir: p.dir}).act(ctx, "", l)
}

// backUp returns what puts back all that the app has stored so far. It leaves the files that have arrived since.
func (p person) backUp() (restore func()) {
	stored := func() []string {
		return slices.Concat(testkit.Must(filepath.Glob(filepath.Join(p.dir, "*conversation.toml*"))), testkit.Must(filepath.Glob(filepath.Join(p.dir, "user.json"))))
	}
	backup := map[string][]byte{}
	for _, path := range stored() {
		backup[path] = testkit.Must(os.ReadFile(path))
	}
	return func() {
		for _, path := range stored() {
			testkit.Must(0, os.Remove(path))
		}
		for path, content := range backup {
			testkit.Must(0, os.WriteFile(path, content, 0o600))
		}
	}
}

// writeFile returns the file's content.
func (p person) writeFile(timeout time.Duration, to person, name string) ([]byte, error) {
	path, content := filepath.Join(p.dir, name), testkit.Random(300_000)
	testkit.Must(0, os.WriteFile(path, content, 0o600))
	return content, p.write(timeout, letter{Peer: to.address, File: path})
}

// expect syncs until the person has had as many letters as want, and returns them.
func (p person) expect(want ...string) []letter {
	p.Helper()
	stored := &user{dir: p.dir}
	testkit.Eventually(p, fmt.Sprint(want), func() bool {
		testkit.Must(0, errors.Join((&user{dir: p.dir}).act(testkit.Context(p), ""), stored.load()))
		return len(stored.Received) >= len(want)
	})
	var got []string
	for _, l := range stored.Received {
		got = append(got, l.Peer+" "+l.Text)
	}
	if !slices.Equal(got, want) {
		p.Fatalf("received %q, want %q", got, want)
	}
	return stored.Received
}

func TestUsersWriteToEachOther(t *testing.T) {
	network, dir := lanterntest.New(t), t.TempDir()
	address := testkit.Must(inbox.Init(dir, inbox.InitOptions{Listen: testkit.ServerAddress(), API: testkit.ServerAddress()}))
	cfg := testkit.Must(inbox.LoadConfig(filepath.Join(dir, inbox.ConfigFile)))
	runInbox := func(ctx context.Context) error { return inbox.Run(ctx, cfg) }
	stopInbox := testkit.Daemon(t, runInbox)
	ann, bob := join(t, network.NetworkFile, address), join(t, network.NetworkFile, address)

	// While the inbox is down, Ann's letters wait in her outbox.
	stopInbox()
	const briefly = 100 * time.Millisecond
	textErr := ann.write(briefly, letter{Peer: bob.address, Text: "Hello, Bob."})
	photo, fileErr := ann.writeFile(briefly, bob, "photo.jpg")
	if textErr == nil || fileErr == nil {
		t.Fatalf("with the inbox down: %v, and %v", textErr, fileErr)
	}
	testkit.Daemon(t, runInbox)

	// She sends them, crashes before she can store that, and sends them again.
	restore := ann.backUp()
	ann.expect()
	restore()
	ann.expect()

	// The service crashes after it has forwarded the first, and starts again.
	remote := testkit.Must(inbox.Connect(cfg))
	defer remote.Close()
	first := testkit.Must(remote.Next(t.Context(), consumer, inbox.Step{}))[0]
	testkit.Must(0, testkit.Must(remote.ReplyAll(t.Context(), []inbox.Outgoing{readdress(first)}))[0].Err)
	testkit.Daemon(t, func(ctx context.Context) error { return serve(ctx, dir) })

	// Bob was offline all along.
	got := bob.expect(ann.address+" Hello, Bob.", ann.address+" photo.jpg")
	scan := testkit.Must(bob.writeFile(testkit.Patience, ann, "scan.pdf"))
	testkit.Must(0, ann.write(testkit.Patience, letter{Peer: "nobody", Text: "Lost?"}))
	back := ann.expect(bob.address+" scan.pdf", "service not delivered: "+inbox.ErrNotFound.Error())
	if !bytes.Equal(testkit.Must(os.ReadFile(got[1].File)), photo) || !bytes.Equal(testkit.Must(os.ReadFile(back[0].File)), scan) {
		t.Error("a file arrived changed")
	}
	testkit.Eventually(t, "the inbox to hold nothing", func() bool {
		status := testkit.Must(remote.Status(t.Context()))
		return status.Bytes == status.Remembered
	})
}
