package inbox

import (
	"context"
	"errors"
	"time"

	"lanternpost/inbox/internal/store"
	"lanternpost/internal/base/kv"
	hooks "lanternpost/internal/rig"
)

func init() {
	hooks.OpenInbox = func(config any, db kv.DB, now func() time.Time) (any, error) {
		c, err := config.(Config).complete()
		identity, _, keyErr := c.identity()
		if err := errors.Join(err, keyErr); err != nil {
			return nil, err
		}
		return start(context.Background(), c, identity, engine{dbs: []kv.DB{db}}, store.Clocks{Now: now, Uptime: store.SystemClocks().Uptime})
	}
}
