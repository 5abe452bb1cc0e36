package store

import (
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost/inbox/internal/store/machine/machinetest"
	"lanternpost/internal/testkit"
)

// stoppable is a replicated store of one shard, with a retention of an hour and clocks that only the test moves.
type stoppable struct {
	process
	boots [4][16]byte
	dirs  [4]string
	ahead time.Duration
}

func (r *stoppable) start() {
	machines, limits, boots, ahead := r.cluster.Start(r.t, 1, testkit.QuietDir), roomy, r.boots, r.ahead
	limits.Retention, limits.TimeStep = time.Hour, time.Second
	for i := range machines {
		machines[i].BootDir = r.dirs[i]
	}
	uptime := func() time.Duration { return time.Duration(r.passed.Load()) }
	r.machines = openOn(r.t, machines, func(i int) Options {
		return Options{Limits: limits, Logger: slog.New(slog.DiscardHandler), Clocks: Clocks{
			Now: func() time.Time { return time.Unix(1.8e9, 0).Add(uptime() + ahead) }, Uptime: uptime,
			Boot: func() Boot { return Boot{boots[i], uptime() + time.Duration(boots[i][0])*aDay} },
		}}
	})
	r.Store = r.machines[0]
}

func (r *stoppable) stop() {
	testkit.Must(0, together(len(r.machines), func(i int) error { return r.machines[i].Close() }))
}

// sweepAfter returns the reading that the leader has taken.
func (r *stoppable) sweepAfter(d time.Duration) (read ageing) {
	r.passed.Add(int64(d))
	r.onLeader(newSource(1).id, func(s *shard) error {
		s.sweeping.Lock()
		defer s.sweeping.Unlock()
		_, err := s.expire(r.t.Context())
		read = s.sweeper.clocks.retention
		return err
	})
	return read
}

// stoppedWithAMessage holds one that is ten minutes old. Every machine is left
// with the boot and the folder of a follower, so the next leader is not the last.
func stoppedWithAMessage(t *testing.T) *stoppable {
	r := &stoppable{process: process{t: t, passed: new(atomic.Int64), cluster: new(machinetest.Cluster)}}
	for i := range r.dirs {
		r.boots[i][0], r.dirs[i] = byte(9-i), t.TempDir()
	}
	r.start()
	r.send(newSource(1), []byte("tip"))
	r.sweepAfter(0)
	r.sweepAfter(10 * time.Minute)
	testkit.Eventually(t, "a follower to hear of the reading", func() bool {
		read, heard := r.sweepAfter(0), r.replicas.watches[0].Load()
		return heard != nil && heard.retention.Wall == read.Wall
	})
	r.stop()
	for i := range r.dirs {
		r.boots[i], r.dirs[i] = r.boots[0], r.dirs[0]
	}
	return r
}

func (r *stoppable) wantHeldFor(d time.Duration) {
	r.t.Helper()
	if r.sweepAfter(d - time.Minute); len(r.entries()) == 0 {
		r.t.Error("a message went early")
	}
	if r.sweepAfter(2 * time.Minute); len(r.entries()) != 0 {
		r.t.Error("a message is late")
	}
}

func TestAStopOfAllReplicasCountsTowardsTheRetention(t *testing.T) {
	t.Parallel()
	for _, ahead := range []time.Duration{0, 2 * aDay} {
		r := stoppedWithAMessage(t)
		r.passed.Add(int64(30 * time.Minute))
		r.ahead = ahead
		r.start()
		r.sweepAfter(0)
		r.wantHeldFor(20 * time.Minute)
	}
}

func TestReplicasThatBootWithTheirClocksAheadDeleteNothingEarly(t *testing.T) {
	t.Parallel()
	r := stoppedWithAMessage(t)
	for i := range r.boots {
		r.boots[i][0] = byte(20 + i)
	}
	r.ahead = 30 * aDay
	r.start()
	r.sweepAfter(0)
	r.wantHeldFor(50 * time.Minute)
}

// The machines that have seen all the time pass know nothing of the slow clock, unless its leader has left a reading.
func TestALeaderWithASlowClockThatNeverSweptMakesNothingGoEarly(t *testing.T) {
	t.Parallel()
	r := stoppedWithAMessage(t)
	steady := r.boots
	r.passed.Add(int64(aDay))
	r.boots, r.ahead = [4][16]byte{{20}, {21}, {22}, {23}}, -aDay
	r.start()
	r.send(newSource(2), []byte("dated a day early"))
	r.stop()
	r.boots, r.ahead = steady, 0
	r.start()
	r.sweepAfter(0)
	r.wantHeldFor(time.Hour)
}
