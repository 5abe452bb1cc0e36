package postgres

import (
	"context"
	"encoding/base64"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

const (
	// A process that gets more than busyNews items of news in a newsBeat takes them once a beat.
	newsBeat = 20 * time.Millisecond
	busyNews = 4
	// quietTest is how often a connection that only listens is tested, since nothing else shows that it is dead.
	quietTest = 5 * time.Second
)

func (d *DB) Listen(ctx context.Context, heard func([]byte)) {
	for ctx.Err() == nil {
		attempt, stop := context.WithCancel(ctx)
		var listening sync.WaitGroup
		listening.Go(func() {
			defer stop()
			d.listen(attempt, heard)
		})
		select {
		case <-d.failed:
		case <-attempt.Done():
		}
		stop()
		listening.Wait()
		select {
		case <-time.After(500 * time.Millisecond):
		case <-ctx.Done():
		}
	}
}

// listen returns when its connection fails. Update reports such failures.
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
	var asked time.Time
	ask := func(statement string) error {
		ctx, cancel := context.WithTimeout(ctx, readTimeout)
		defer cancel()
		asked = time.Now()
		return conn.PgConn().Exec(ctx, statement).Close()
	}
	if ask("listen "+channel) != nil {
		return
	}
	heard(nil)
	for since, pause := time.Now(), time.Duration(0); err == nil; {
		statement, needed := d.vouch(pause)
		if quiet := time.Since(asked); pause > 0 || needed && quiet >= vouchInterval || quiet >= quietTest {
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
