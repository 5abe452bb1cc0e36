package replica

import (
	"slices"
	"testing"

	"lanternpost/internal/lab/testkit"
)

func TestOneMachineThatIsRestoredAgainIsNoSplit(t *testing.T) {
	t.Parallel()
	const origin = 7
	c := newCluster(t, [3]int{0, 1, 2}, [3]int{1, 2, 3})
	restore := func(m *machine) {
		m.stop()
		m.files = emptyDisk()
		for group, places := range slices.Backward(c.groups) {
			if !slices.Contains(places[:], m.place) {
				continue
			} else if makeLone(t, m, []byte("backup")); group > 0 {
				testkit.Must(0, m.files.Rename(m.dir(0), m.dir(group)))
			}
			testkit.Must(0, Convert(m.files, m.dir(group), origin+uint64(group), quiet))
		}
		m.start()
	}
	for _, m := range c.machines {
		restore(m)
	}
	sees := func(m *machine, want [3]int) {
		testkit.Eventually(t, "the groups to be counted rightly", func() bool {
			joined, alike, others := m.host.Load().countServed(t.Context(), origin)
			return [3]int{joined, alike, others} == want
		})
	}
	sees(c.machines[1], [3]int{2, 0, 0})
	sees(c.machines[2], [3]int{2, 0, 0})
	restore(c.machines[3])
	sees(c.machines[3], [3]int{0, 1, 1})
}
