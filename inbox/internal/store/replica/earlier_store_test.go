package replica

import (
	"testing"

	"lanternpost/inbox/internal/store/replica/raftlog"
	"lanternpost/internal/lab/testkit"
)

// beginAsEarlierRelease leaves stopped machines with a new store, which has the origin that all such stores once had.
func (c *cluster) beginAsEarlierRelease(value string) {
	for _, m := range c.machines {
		m.files = emptyDisk()
	}
	c.start().put("k", []byte(value))
	c.settle()
	for _, m := range c.machines {
		m.stop()
		saved, log := testkit.Must(raftlog.Read(m.files, m.dir(0)+"/replica")), raftlog.New(m.files, m.dir(0)+"/replica")
		saved.Origin = 0
		testkit.Must(0, log.Replace(saved))
		testkit.Must(0, log.Close())
	}
}

func TestStoresThatAnEarlierReleaseBeganAreToldApart(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.beginAsEarlierRelease("a trial")
	odd := c.machines[0]
	trial := odd.files
	c.beginAsEarlierRelease("a tip")
	c.start().settle()
	odd.stop()
	odd.files = trial
	odd.start()
	odd.awaitForeign()
	c.expect("k", []byte("a tip"))
}
