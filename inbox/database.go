package inbox

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"

	"lanternpost/inbox/internal/store"
	"lanternpost/inbox/internal/store/postgres"
	"lanternpost/internal/base/config"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/base/kv"
)

// countFile says how many PostgreSQL databases the inbox has, which empty ones cannot, and that each has held a store.
const countFile = "database.count"

func (c Config) urls() []string {
	if c.Postgres == "" {
		return nil
	}
	return append([]string{c.Postgres}, c.MorePostgres...)
}

// ofDatabase says which of several databases an error is about.
func (c Config) ofDatabase(index int, err error) error {
	if err == nil || len(c.MorePostgres) == 0 {
		return err
	}
	return fmt.Errorf("database %d: %w", index+1, err)
}

// withServers reaches the PostgreSQL databases for one call, and writes nothing in the folder. Only their rows need the key.
func (c Config) withServers(key [32]byte, use func([]*postgres.DB) error) error {
	var servers []*postgres.DB
	for i, url := range c.urls() {
		db, err := postgres.New(url, key)
		if err != nil {
			return c.ofDatabase(i, err)
		}
		defer db.Close()
		if err := db.Recall(c.primaryFile(i)); err != nil {
			return err
		}
		servers = append(servers, db)
	}
	return use(servers)
}

// hasIdentity reports whether the inbox has a key already.
func (c Config) hasIdentity() bool {
	_, err := os.Stat(filepath.Join(c.Dir, keyFile))
	return c.Identity != nil || !errors.Is(err, fs.ErrNotExist)
}

// refuseEarlierStores comes before a new inbox gets its key, so that Seal cannot give it another's store.
func (c Config) refuseEarlierStores(ctx context.Context) error {
	return c.withServers([32]byte{}, func(servers []*postgres.DB) error {
		for i, db := range servers {
			if contents, err := db.Inspect(ctx); contents == postgres.Unsealed {
				return c.ofDatabase(i, ErrUnsealed)
			} else if err != nil && contents != postgres.Sealed { // only its own key opens that
				return c.ofDatabase(i, err)
			}
		}
		return nil
	})
}

func openDatabases(ctx context.Context, c Config, identity *keys.Identity) (dbs []kv.DB, _ error) {
	if c.Postgres == "" {
		return c.openEmbedded(ctx)
	}
	key, err := c.storeKey(identity)
	if err != nil {
		return nil, err
	}
	var servers []*postgres.DB
	for i, url := range c.urls() {
		db, err := postgres.New(url, key)
		if err != nil {
			return nil, errors.Join(c.ofDatabase(i, err), closeAll(dbs))
		}
		dbs, servers = append(dbs, db), append(servers, db)
		if err := db.Remember(c.primaryFile(i)); err != nil {
			return nil, errors.Join(err, closeAll(dbs))
		}
		db.ServeAs(cmp.Or(c.OwnAddress, c.Address, c.Listen))
		db.GuardEmptiness(c.refuseEmptied)
	}
	all, err := c.prepareDatabases(ctx, servers)
	if err != nil {
		return nil, errors.Join(err, closeAll(dbs))
	}
	for i, db := range servers { // until now, such errors were the caller's to report
		db.ReportTo(func(err error) { c.Logger.Error("the database needs its operator", "error", c.ofDatabase(i, err)) })
	}
	// Only now is it known to be the right key.
	if err = c.keepStoreKey(identity); all {
		err = errors.Join(err, c.keepLine(countFile, len(servers)))
	}
	if err != nil {
		c.Logger.Warn("could not write to the inbox's folder; without store.key, keep the inbox's first key for good", "error", err)
	}
	return dbs, nil
}

// prepareDatabases changes none of them unless the key and the list suit all that answer.
// It goes on without the others, if one that answers is known to be this inbox's.
func (c Config) prepareDatabases(ctx context.Context, servers []*postgres.DB) (all bool, _ error) {
	numbered, failures := make([]bool, len(servers)), make([]error, len(servers))
	var checks sync.WaitGroup
	for i, db := range servers {
		checks.Go(func() {
			numbered[i], failures[i] = c.checkDatabase(ctx, db, i, len(servers))
			failures[i] = c.ofDatabase(i, failures[i])
		})
	}
	checks.Wait()
	for _, err := range failures {
		if err != nil && !errors.Is(err, kv.ErrUnavailable) {
			return false, err
		}
	}
	if !slices.Contains(numbered, true) {
		if err := cmp.Or(append(failures, c.checkCount())...); err != nil {
			return false, err
		}
	}
	for i, db := range servers {
		if failures[i] != nil {
			c.Logger.Warn("a database is unavailable, so its streams and the log must wait", "error", failures[i])
		} else if err := db.Prepare(ctx); err != nil {
			return false, c.ofDatabase(i, err)
		} else if err := db.EraseStatistics(ctx); err != nil {
			c.Logger.Warn("could not erase the database's old statistics", "error", c.ofDatabase(i, err))
		}
	}
	return cmp.Or(failures...) == nil, nil
}

// refuseEmptied is for a database that holds no store, be it at a start or later.
func (c Config) refuseEmptied() error {
	if !exists(c.Dir, countFile) {
		return nil
	}
	return fmt.Errorf("%w: mend its URL, or restore it; to give up what it held, delete %s and restart", postgres.ErrEmptied, filepath.Join(c.Dir, countFile))
}

// checkDatabase changes nothing. numbered means that the database confirms the list's length.
func (c Config) checkDatabase(ctx context.Context, db *postgres.DB, index, count int) (numbered bool, _ error) {
	switch contents, err := db.Inspect(ctx); {
	case err != nil || contents == postgres.Nothing:
		return false, err
	case contents == postgres.Sealed:
		return store.CheckOrdinal(ctx, db, index, count)
	}
	return false, ErrUnsealed
}

// checkCount refuses a list that is not as long as when the folder was last used.
func (c Config) checkCount() error {
	path := filepath.Join(c.Dir, countFile)
	text, err := config.ReadText(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if count := strings.TrimSpace(text); err == nil && count != strconv.Itoa(len(c.urls())) {
		return fmt.Errorf("the list has %d databases, all empty, but %s says %.8q; an inbox keeps the databases that it began with, "+
			"so mend the list, or delete that file to begin afresh", len(c.urls()), path, count)
	}
	return err
}

// keepLine makes a value the only line of a file in the folder.
func (c Config) keepLine(name string, value any) error {
	path, text := filepath.Join(c.Dir, name), fmt.Sprintln(value)
	if kept, _ := config.ReadText(path); kept == text { // one that cannot be read is replaced
		return nil
	}
	return config.WriteAtomic(path, []byte(text), 0o600)
}

func closeAll(dbs []kv.DB) (err error) {
	for _, db := range dbs {
		err = errors.Join(err, db.Close())
	}
	return err
}
