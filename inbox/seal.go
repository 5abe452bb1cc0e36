package inbox

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"

	"lanternpost/inbox/internal/store/postgres"
)

// ErrUnsealed means that a PostgreSQL database holds a store from before there were seals. See [Seal].
var ErrUnsealed = postgres.ErrUnsealed

// Seal seals the PostgreSQL store of an earlier release under the inbox's key, which [Open] requires. Nothing in such
// a store says whose it is, and afterwards only this inbox opens it. So Seal first names the database to confirm,
// and changes nothing if that fails. Stop the earlier release's processes first. If there is nothing to seal, it returns false.
// Sealed rows do not compress, so it needs free room of one and a half times the table, or of Status.Bytes if that is more.
func Seal(ctx context.Context, c Config, confirm func(database string) error) (sealed bool, err error) {
	if c, err = c.complete(); err != nil || c.Postgres == "" {
		return false, err
	} else if !c.hasIdentity() {
		return false, fmt.Errorf("%s is missing, and a new key would lock the store's inbox out", filepath.Join(c.Dir, keyFile))
	}
	identity, _, err := c.identity()
	if err != nil {
		return false, err
	}
	key, err := c.storeKey(identity)
	if err != nil {
		return false, err
	}
	err = c.withServers(key, func(servers []*postgres.DB) error {
		db := servers[0]
		if contents, err := db.Inspect(ctx); err != nil || contents != postgres.Unsealed {
			return err
		} else if len(servers) > 1 {
			return errors.New("the store of an earlier release can only be an inbox's one database, so take out more_postgres")
		} else if err := confirm(db.Location()); err != nil {
			return err
		} else if err := c.keepStoreKey(identity); err != nil { // first, since the identity may be replaced
			return err
		}
		sealed = true
		return db.Seal(ctx)
	})
	return sealed && err == nil, err
}
