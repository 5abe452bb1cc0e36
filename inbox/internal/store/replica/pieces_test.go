package replica

import (
	"context"
	"fmt"
	"testing"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/testkit"
)

func TestPiecesOutlastPowerCutsRefillAnEmptyDiskAndAreErased(t *testing.T) {
	t.Parallel()
	c, pieces := startCluster(t), map[string][]byte{}
	for number := range 8 {
		key := fmt.Sprintf("%c%024d", kv.PieceTable, number)
		pieces[key] = testkit.Random(kv.PieceBytes - 5000*number)
		c.put(key, pieces[key])
	}
	for _, m := range c.machines {
		m.cutPower()
	}
	c.start().settle()
	emptied, _ := c.leader().others()
	emptied.stop()
	emptied.files = emptyDisk()
	emptied.start()
	c.settle()
	emptied.lead()
	for key, piece := range pieces {
		c.expect(key, piece)
		c.put(key, nil)
	}
	c.onLeader(0, func(ctx context.Context, db kv.DB) error { return db.Reclaim(ctx) })
	for _, m := range c.machines {
		for _, piece := range pieces {
			testkit.Eventually(t, "erasing", func() bool { return !holds(m.files, m.root, piece[:40]) })
		}
	}
}
