package library_test

import (
	"testing"

	"lanternpost"
	"lanternpost/internal/testkit"
)

func TestAWatcherHearsWhatHoldsAStreamUp(t *testing.T) {
	t.Parallel()
	var r radio
	r.noTCP.Store(true)
	cut := r.noUDP.Store
	cut(true)
	c, ctx := newClient(t, r.attach), testkit.Context(t)
	stream := testkit.Must(c.OpenStream(sharedNetwork(t).InboxAddress))
	holdups := stream.WatchHoldups(ctx)
	await := func(want lanternpost.Awaited) {
		t.Helper()
		for holdup := range holdups {
			if holdup.Awaits == want {
				return
			}
		}
		t.Fatalf("it never awaited %q", want)
	}
	for _, want := range []lanternpost.Awaited{lanternpost.AwaitsDirectory, lanternpost.AwaitsEntry} {
		cut(true)
		delivery := testkit.Must(stream.Send(ctx, []byte("hello")))
		await(want)
		cut(false)
		await(lanternpost.AwaitsNothing)
		if err := delivery.Wait(ctx); err != nil {
			t.Fatal(err)
		}
	}
}
