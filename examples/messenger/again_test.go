package main

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"lanternpost/inbox"
	"lanternpost/internal/testkit"
	"lanternpost/internal/testkit/inboxtest"
	"lanternpost/lanterntest"
)

func TestDoingALetterAgainChangesNothing(t *testing.T) {
	network, dir, backup := lanterntest.New(t), t.TempDir(), t.TempDir()
	address := testkit.Must(inbox.Init(dir, inbox.InitOptions{Listen: testkit.ServerAddress(), API: testkit.ServerAddress()}))
	cfg := testkit.Must(inbox.LoadConfig(filepath.Join(dir, inbox.ConfigFile)))
	runInbox := func(ctx context.Context) error { return inbox.Run(ctx, cfg) }
	stopInbox := testkit.Daemon(t, runInbox)
	ann, bob := join(t, network.NetworkFile, address), join(t, network.NetworkFile, address)
	remote := testkit.Must(inbox.Connect(cfg))
	defer remote.Close()
	serveAll := func() {
		testkit.Eventually(t, "the inbox", func() bool { _, err := remote.Status(t.Context()); return err == nil })
		defer testkit.Daemon(t, func(ctx context.Context) error { return serve(ctx, dir) })()
		testkit.Eventually(t, "an empty log", func() bool { return len(testkit.Must(remote.Next(t.Context(), consumer, inbox.Step{}))) == 0 })
	}

	// The service bounces a letter, and crashes before it deletes it. Then Bob can be reached.
	var bobsID inbox.StreamID
	testkit.Must(0, bobsID.UnmarshalText([]byte(bob.address)))
	testkit.Must(0, remote.Ban(t.Context(), bobsID, true))
	testkit.Must(0, ann.write(testkit.Patience, letter{Peer: bob.address, Text: "bounced"}))
	testkit.Must(forward(t.Context(), remote, testkit.Must(remote.Next(t.Context(), consumer, inbox.Step{})), false))
	testkit.Must(0, remote.Ban(t.Context(), bobsID, false))
	serveAll()
	ann.expect("service not delivered: " + inbox.ErrBanned.Error())

	// A backup holds a letter that is forwarded later. Its bytes are not UTF-8.
	const text = "caf\xe9"
	testkit.Must(0, ann.write(testkit.Patience, letter{Peer: bob.address, Text: text}))
	stopInbox()
	testkit.Must(0, os.CopyFS(backup, os.DirFS(filepath.Join(dir, "store"))))
	stopInbox = testkit.Daemon(t, runInbox)
	serveAll()
	bob.expect(ann.address + " " + text)
	stopInbox()
	testkit.Must(0, os.RemoveAll(filepath.Join(dir, "store")))
	testkit.Must(0, os.CopyFS(filepath.Join(dir, "store"), os.DirFS(backup)))
	testkit.Daemon(t, runInbox)
	testkit.Eventually(t, "the inbox to resume", func() bool { return inboxtest.GoOn(t.Context(), remote) == nil })
	testkit.Must(0, ann.write(testkit.Patience, letter{Peer: bob.address, Text: "last"}))
	serveAll()
	bob.expect(ann.address+" "+text, ann.address+" last")
}
