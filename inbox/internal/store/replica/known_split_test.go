//go:build knownbugs

package replica

import "testing"

func TestKnownBugASecondPartialRestoreSplits(t *testing.T) {
	c := newRestoredCluster(t, [3]int{0, 1, 2}, [3]int{2, 3, 4})
	restoreBackup(t, c, c.machines[:2]...)
	if _, _, others := countOnceAllServe(t, c.machines[0]); others == 0 {
		t.Error("a restore that has reached no replica of the second shard is called whole")
	}
}
