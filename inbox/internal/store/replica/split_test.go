package replica

import (
	"slices"
	"testing"

	"lanternpost/internal/lab/testkit"
)

const backupsOrigin = 7

// restoreBackup stops some machines, and starts them on one and the same backup.
func restoreBackup(t *testing.T, c *cluster, machines ...*machine) {
	for _, m := range machines {
		m.stop()
		m.files = emptyDisk()
		for group, places := range slices.Backward(c.groups) {
			if !slices.Contains(places[:], m.place) {
				continue
			} else if makeLone(t, m, []byte("backup")); group > 0 {
				testkit.Must(0, m.files.Rename(m.dir(0), m.dir(group)))
			}
			testkit.Must(0, Convert(m.files, m.dir(group), backupsOrigin+uint64(group), quiet))
		}
	}
	for _, m := range machines {
		m.start()
	}
}

func awaitServed(t *testing.T, m *machine, want [3]int) {
	testkit.Eventually(t, "the groups to be counted rightly", func() bool {
		joined, alike, others := m.host.Load().countServed(t.Context(), backupsOrigin)
		return [3]int{joined, alike, others} == want
	})
}

// countOnceAllServe is countServed's first answer that has every group.
func countOnceAllServe(t *testing.T, m *machine) (joined, alike, others int) {
	testkit.Eventually(t, "every group to be counted", func() bool {
		joined, alike, others = m.host.Load().countServed(t.Context(), backupsOrigin)
		return joined+alike+others == len(m.host.Load().groups)
	})
	return joined, alike, others
}

func newRestoredCluster(t *testing.T, groups ...[3]int) *cluster {
	c := newCluster(t, groups...)
	restoreBackup(t, c, c.machines...)
	for _, m := range c.machines {
		countOnceAllServe(t, m)
	}
	return c
}

func TestOneMachineThatIsRestoredAgainIsNoSplit(t *testing.T) {
	t.Parallel()
	c := newRestoredCluster(t, [3]int{0, 1, 2}, [3]int{1, 2, 3})
	awaitServed(t, c.machines[1], [3]int{2, 0, 0})
	awaitServed(t, c.machines[2], [3]int{2, 0, 0})
	restoreBackup(t, c, c.machines[3])
	awaitServed(t, c.machines[3], [3]int{0, 1, 1})
}

func TestARefillOnAMachineThatWasRestoredAgainIsNoSplit(t *testing.T) {
	t.Parallel()
	c := newRestoredCluster(t, [3]int{0, 1, 2}, [3]int{0, 1, 2})
	m := c.machines[2]
	restoreBackup(t, c, m)
	awaitServed(t, m, [3]int{0, 0, 2})
	m.stop()
	testkit.Must(0, m.files.RemoveAll(m.dir(1)))
	m.start()
	awaitServed(t, m, [3]int{0, 1, 1})
}
