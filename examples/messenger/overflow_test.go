package main

import (
	"context"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"lanternpost/inbox"
	"lanternpost/internal/testkit"
	"lanternpost/lanterntest"
)

func TestLettersLeaveAFullInboxInOrder(t *testing.T) {
	network, dir := lanterntest.New(t), t.TempDir()
	address := testkit.Must(inbox.Init(dir, inbox.InitOptions{Listen: testkit.ServerAddress(), API: testkit.ServerAddress()}))
	cfg := testkit.Must(inbox.LoadConfig(filepath.Join(dir, inbox.ConfigFile)))
	cfg.Capacity = 1_000_000
	testkit.Daemon(t, func(ctx context.Context) error { return inbox.Run(ctx, cfg) })
	ann, bob := join(t, network.NetworkFile, address), join(t, network.NetworkFile, address)
	var want []string
	for i := range 8 { // there is no room for a second copy of a long one
		text := fmt.Sprint(i, strings.Repeat("x", (1-i%2)*200_000))
		testkit.Must(0, ann.write(testkit.Patience, letter{Peer: bob.address, Text: text}))
		want = append(want, ann.address+" "+text)
	}
	testkit.Daemon(t, func(ctx context.Context) error { return serve(ctx, dir) })
	bob.expect(want...)

	remote := testkit.Must(inbox.Connect(cfg))
	defer remote.Close()
	testkit.Eventually(t, "the inbox and its folder to hold nothing", func() bool {
		status := testkit.Must(remote.Status(t.Context()))
		files := testkit.Must(filepath.Glob(filepath.Join(dir, "overflow.*")))
		return status.Bytes == status.Remembered && len(files) == 0
	})
}
