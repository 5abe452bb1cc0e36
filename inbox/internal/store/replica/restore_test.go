package replica

import (
	"fmt"
	"testing"

	"lanternpost/inbox/internal/store/replica/core"
	"lanternpost/internal/testkit"
)

// restore stops some machines, gives each the same store, and starts them.
func restore(t *testing.T, origin uint64, machines ...*machine) {
	for _, m := range machines {
		m.stop()
		m.files = emptyDisk()
		makeLone(t, m, []byte("backup"))
		testkit.Must(0, Convert(m.files, m.dir(0), origin, quiet))
	}
	for _, m := range machines {
		m.start()
	}
}

func (m *machine) awaitForeign() {
	testkit.Eventually(m.cluster.t, "the odd one to be named", func() bool {
		return m.host.Load().Survey(m.cluster.t.Context())[0].Replicas[m.place].Phase == core.Foreign
	})
}

func TestAMachineThatARestoreLeftOutNeitherStopsNorUndoesIt(t *testing.T) {
	t.Parallel()
	for name, origin := range map[string]uint64{"the same backup again": 7, "another backup": 8} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t)
			restore(t, 7, c.machines...)
			c.put("lone", []byte("later"))
			c.settle()
			restore(t, origin, c.machines[1:]...)
			c.expect("lone", []byte("backup"))
			c.machines[0].awaitForeign()

			c.put("lone", []byte("anew"))
			restore(t, origin, c.machines[0])
			c.settle()
			c.expect("lone", []byte("anew"))
		})
	}
}

func TestARepeatedRestoreOfOneMachineIsNotUndoneUnseen(t *testing.T) {
	t.Parallel()
	for _, restored := range []int{2, 3} {
		t.Run(fmt.Sprint(restored, " were restored before"), func(t *testing.T) {
			t.Parallel()
			c := newCluster(t)
			if restore(t, 7, c.machines[:restored]...); restored == 2 {
				c.machines[2].start()
			}
			c.settle()
			restore(t, 7, c.machines[2])
			c.machines[2].awaitForeign()
		})
	}
}

func TestADiskThatMayHoldTheOnlyCopyIsToBeCopiedFirst(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	restore(t, 7, c.machines...)
	c.settle()
	restore(t, 8, c.machines[1:]...)
	first := "first stop its machine, and copy and read its store"
	c.machines[1].awaitProblem("may have the only copy of saved messages", first)

	g := c.machines[2].group()
	g.events.add(func() { g.failure = core.ErrStray })
	c.machines[2].awaitProblem("may hold the only copy of saved messages", first)
}
