package core

import (
	"testing"
	"time"
)

// With the earlier process, the rebooted replica would make a second majority.
func TestAReplicaThatRebootsDoesNotJoinAProcessThatWasReplaced(t *testing.T) {
	t.Parallel()
	inCalm(t, func(s *sim, knowing, replaced, rebooted *machine) {
		bringBack := replaced.freeze()
		replaced.startOn(newDisk())
		s.settle()
		s.pass(3 * time.Second)
		rebooted.cutPower()
		rebooted.passes = [2]Passes{}
		s.isolate(replaced, knowing, time.Minute)
		bringBack()
		rebooted.start()
		s.expect(!s.await(20*time.Second, rebooted.recovered), "it has joined")
		s.expect(rebooted.replica.Status().Members[replaced.id-1].Replaced, "the status hides why not")
		s.isolate(replaced, knowing, 0)
		s.settle()
	})
}
