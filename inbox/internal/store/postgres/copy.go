package postgres

import "context"

// askCopy names the cluster, the table, and the transaction that wrote the row which is never changed.
// A standby has the same three.
const askCopy = `select system_identifier || ' ' || tableoid || ' ' || xmin
	from pg_control_system(), lanternpost_data where key = '\x00'`

// CopyName returns a text that changes whenever the table is loaded from a dump.
func (d *DB) CopyName(ctx context.Context) (string, error) {
	return pooled(ctx, d, func(ctx context.Context, _ reader) (name string, _ error) {
		if err := d.pool.QueryRow(ctx, askCopy).Scan(&name); err != nil {
			return "", unavailable(err)
		}
		return name, nil
	})
}
