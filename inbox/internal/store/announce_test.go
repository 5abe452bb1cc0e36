package store

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lanternpost/internal/testkit"
)

func TestAnAnnouncementComesBackFromEveryShardAndReachesOthersByAFew(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const shards = 3 * carriers
		var heard [4][shards]atomic.Int64
		machines := startRouted(t, shards, func(i int) Options {
			return Options{OnAnnounce: func(shard int, _ string) { heard[i][shard].Add(1) }}
		})
		for from := range 2 { // the leader, and another
			testkit.Must(0, machines[from].Announce(t.Context(), "here"))
			time.Sleep(time.Second)
			for i := range machines {
				ways, want := 0, carriers
				for shard := range shards {
					if heard[i][shard].Swap(0) == 1 {
						ways++
					}
				}
				if i == from {
					want = shards
				}
				if ways != want {
					t.Errorf("machine %d has heard machine %d by way of %d shards", i, from, ways)
				}
			}
		}
	})
}

func TestAnAnnouncementOfTheSeventhReleaseIsForAll(t *testing.T) {
	var out codec
	writeRequest(&out, &announceCall{text: "here", onlyBack: true})
	if c, _ := readRequest(out.data[:len(out.data)-1]).(*announceCall); c == nil || c.text != "here" || c.onlyBack {
		t.Errorf("its request is read as %+v", c)
	}
	var c announceCall
	if writeAnswer(&out, &voidCall{}, nil); readAnswer(out.data, &c) != nil || c.echoed {
		t.Errorf("its answer is read as %+v", c)
	}
}
