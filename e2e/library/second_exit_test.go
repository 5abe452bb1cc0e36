package library_test

import (
	"bytes"
	"io"
	"sync"
	"testing"

	"lanternpost"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/circuit/client"
	"lanternpost/internal/rig"
	"lanternpost/internal/testkit"
)

// The network's two exits are alike, so neither is among the slowest.
func TestFilesTakeTwoExitsOnlyIfTheAppAsks(t *testing.T) {
	t.Parallel()
	for asks, want := range map[bool]int{false: 1, true: 2} {
		network, ctx, content := sharedNetwork(t), testkit.Context(t), testkit.Random(200<<10)
		var mu sync.Mutex
		exits := map[keys.ID]bool{}
		stream := openStream(t, newClient(t, func(cfg *lanternpost.Config) {
			cfg.TwoExits = asks
			rig.Of(cfg).OnCircuit = func(_ string, circuit *client.Conn) {
				mu.Lock()
				defer mu.Unlock()
				exits[circuit.Path().Exit.ID] = true
			}
		}), network.InboxAddress)
		attach := func(progress func(int64)) {
			if _, err := stream.Attach(ctx, lanternpost.Attachment{Content: bytes.NewReader(content), Size: int64(len(content)), Progress: progress}); err != nil {
				t.Error(err)
			}
		}
		meanwhile := sync.OnceFunc(func() { attach(nil) })
		attach(func(saved int64) {
			if saved > 0 {
				meanwhile()
			}
		})
		files := received(ctx, stream)
		for _, m := range files {
			file := testkit.Must(network.Inbox.OpenAttachment(ctx, m.Ref))
			if !bytes.Equal(testkit.Must(io.ReadAll(file)), content) {
				t.Error("a file has changed")
			}
			_ = file.Close()
		}
		mu.Lock()
		if len(files) != 2 || len(exits) != want {
			t.Errorf("with TwoExits %v, %d files took %d exits", asks, len(files), len(exits))
		}
		mu.Unlock()
	}
}
