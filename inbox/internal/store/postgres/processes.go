package postgres

import (
	"context"

	"github.com/jackc/pgx/v5"
)

const countListeners = `select count(*) from pg_stat_activity where datname = current_database()
	and (query = 'listen ` + channel + `' or query like 'select pg_sleep(%) -- vouches for%')`

// Processes returns how many running inboxes listen to the database, as far as the server shows that.
func (d *DB) Processes(ctx context.Context) (count int, _ error) {
	err := d.onNewWriter(ctx, func(conn *pgx.Conn) error { return conn.QueryRow(ctx, countListeners).Scan(&count) })
	return count, err
}
