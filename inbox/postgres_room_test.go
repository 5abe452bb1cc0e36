//go:build unix

package inbox

import (
	"errors"
	"net/http"
	"strconv"
	"testing"

	"lanternpost/lab/pgtest"
)

func TestAnUpgradeOnPostgresReusesTheRoomOfWhatItHasMoved(t *testing.T) {
	t.Parallel()
	server := oldPostgresStore(t, 2)
	size := func() int { return must(strconv.Atoi(server.SQL("select pg_total_relation_size('lanternpost_data')"))) }
	server.SQL(`insert into lanternpost_data select overlay(key placing int4send(1000 + number) from length(key) - 3), convert_to(repeat('x', 1000), 'utf8')
		from (select key from lanternpost_data where get_byte(key, 0) = ascii('Q') limit 1) piece, generate_series(1, 20000) number`)
	open := sealedInPostgres(t, pgtest.URL("postgres", server)+alone)
	before := size()
	check(newRig(t, open, Config{}).Close())
	if after := size(); after > before*7/4 {
		t.Errorf("the table grew from %d bytes to %d", before, after)
	}
}

func TestAReplyThatFindsTheServersDiskFullIsRefusedAsFull(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	r := newRig(t, inPostgres(pgtest.URL("postgres", server)+alone), Config{})
	source := r.source()
	check(r.send(source, "one"))
	server.SQL(`create function refuse() returns trigger language plpgsql as $$ begin raise disk_full; end $$;
		create trigger full_disk before insert on lanternpost_data for each row when (get_byte(new.key, 0) = ascii('f')) execute function refuse()`) // of replies
	_, alone := r.Reply(r.ctx, source.State().ID(), []byte("two"), "")
	inBatch := must(r.ReplyAll(r.ctx, []Outgoing{{Stream: source.State().ID(), Body: []byte("two")}}))[0].Err
	for _, err := range []error{alone, inBatch} {
		if status, _ := describe(err); !errors.Is(err, ErrFull) || status != http.StatusInsufficientStorage {
			t.Errorf("a reply gave %d, %v", status, err)
		}
	}
	r.wantTexts("one")
}
