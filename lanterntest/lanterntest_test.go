package lanterntest_test

import (
	"context"
	"errors"
	"os"
	"testing"

	"lanternpost/inbox"
	"lanternpost/internal/testkit"
	"lanternpost/lanterntest"
)

func TestMessagesOutliveAMiddle(t *testing.T) {
	network, ctx := lanterntest.New(t), testkit.Context(t)
	stream := testkit.Must(network.NewClient(t).OpenStream(network.InboxAddress))
	for _, text := range []string{"first", "second"} {
		testkit.Must(stream.Send(ctx, []byte(text)))
		testkit.Must(0, stream.Flush(ctx))
		defer network.CutMiddle()()
	}
	if saved := testkit.Must(network.Inbox.Next(ctx, "test", inbox.Step{})); len(saved) != 2 || string(saved[1].Body) != "second" {
		t.Errorf("saved %v", saved)
	}
	testkit.Must(0, network.Close())
	if _, err := os.Stat(network.NetworkFile); err == nil {
		t.Error("Close left its files")
	}
}

func TestStartCanBeCancelled(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := lanterntest.Start(ctx, lanterntest.Options{}); !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
}
