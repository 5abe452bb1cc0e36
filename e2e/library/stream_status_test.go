package library_test

import (
	"errors"
	"net"
	"testing"
	"time"

	"lanternpost"
	"lanternpost/inbox"
	"lanternpost/internal/testkit"
)

func TestWatchersHearOfAnOutageThatTheCircuitOutlasts(t *testing.T) {
	t.Parallel()
	for name, pause := range map[string]time.Duration{"running": 0, "mostly stopped": time.Second} {
		t.Run(name, func(t *testing.T) { watchAnOutage(t, pause) })
	}
}

func watchAnOutage(t *testing.T, pause time.Duration) {
	t.Parallel()
	var r radio
	c, ctx := newClient(t, r.attach), testkit.Context(t)
	stream := testkit.Must(c.OpenStream(sharedNetwork(t).InboxAddress))
	defer stream.Close()
	updates := stream.Watch(ctx)
	await := func(want lanternpost.Connection) {
		t.Helper()
		for status := range updates {
			if status.Connection == want {
				return
			}
		}
		t.Fatalf("never %s: %+v", want, stream.Status())
	}
	await(lanternpost.Connected)
	r.noTCP.Store(true)
	r.noUDP.Store(true)
	r.pause.Store(int64(pause))
	delivery := testkit.Must(stream.Send(ctx, []byte("hello")))
	await(lanternpost.PathDown)
	if status := c.Status(); status.State != lanternpost.Failing || !errors.Is(status.Problem, lanternpost.ErrPathLost) {
		t.Errorf("the client's status is %+v", status)
	}
	r.pause.Store(0)
	r.noUDP.Store(false)
	await(lanternpost.Connected)
	if err := delivery.Wait(ctx); err != nil {
		t.Error(err)
	}
}

func TestAnIdleStreamsWatcherHearsThatItsInboxIsDown(t *testing.T) {
	config, place := inbox.Config{Dir: t.TempDir()}, testkit.ServerAddress()
	start := func() *inbox.Inbox {
		in := testkit.Must(inbox.Open(t.Context(), config))
		t.Cleanup(func() { in.Close() })
		testkit.StartServing(testkit.Must(net.Listen("tcp", place)), in.Serve)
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
