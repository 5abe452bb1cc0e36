package core

import (
	"testing"
	"time"
)

// With the earlier process, the rebooted replica would make a second majority.
func TestAReplicaThatRebootsDoesNotJoinAProcessThatWasReplaced(t *testing.T) {
	t.Parallel()
	inCalm(t, func(s *sim, knowing, replaced, rebooted *machine) {
		bringBack := replaced.save()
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

// The simulation has one process for a machine, so the two take turns.
func TestTwoReplicasThatRebootTogetherDoNotJoinDifferentProcesses(t *testing.T) {
	t.Parallel()
	inCalm(t, func(s *sim, right, replaced, misled *machine) {
		earlier := replaced.save()
		replaced.startOn(newDisk())
		s.settle()
		s.pass(3 * time.Second)
		later := replaced.save()
		right.cutPower()
		misled.cutPower()
		reachOnly := func(peer *machine, run func()) {
			replaced.cutOff(time.Hour)
			s.pass(Tick)
			s.isolate(replaced, peer, 0)
			run()
		}
		reachOnly(misled, earlier)
		right.start()
		misled.start()
		s.expect(!s.await(20*time.Second, misled.recovered), "it has joined while the third knew nothing")
		reachOnly(right, later)
		s.expect(!s.await(20*time.Second, misled.recovered), "it has joined, though the third has met a later process")
		replaced.cutOff(0)
		s.settle()
	})
}
