package inbox

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"lanternpost/inbox/internal/postgres"
	"lanternpost/inbox/internal/store"
	"lanternpost/internal/base/config"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/base/kv"
)

// PostgresConfigFile is where [Import] keeps the settings that it has replaced.
const PostgresConfigFile = ConfigFile + ".postgres"

var errPostgres = errors.New("the inbox no longer runs on PostgreSQL: stop all its processes, bring the store into this folder with `lanternpost inbox import`, " +
	"and then get replicas with `lanternpost inbox grow`; in a folder that only calls the API, delete the settings postgres and more_postgres")

// ImportOptions say what [Import] holds the databases against, to see that they are the latest.
type ImportOptions struct {
	// Folders has the folder of each of the inbox's processes, or a copy, by the address at which exits reached that process.
	// An inbox with one process needs none.
	Folders map[string]string
	// Gone are the database hosts and the processes that cannot be asked any more.
	Gone []string
	// WentBack imports the databases even if they lack what the inbox has saved.
	WentBack bool
	// Logger is warned of damage.
	Logger *slog.Logger
}

// Import copies the PostgreSQL store of an earlier release's stopped inbox into its folder dir, with a shard for each database. Once it
// has checked the copy, it changes the settings to use that. The databases stay as they were, and must not be used again.
// The store is then held until [Inbox.Resume].
func Import(ctx context.Context, dir string, options ImportOptions) error {
	path, c := filepath.Join(dir, ConfigFile), Config{Dir: dir, Logger: options.Logger}
	if err := config.Read(path, &c); err != nil {
		return err
	} else if c.Postgres == "" {
		return fmt.Errorf("%s names no PostgreSQL database", path)
	}
	urls := append([]string{c.Postgres}, c.MorePostgres...)
	c.Postgres, c.MorePostgres, c.Shards = "", nil, len(urls)
	key, err := c.keyOfDatabases()
	if err != nil {
		return err
	}
	draft, err := c.draftStore()
	if err != nil {
		return err
	}
	defer draft.discard()
	if err := draft.refuseAStore(ctx); err != nil {
		return err
	}
	job := importer{ImportOptions: options, draft: draft, dbs: make([]*postgres.DB, len(urls))}
	defer job.close(ctx)
	open := func(ctx context.Context, i int) (err error) {
		job.dbs[i], err = postgres.Open(ctx, urls[i], key)
		return err
	}
	for _, step := range []func(context.Context, int) error{open, job.checkStopped, job.checkLatest, job.copyRows, job.checkStopped} {
		for i := range urls {
			if err := step(ctx, i); err != nil && len(urls) > 1 {
				return fmt.Errorf("database %d: %w", i+1, err)
			} else if err != nil {
				return err
			}
		}
	}
	if old, err := config.ReadFile(path); err != nil {
		return err
	} else if err := config.WriteAtomic(filepath.Join(dir, PostgresConfigFile), old, 0o600); err != nil {
		return err
	} else if err := draft.putInPlace(); err != nil {
		return err
	}
	return c.replaceSettings(fmt.Appendf(nil, "\nshards = %d\n", len(urls)), "postgres", "more_postgres", "shards")
}

// keyOfDatabases needs no identity if the folder has kept the key, as that of a program with Config.Identity has.
func (c Config) keyOfDatabases() (_ [32]byte, err error) {
	var identity *keys.Identity
	if !exists(c.Dir, storeKeyFile) {
		if identity, _, err = c.identity(); err != nil {
			return [32]byte{}, err
		}
	}
	return c.storeKey(identity)
}

type importer struct {
	ImportOptions
	draft *storeDraft
	dbs   []*postgres.DB
}

func (m importer) close(ctx context.Context) {
	for _, db := range m.dbs {
		if db != nil {
			db.Close(ctx)
		}
	}
}

func (m importer) checkStopped(ctx context.Context, i int) error { return m.dbs[i].CheckStopped(ctx) }

func (m importer) checkLatest(ctx context.Context, i int) error {
	if numbered, err := store.CheckOrdinal(ctx, m.dbs[i], i, len(m.dbs)); err != nil {
		return err
	} else if !numbered {
		return postgres.ErrNoStore
	} else if m.WentBack {
		return nil
	}
	var notes []postgres.Note
	for _, folder := range append(slices.Collect(maps.Values(m.Folders)), m.draft.home) {
		found, err := postgres.ReadNotes(filepath.Join(folder, fmt.Sprintf("primary-%d.json", i+1)))
		if _, missing := os.Stat(filepath.Join(folder, ConfigFile)); err != nil || missing != nil {
			return errors.Join(err, missing)
		}
		notes = append(notes, found...)
	}
	err := m.dbs[i].CheckLatest(ctx, notes, m.Gone)
	if errors.Is(err, postgres.ErrBehind) {
		return fmt.Errorf(`%w; keep every server running and follow "Leaving PostgreSQL" in docs/database.md, or lose that for good with --went-back`, err)
	} else if err != nil {
		return err
	}
	return m.checkRoll(ctx, m.dbs[i])
}

// checkRoll wants the folder of every process that may have noted a later commit. Of several, the settings
// do not say which one this folder has served, since a process can be given its address as a flag.
func (m importer) checkRoll(ctx context.Context, db *postgres.DB) error {
	roll, err := db.Roll(ctx)
	if d := m.draft; err != nil || len(roll) == 1 && slices.Contains([]string{d.OwnAddress, d.Address, d.Listen}, roll[0]) {
		return err
	}
	roll = slices.DeleteFunc(roll, func(process string) bool { return m.Folders[process] != "" || slices.Contains(m.Gone, process) })
	if len(roll) == 0 {
		return nil
	}
	return fmt.Errorf("%w, which only the processes' folders may show: give --folder ADDRESS=FOLDER, or --gone ADDRESS if that folder is lost, for each of %s",
		postgres.ErrUnheard, strings.Join(roll, ", "))
}

func (m importer) copyRows(ctx context.Context, i int) error {
	cause := Imported
	if m.WentBack {
		cause = WentBack
	}
	err := m.draft.fill(i, func(to kv.DB) error { return store.Import(ctx, m.dbs[i], to, cause) })
	if count := m.dbs[i].LeftOut(); err == nil && count > 0 {
		m.draft.Logger.Warn("pieces of files or large messages are damaged on every server, and so in the copy; `lanternpost inbox backup` names them", "pieces", count)
	}
	return err
}
