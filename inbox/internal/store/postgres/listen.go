package postgres

import (
	"context"
	"encoding/base64"
	"sync"
	"time"

	"lanternpost/inbox/internal/pause"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

const (
	// A process that gets more than busyNews items of news in a newsBeat takes them once a beat.
	newsBeat = 20 * time.Millisecond
	busyNews = 4
	// quietTest is how often a connection that only listens is tested, since nothing else shows that it is dead.
	quietTest = 5 * time.Second
	// listenPause is the least time between two alarms that anything may have happened.
	listenPause = 500 * time.Millisecond
)

func (d *DB) Listen(ctx context.Context, heard func([]byte)) {
	var watching sync.WaitGroup
	defer watching.Wait()
	watching.Go(func() {
		for d.lineage.process != "" && pause.For(ctx, rollInterval) {
			d.tendRoll(ctx)
		}
	})
	for ctx.Err() == nil {
		d.listen(ctx, heard)
		pause.For(ctx, listenPause)
	}
}

// listen returns when its connection fails. Update reports such failures. Another connection's failure
// only has this one tested, since the process must go on vouching for its turns.
func (d *DB) listen(ctx context.Context, heard func([]byte)) {
	count := 0
	onNews := func(_ *pgconn.PgConn, notice *pgconn.Notification) {
		count++
		sealed, _ := base64.StdEncoding.DecodeString(notice.Payload)
		if item, err := d.keys.own.open([]byte(channel), sealed); err == nil {
			heard(item)
		}
	}
	conn, err := d.finder.connect(ctx, func(config *pgx.ConnConfig) { config.OnNotification = onNews })
	if err != nil {
		return
	}
	defer conn.Close(ctx)
	var asked, alarmed time.Time
	ask := func(statement string) error {
		ctx, cancel := context.WithTimeout(ctx, d.finder.config.ConnectTimeout)
		defer cancel()
		asked = time.Now()
		return conn.PgConn().Exec(ctx, statement).Close()
	}
	failures := d.failures.Load()
	if ask("listen "+channel) != nil {
		return
	}
	heard(nil)
	for since, pause := time.Now(), time.Duration(0); err == nil; {
		statement, needed := d.vouch(pause)
		if quiet := time.Since(asked); failures != d.failures.Load() && time.Since(alarmed) >= listenPause {
			failures, alarmed = d.failures.Load(), time.Now()
			if err = ask(statement); err == nil {
				heard(nil) // the failure may have been a restore
			}
		} else if pause > 0 || needed && quiet >= vouchInterval || quiet >= quietTest {
			err = ask(statement)
		} else {
			err = awaitNews(ctx, conn)
		}
		if passed := time.Since(since); passed >= newsBeat {
			if pause = 0; count > int(busyNews*passed/newsBeat) {
				pause = newsBeat // a session that is in a statement gets all its news at the end, in one write
			}
			since, count = time.Now(), 0
		}
	}
}

// awaitNews returns after an item, or else after vouchInterval.
func awaitNews(ctx context.Context, conn *pgx.Conn) error {
	brief, cancel := context.WithTimeout(ctx, vouchInterval)
	defer cancel()
	if err := conn.PgConn().WaitForNotification(brief); conn.IsClosed() || !pgconn.Timeout(err) {
		return err
	}
	return ctx.Err()
}
