//go:build unix

package store

import (
	"fmt"
	"testing"

	"lanternpost/inbox/internal/store/postgres"
	"lanternpost/internal/base/kv"
	"lanternpost/internal/testkit"
	"lanternpost/lab/pgtest"
)

// Two processes go on working while their two databases are dumped and loaded, one or both at a time.
func TestAConsumerSkipsNothingWhicheverDumpsAreLoaded(t *testing.T) {
	t.Parallel()
	d, servers := newDesk(t, *consumerHistories), []*pgtest.Server{pgtest.Start(t), pgtest.Start(t)}
	for range 2 {
		var dbs []kv.DB
		for _, server := range servers {
			dbs = append(dbs, testkit.Must(postgres.Open(t.Context(), pgtest.URL("postgres", server)+"&standby=none", [32]byte{})))
		}
		d.processes = append(d.processes, startOn(t, dbs, roomy))
	}
	load := func(server *pgtest.Server, dump int) {
		server.SQL(fmt.Sprint("truncate lanternpost_data; insert into lanternpost_data select * from dump", dump))
	}
	dumps := max(1, *consumerHistories/30)
	for dump := range dumps {
		var calls []func()
		for _, server := range servers {
			from, loads := max(0, dump-d.random.IntN(4)), d.random.IntN(2) == 0
			calls = append(calls, func() {
				if server.SQL(fmt.Sprint("create table dump", dump, " as select * from lanternpost_data")); loads {
					load(server, from)
				}
			})
		}
		for range 4 {
			steps := []func(){d.draw(), d.draw(), d.draw(), d.draw()}
			calls = append(calls, func() {
				for _, step := range steps {
					step()
				}
			})
		}
		_ = together(len(calls), func(i int) error { calls[i](); return nil })
	}
	d.checkWhatIsLeft()
	for dump := range dumps {
		load(servers[0], dump)
		load(servers[1], dump)
		d.checkWhatIsLeft()
	}
	if len(d.had) == 0 {
		t.Error("the service read nothing")
	}
}
