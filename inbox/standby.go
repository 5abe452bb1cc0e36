package inbox

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"lanternpost/inbox/internal/store/postgres"
)

// primaryFile keeps what this folder's processes know of a database's primary.
func (c Config) primaryFile(index int) string {
	return filepath.Join(c.Dir, fmt.Sprintf("primary-%d.json", index+1))
}

// CheckPrimaries says which standbys the inbox waits for, or why it refuses a PostgreSQL primary, and what to do about it.
// It asks the servers, so the inbox need not run. It records only a refusal, and a primary that cannot be reached is no error.
func CheckPrimaries(ctx context.Context, c Config) error {
	return c.withServers([32]byte{}, func(servers []*postgres.DB) (err error) {
		for i, db := range servers {
			err = errors.Join(err, c.ofDatabase(i, db.Hindrance(ctx)))
		}
		return err
	})
}

// NameStandbysGone lets all of the inbox's processes use a PostgreSQL primary that could not be compared with some standbys,
// until its next start. If the primary is on an old disk, what only those have is lost. Each is a HOST or HOST:PORT of a database's URL,
// or the address of an inbox process that is awaited. It fails for a database that awaits other standbys too, or whose primary is refused.
func NameStandbysGone(ctx context.Context, c Config, standbys ...string) error {
	return c.withServers([32]byte{}, func(servers []*postgres.DB) (err error) {
		hosts := make([][]string, len(servers))
		for _, name := range standbys {
			if err := findAwaited(ctx, servers, name, hosts); err != nil {
				return err
			}
		}
		for i, db := range servers {
			if hosts[i] != nil {
				err = errors.Join(err, c.ofDatabase(i, db.Excuse(ctx, hosts[i])))
			}
		}
		return err
	})
}

// findAwaited adds what a name stands for to each database's list: hosts, or else a process.
func findAwaited(ctx context.Context, servers []*postgres.DB, name string, lists [][]string) (failures error) {
	isHost, isProcess := slices.ContainsFunc(servers, func(db *postgres.DB) bool { return db.Hosts(name) != nil }), false
	for i, db := range servers {
		if isHost {
			lists[i] = append(lists[i], db.Hosts(name)...)
		} else if roll, err := db.Roll(ctx); slices.Contains(roll, name) {
			lists[i], isProcess = append(lists[i], name), true
		} else {
			failures = errors.Join(failures, err)
		}
	}
	if isHost || isProcess {
		return nil
	}
	return errors.Join(fmt.Errorf("%q is no host of a PostgreSQL URL that needs standbys, and no process: `lanternpost inbox status` names those that are awaited", name), failures)
}

// AcceptRestore lets all of the inbox's processes use a PostgreSQL primary that has gone back to older files, and gives up what
// it lacks. The databases count from 1. It fails while a standby is further on, so copy those anew first.
func AcceptRestore(ctx context.Context, c Config, database int) error {
	return c.withServers([32]byte{}, func(servers []*postgres.DB) error {
		if database < 1 || database > len(servers) {
			return fmt.Errorf("the inbox has no PostgreSQL database %d", database)
		}
		if err := servers[database-1].AcceptRestore(ctx); err != nil {
			return c.ofDatabase(database-1, err)
		}
		_ = servers[database-1].Save(c.primaryFile(database - 1)) // or else a dump that is loaded next needs the command again
		return nil
	})
}
