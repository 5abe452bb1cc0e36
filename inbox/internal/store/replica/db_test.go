package replica

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"lanternpost/inbox/internal/store/embedded"
	"lanternpost/inbox/internal/store/replica/core"
	"lanternpost/internal/base/kv"
	"lanternpost/internal/testkit"
)

func TestOnlyTheLeaderServesAndTheOthersNameIt(t *testing.T) {
	t.Parallel()
	c, value := newCluster(t).onRealDisks().start(), testkit.Random(100)
	c.put("a1", value)
	c.put("a2", []byte{})
	c.put("a3", value)
	c.put("a3", nil)
	c.expect("a1", value)
	c.expect("a2", []byte{})
	c.expect("a3", nil)
	c.onLeader(0, func(ctx context.Context, db kv.DB) error {
		pairs, err := db.Scan(ctx, []byte("a"), []byte("b"), 10)
		if err == nil && len(pairs) != 2 {
			t.Errorf("a scan has %d pairs", len(pairs))
		}
		return err
	})
	testkit.Eventually(t, "a follower to name the leader", func() bool {
		leader := c.leader()
		follower, _ := leader.others()
		named, _ := follower.group().Leader()
		refusal, refused := errors.AsType[*NotLeaderError](write(t.Context(), follower.group().DB(), kv.Pair{Key: []byte("x")}))
		return refused && errors.Is(refusal, kv.ErrUnavailable) && refusal.Leader == leader.place && named == leader.place
	})
}

func TestAGlanceWaitsForNoPeer(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.put("k", []byte("v"))
	c.onLeader(0, func(ctx context.Context, db kv.DB) error {
		defer db.(database).group.pause()()
		values, err := db.Get(kv.Glancing(ctx), []byte("k"))
		if err == nil && string(values[0]) != "v" {
			t.Errorf("got %q", values[0])
		}
		return err
	})
}

func TestADeposedLeaderGivesNoAnswer(t *testing.T) {
	t.Parallel()
	key := []byte("k")
	looks := func(refusal error) func(context.Context, kv.DB) error {
		return func(ctx context.Context, db kv.DB) error {
			return db.Update(ctx, func(kv.Tx) (kv.Changes, error) { return kv.Changes{}, refusal })
		}
	}
	for name, call := range map[string]func(context.Context, kv.DB) error{
		"write":   func(ctx context.Context, db kv.DB) error { return write(ctx, db, kv.Pair{Key: key}) },
		"look":    looks(nil),
		"refusal": looks(errors.New("that rests on a stale read")),
		"get":     func(ctx context.Context, db kv.DB) error { _, err := db.Get(ctx, key); return err },
		"scan":    func(ctx context.Context, db kv.DB) error { _, err := db.Scan(ctx, key, []byte("l"), 1); return err },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t)
			c.put("k", []byte("old"))
			c.settle()
			old := c.leader()
			resume := old.pause()
			testkit.Eventually(t, "another leader", func() bool { return c.leader() != old })
			c.put("k", []byte("new"))
			old.cut.Store(true)
			time.AfterFunc(100*time.Millisecond, resume)
			if _, ok := errors.AsType[*NotLeaderError](call(testkit.Context(t), old.group().DB())); !ok {
				t.Error("it answered")
			}
			old.cut.Store(false)
			c.settle()
			c.expect("k", []byte("new"))
		})
	}
}

// increment returns the count that it has made.
func increment(ctx context.Context, db kv.DB) (count uint64, _ error) {
	key := []byte("count")
	err := db.Update(ctx, func(tx kv.Tx) (kv.Changes, error) {
		values, err := tx.Get(ctx, key)
		if err != nil {
			return kv.Changes{}, err
		}
		count, _ = binary.Uvarint(values[0])
		count++
		return kv.Changes{Writes: []kv.Pair{{Key: key, Value: binary.AppendUvarint(nil, count)}, {Key: fmt.Append(nil, "n", count), Value: key}}}, nil
	})
	return count, err
}

func TestATransactionWaitsForOneThatWasGivenUp(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.settle()
	leader := c.leader()
	db, resume := leader.group().DB(), leader.pause()
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
	defer cancel()
	if _, err := increment(ctx, db); !errors.Is(err, kv.ErrUnavailable) {
		t.Fatal(err)
	}
	time.AfterFunc(50*time.Millisecond, resume)
	if count, err := increment(testkit.Context(t), db); err == nil && count != 2 || err != nil && !errors.Is(err, kv.ErrUnavailable) {
		t.Errorf("it made %d: %v", count, err)
	}
}

func TestANewTermIsAnInterruption(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	look := func() (seen kv.Tx) {
		c.onLeader(0, func(ctx context.Context, db kv.DB) error {
			return db.Update(ctx, func(tx kv.Tx) (kv.Changes, error) { seen = tx; return kv.Changes{}, nil })
		})
		return seen
	}
	first, second := look(), look()
	other, _ := c.leader().others()
	other.lead()
	if third := look(); !first.Interrupted || second.Interrupted != (second.Instance != first.Instance) || third.Instance == second.Instance {
		t.Errorf("%+v, %+v, %+v", first, second, third)
	}
}

// It runs alone, since it would starve the others. Under the small limits, the entry is larger than a full
// log and than the state's memory.
func TestTheLargestTransactionIsTakenAndALargerRefused(t *testing.T) {
	for _, room := range []struct {
		name   string
		limits core.Limits
		memory int64
	}{{"small", small, testMemory}, {"default", core.DefaultLimits, embedded.MaxMemory}} {
		t.Run(room.name, func(t *testing.T) {
			c, value := newCluster(t).onRealDisks(), testkit.Random(core.MaxCommit)
			for _, m := range c.machines {
				m.limits, m.memory = room.limits, room.memory
				m.start()
			}
			c.onLeader(0, func(ctx context.Context, db kv.DB) error {
				err := write(ctx, db, kv.Pair{Key: []byte("k"), Value: value})
				if err != nil && strings.Contains(err.Error(), "the most is") {
					return nil
				} else if err == nil {
					t.Error("too much is taken")
				}
				return err
			})
			c.put("k", value[9:])
			c.expect("k", value[9:])
		})
	}
}

func TestGroupsOnAnyMachinesOutliveOne(t *testing.T) {
	t.Parallel()
	c := startCluster(t, [3]int{0, 1, 2}, [3]int{3, 0, 4}, [3]int{4, 2, 1}, [3]int{0, 4, 3}, [3]int{2, 3, 0})
	count := func(times func(group int) int) (counts []uint64) {
		for group := range c.groups {
			counts = append(counts, 0)
			for range times(group) {
				c.onLeader(group, func(ctx context.Context, db kv.DB) (err error) {
					counts[group], err = increment(ctx, db)
					return err
				})
			}
		}
		return counts
	}
	before := count(func(group int) int { return 1 + 10*group })
	for group, places := range c.groups {
		testkit.Eventually(t, "all to be current", func() bool { return len(c.machines[places[0]].host.Load().Group(group).Status().Problems) == 0 })
	}
	c.machines[0].stop()
	for group, after := range count(func(int) int { return 1 }) {
		if after <= before[group] || after > before[group]+5 {
			t.Errorf("group %d went from %d to %d", group, before[group], after)
		}
	}
	if c.machines[1].host.Load().Group(1) != nil {
		t.Error("a machine has a group that is not its own")
	}
}

func TestLeadReturnsOnTheNextLeader(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.settle()
	old, led := c.leader(), make(chan error, 2)
	a, b := old.others()
	for _, g := range []*Group{a.group(), b.group()} {
		go func() {
			_, _, err := g.Lead(testkit.Context(t))
			led <- err
		}()
	}
	stopped := old.group()
	old.stop()
	if err := <-led; err != nil {
		t.Error(err)
	}
	_, _, refusal := stopped.Lead(t.Context())
	if _, err := increment(t.Context(), stopped.DB()); !errors.Is(err, kv.ErrUnavailable) || refusal == nil {
		t.Errorf("a stopped replica answers %v", err)
	}
}

func TestWhatIsDeletedLeavesEveryRunningReplica(t *testing.T) {
	t.Parallel()
	c, secret := newCluster(t).onRealDisks().start(), testkit.Random(40)
	c.put("secret", secret)
	c.settle()
	dead, _ := c.leader().others()
	dead.stop()
	c.put("secret", nil)
	for _, m := range c.machines {
		if !holds(m.files, m.root, secret) {
			t.Fatal("the test cannot see it")
		}
	}
	c.onLeader(0, func(ctx context.Context, db kv.DB) error { return db.Reclaim(ctx) })
	a, b := dead.others()
	testkit.Eventually(t, "erasing", func() bool { return !holds(a.files, a.root, secret) && !holds(b.files, b.root, secret) })
	dead.start()
	testkit.Eventually(t, "erasing on the one that returns", func() bool { return !holds(dead.files, dead.root, secret) })
}

func TestClosingFinishesErasing(t *testing.T) {
	t.Parallel()
	c, secret := startCluster(t), testkit.Random(40)
	c.put("secret", secret)
	c.settle()
	dead, _ := c.leader().others()
	dead.stop() // which the log would wait for
	c.put("secret", nil)
	var leader *machine
	c.onLeader(0, func(ctx context.Context, db kv.DB) error {
		leader = c.machines[db.(database).group.host.config.Self]
		return db.Reclaim(ctx)
	})
	if leader.stop(); holds(leader.files, leader.root, secret) {
		t.Error("it is still there")
	}
}
