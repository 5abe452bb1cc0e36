//go:build unix

package inbox

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestARestoreTakesNoShardOffItsDisk(t *testing.T) {
	t.Parallel()
	m := newMovingInbox(t, InitOptions{Shards: 2})
	backup, shard, disk := m.backUpAndStop(), m.config.shardDir(1), filepath.Join(t.TempDir(), "disk")
	check(errors.Join(os.Rename(shard, disk), os.Symlink(disk, shard)))
	if err := Restore(m.ctx, m.config, bytes.NewReader(backup)); err == nil || !strings.Contains(err.Error(), shard+" is a link") {
		t.Error(err)
	}
}
