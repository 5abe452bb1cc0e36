package replica

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"lanternpost/inbox/internal/store/replica/core"
	"lanternpost/inbox/internal/store/replica/raftlog"
	"lanternpost/internal/testkit"
)

// beginAsEarlierRelease leaves stopped machines with a new store, which has the origin that all such stores once had.
func (c *cluster) beginAsEarlierRelease(value string) {
	for _, m := range c.machines {
		m.files = emptyDisk()
	}
	c.start().put("k", []byte(value))
	c.settle()
	for _, m := range slices.Backward(c.machines) { // so the first two are left as a pair
		m.stop()
		saved, log := testkit.Must(raftlog.Read(m.files, m.dir(0)+"/replica")), raftlog.New(m.files, m.dir(0)+"/replica")
		saved.Origin = 0
		testkit.Must(0, log.Replace(saved))
		testkit.Must(0, log.Close())
		if m.tokens != "" { // and its token names no store
			testkit.Must(0, os.Truncate(filepath.Join(m.tokens, "replica-0"), int64(binary.Size(earlierToken{}))))
		}
	}
}

// Each disk is copied before the first start that could change it.
func TestADiskFromBeforeTheUpgradeCatchesUpAndOutvotesNobody(t *testing.T) {
	t.Parallel()
	for name, away := range map[string]bool{"all are there": false, "the third has been away": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t)
			back, sound, third := c.machines[0], c.machines[1], c.machines[2]
			back.keepTokens()
			sound.keepTokens()
			c.beginAsEarlierRelease("early")
			old := back.disk().image(100)
			back.start()
			if sound.start(); !away {
				third.start()
				c.settle()
			}
			c.put("k", []byte("later"))
			back.stop()
			back.files = old
			sound.cut.Store(away)
			if back.start(); away {
				third.start()
				testkit.Eventually(t, "the two that are behind to meet", func() bool {
					return third.group().Status().Replicas[0].Phase == core.Waiting
				})
			}
			sound.cut.Store(false)
			c.expect("k", []byte("later"))
			c.settle()
		})
	}
}
