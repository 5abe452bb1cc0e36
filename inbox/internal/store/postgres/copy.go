package postgres

import "context"

// askCopy names the cluster, the table, and the transaction that wrote the row which is never changed.
// A standby has the same three.
const askCopy = `select system_identifier || ' ' || tableoid || ' ' || xmin
	from pg_control_system(), lanternpost_data where key = '\x00'`

// CopyName returns a text that changes whenever the table is loaded from a dump.
func (d *DB) CopyName(ctx context.Context) (name string, _ error) {
	ctx, cancel := context.WithTimeout(ctx, 2*connectTimeout)
	defer cancel()
	if err := d.pool.QueryRow(ctx, askCopy).Scan(&name); err != nil {
		return "", unavailable(err)
	}
	return name, nil
}
