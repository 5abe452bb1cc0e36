//go:build unix

package inbox

import (
	"testing"

	"lanternpost/lab/pgtest"
)

func TestASkipToAPlaceFromBeforeADumpWasLoadedPassesNoLaterMessage(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	r := newRig(t, inPostgres(pgtest.URL("postgres", server)+alone), Config{})
	server.SQL("create table dump as table lanternpost_data")
	r.restart()
	check(r.send(r.source(), "lost"))
	noted := r.all()[0].Ref.Place()
	if noted > 1000 {
		t.Errorf("a mere restart has led to the place %d", noted)
	}
	check(r.Close())
	server.SQL("truncate lanternpost_data; insert into lanternpost_data table dump")
	r.restart()
	check(r.send(r.source(), "new"))
	check(r.Skip(r.ctx, "desk", noted))
	if len(must(r.Next(r.ctx, "desk", Step{}))) != 1 {
		t.Error("a skip to a place from before the restore has passed a message from after it")
	}
}
