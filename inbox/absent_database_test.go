//go:build unix

package inbox

import (
	"context"
	"net"
	"testing"
	"time"

	"lanternpost/inbox/internal/store"
	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
	"lanternpost/lab/pgtest"
)

func TestAProcessStartsWhileOneDatabaseIsDown(t *testing.T) {
	t.Parallel()
	servers := []*pgtest.Server{pgtest.Start(t), pgtest.Start(t)}
	c := Config{Dir: t.TempDir(), Postgres: pgtest.URL("postgres", servers[0]) + alone, MorePostgres: []string{pgtest.URL("postgres", servers[1]) + alone}}
	check(openAndClose(t, c))
	servers[0].Stop()
	in, err := Open(t.Context(), c)
	if err != nil {
		t.Fatal(err)
	}
	defer in.Close()
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	go in.Serve(listener) //nolint:errcheck // the sources would fail
	sendTo := func(database int) {
		var state message.State
		for found := false; !found; found = store.DatabaseOf(state.ID(), 2) == database {
			state = message.NewState(must(message.ParseAddress(in.Key()+"@inbox.test:1")), store.SystemClocks().Now())
		}
		ctx := testkit.Context(t)
		source := message.OpenAt(ctx, state, message.Route{Dial: func(context.Context, string) (net.Conn, error) { return net.Dial("tcp", listener.Addr().String()) }})
		defer source.Close()
		check(must(source.Send(ctx, []byte("hello"))).Wait(ctx))
	}
	sendTo(1)
	next := func(step Step) ([]Message, error) { return in.Next(testkit.Context(t), "service", step) }
	first := must(next(Step{}))
	if _, err := next(Step{Ack: Refs(first), Wait: time.Millisecond}); len(first) != 1 || err == nil {
		t.Errorf("without one of its databases, the inbox gave %v and then %v", first, err)
	}
	for _, database := range []int{1, 0} { // a wait outlasts the absence
		waited := make(chan []Message)
		go func() { waited <- must(next(Step{Wait: time.Hour})) }()
		if database == 0 {
			servers[0].Resume()
		}
		sendTo(database)
		must(next(Step{Ack: Refs(<-waited), Shard: database + 1}))
	}
	check(in.Close())

	// One that has been restored starts too.
	servers[0].Stop()
	backUp(servers[1])()
	check(openAndClose(t, c))
	servers[0].Resume()
	check(openAndClose(t, c))
}

// Everything stops, and only one of two databases comes back. Its sources should get receipts.
func TestAProcessStartsOnTheOneDatabaseThatIsBack(t *testing.T) {
	t.Parallel()
	first, second := pgtest.Start(t), pgtest.Start(t)
	c := Config{Dir: t.TempDir(), Postgres: pgtest.URL("postgres", first) + alone, MorePostgres: []string{pgtest.URL("postgres", second) + alone}}
	check(openAndClose(t, c))
	first.Stop()
	second.Stop()
	first.Resume()
	if err := openAndClose(t, c); err != nil {
		t.Error(err)
	}
}
