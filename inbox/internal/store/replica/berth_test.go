package replica

import (
	"context"
	"errors"
	"io/fs"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/inbox/internal/pause"
	"lanternpost/inbox/internal/store/embedded"
	"lanternpost/inbox/internal/store/replica/core"
	"lanternpost/internal/testkit"
)

// acceptMove returns once the fourth machine would take the third's seat in the first group.
func acceptMove(t *testing.T, c *cluster) {
	ctx, cancel := context.WithTimeout(t.Context(), testkit.Patience)
	defer cancel()
	asked := survey{Move: &move{Group: 0, From: 2, To: 3}}
	for h := c.machines[0].host.Load(); ; {
		if answer := h.ask(ctx, 3, asked); answer.Groups != nil && answer.Refusal == "" {
			return
		} else if !pause.For(ctx, probeEvery) {
			t.Fatalf("the new machine answers %q", answer.Refusal)
		}
	}
}

// The leaver's will lasts for under two seconds, and a slow disk makes some 25 syncs in each.
func TestANewcomerOpensItsFolderBeforeItAcceptsAMove(t *testing.T) {
	t.Parallel()
	c := newCluster(t, [3]int{0, 1, 2}, [3]int{0, 1, 3})
	newcomer := c.machines[3]
	var syncs atomic.Int64 // in the new replica's folder, before it runs
	newcomer.files = vfs.WithLogging(newcomer.files, func(format string, args ...any) {
		if h := newcomer.host.Load(); h != nil && h.Group(0) == nil && strings.HasPrefix(format, "sync") && strings.HasPrefix(args[0].(string), newcomer.dir(0)) {
			syncs.Add(1)
		}
	})
	c.start()
	acceptMove(t, c)
	before := syncs.Swap(0)
	h := newcomer.host.Load()
	h.learn(nil, gossip{Notices: map[int]core.Notice{0: {Roster: h.known.Load().roster(0).Moved(3, 3)}}})
	testkit.Eventually(t, "its replica runs", func() bool { return newcomer.group() != nil })
	if after := syncs.Load(); before == 0 || after > before/4 {
		t.Errorf("it made %d syncs before it accepted, and %d after", before, after)
	}
}

func TestAFolderForAMoveThatNeverComesIsErased(t *testing.T) {
	t.Parallel()
	c := startCluster(t, [3]int{0, 1, 2}, [3]int{0, 1, 3})
	newcomer := c.machines[3]
	isErased := func() bool {
		_, err := newcomer.files.Stat(newcomer.dir(0) + "/" + embedded.ReplicaFolder)
		return errors.Is(err, fs.ErrNotExist)
	}
	if acceptMove(t, c); isErased() {
		t.Fatal("it has no folder")
	}
	afterPowerCut := newcomer.disk().image(50)
	testkit.Eventually(t, "it has been erased in time", isErased)
	newcomer.stop()
	newcomer.files = afterPowerCut
	if newcomer.start(); !isErased() || newcomer.group() != nil {
		t.Error("a start has kept it")
	}
}

func TestAProbeOfASlowDiskIsSeenToPass(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := &Host{config: Config{Rosters: "/rosters", Files: vfs.WithLogging(vfs.NewMem(), func(format string, _ ...any) {
			if strings.HasPrefix(format, "sync") {
				time.Sleep(503 * time.Millisecond)
			}
		})}}
		h.prober.wanted = make(chan struct{}, 1)
		ctx, stop := context.WithCancel(t.Context())
		var probing sync.WaitGroup
		probing.Go(func() { h.probeDisk(ctx) })
		defer probing.Wait()
		defer stop()
		for began := time.Now(); !h.prober.hasPassed(); time.Sleep(probeEvery) {
			if time.Since(began) > probeLife {
				t.Fatal("one who asks never sees it pass")
			}
		}
	})
}
