package store

import (
	"testing"

	"lanternpost/inbox/internal/store/machine/machinetest"
	"lanternpost/internal/base/kv"
)

func TestAReplicatedShardSharesItsCommitsBulkAndNotTheirChat(t *testing.T) {
	t.Parallel()
	machinetest.Rerun(t, machinetest.Steady, func(t *testing.T) {
		p := startOn(t, make([]kv.DB, 8), roomy)
		p.onLeader(newSource(1).id, func(leader *shard) error {
			g := leader.lane.groups
			g.sources, g.bulk = make(chan *operation, maxGroup), make(chan *operation, maxGroup)
			g.service, g.backlogs = nil, nil
			for range 1000 {
				g.sources <- &operation{fromSource: true, chat: true, bytes: 500}
				g.bulk <- &operation{fromSource: true, bytes: groupBytes / 8}
			}
			g.lateAfter = 1 << 62
			if g.fill(nil); len(g.sources) > 0 || 1000-len(g.bulk) > 4 {
				t.Errorf("a commit leaves %d messages waiting, and takes %d pieces", len(g.sources), 1000-len(g.bulk))
			}
			return nil
		})
	})
}
