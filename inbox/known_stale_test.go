//go:build knownbugs && linux

package inbox

import (
	"testing"
	"time"
)

// The removed machines' disks, and all that they hear, are as after a power cut.
func TestKnownBugEveryCopyIsGoneFromRemovedMachines(t *testing.T) {
	f, removed := removedFleet(t)
	f.stop(f.members[3:]...)
	var second *Inbox
	for _, c := range removed {
		second = must(Open(f.ctx, c))
		defer second.Close()
	}
	for began := time.Now(); time.Since(began) < 20*time.Second; time.Sleep(100 * time.Millisecond) {
		if _, err := second.AddToken(f.ctx, "alice", false); err == nil {
			t.Fatal("three removed machines confirm a write")
		}
	}
}
