package lanternpost_test

import (
	"errors"
	"net"
	"testing"

	"lanternpost"
	"lanternpost/inbox"
	"lanternpost/internal/lab/testkit"
)

func TestAnIdleStreamsWatcherHearsThatItsInboxIsDown(t *testing.T) {
	config, place := inbox.Config{Dir: t.TempDir()}, testkit.ServerAddress()
	start := func() *inbox.Inbox {
		in, listener := testkit.Must(inbox.Open(t.Context(), config)), testkit.Must(net.Listen("tcp", place))
		go func() { _ = in.Serve(listener) }()
		t.Cleanup(func() { in.Close() })
		return in
	}
	first := start()
	stream := testkit.Must(sharedNetwork(t).NewClient(t).OpenStream(first.Key() + "@" + place))
	updates := stream.Watch(testkit.Context(t))
	await := func(want lanternpost.Connection) lanternpost.StreamStatus {
		t.Helper()
		for status := range updates {
			switch status.Connection {
			case want:
				return status
			case lanternpost.PathDown:
				t.Errorf("the path was blamed: %v", status.Problem)
			}
		}
		t.Fatalf("never %s", want)
		return lanternpost.StreamStatus{}
	}
	await(lanternpost.Connected)
	first.Close()
	if await(lanternpost.InboxDown).Problem == nil {
		t.Error("no cause was given")
	}
	start()
	await(lanternpost.Connected)
	stream.Close()
	if status := await(lanternpost.Ended); !errors.Is(status.Problem, lanternpost.ErrStreamClosed) {
		t.Errorf("it ended with %v", status.Problem)
	}
}
