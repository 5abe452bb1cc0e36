package inbox

import (
	"context"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/inbox/internal/store"
	"lanternpost/inbox/internal/store/embedded"
	"lanternpost/inbox/internal/store/postgres"
	"lanternpost/internal/base/config"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/base/kv"
	"lanternpost/internal/message"
)

func openDatabase(ctx context.Context, c Config, _ *keys.Identity) (kv.DB, error) {
	if c.Postgres != "" {
		return postgres.Open(ctx, c.Postgres)
	}
	dir := filepath.Join(c.Dir, storeDir)
	if err := config.MakeDir(dir); err != nil {
		return nil, err
	}
	return embedded.Open(vfs.Default, dir, c.budget().store, c.Logger)
}

// piece reads a part of a file or of a large reply.
func (in *Inbox) piece(ctx context.Context, stream StreamID, reply message.Position, index int64) ([]byte, error) {
	return in.store.Piece(ctx, stream, store.BodyID(reply.Hash), index)
}
