package inbox

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"lanternpost/inbox/internal/store"
)

// playHoming gives the first process some streams, and returns where they come to rest. Process i leads the shards i, i+leaders and so on.
func playHoming(t *testing.T, processes, leaders, shards, count int, reachable func(to int) bool) (streams [][]StreamID, moves int) {
	random, all := rand.NewChaCha8([32]byte{}), make([]*Inbox, processes)
	streams = make([][]StreamID, processes)
	for range count {
		var id StreamID
		_, _ = random.Read(id[:])
		streams[0] = append(streams[0], id)
	}
	places := make([]string, processes)
	for i := range all {
		places[i] = fmt.Sprintf("p%d:1", i)
		all[i] = &Inbox{peers: newPeers(places[i], shards)}
	}
	for number := range 100 {
		heard, last := make([]presence, processes), moves
		for i, in := range all {
			heard[i] = presence{name: in.peers.name, place: places[i], load: len(streams[i]), room: 50_000}
			for shard := i; shard < shards && i < leaders; shard += leaders {
				heard[i].leads |= 1 << shard
			}
			for _, listener := range all {
				listener.onAnnounce(0, heard[i].String())
			}
		}
		time.Sleep(round)
		for i, in := range all {
			leaving := in.peers.plan(heard[i], 0)
			streams[i] = slices.DeleteFunc(streams[i], func(id StreamID) bool {
				to := slices.Index(places, leaving.destination(id, store.DatabaseOf(id, shards), true))
				if moves += oneIf(to >= 0); to < 0 || !reachable(to) {
					return false
				}
				streams[to] = append(streams[to], id)
				return true
			})
		}
		if number == 99 && moves > last {
			t.Errorf("%d streams still move", moves-last)
		}
	}
	return streams, moves
}

func TestStreamsComeToRestAtTheirShardsLeaders(t *testing.T) {
	for _, count := range []int{20, 6000} {
		synctest.Test(t, func(t *testing.T) {
			streams, moves := playHoming(t, 5, 5, 24, count, func(int) bool { return true })
			for i, own := range streams {
				if slices.ContainsFunc(own, func(id StreamID) bool { return store.DatabaseOf(id, 24)%5 != i }) || moves > count+count/100 {
					t.Errorf("after %d moves of %d streams, process %d has a stranger", moves, count, i)
				}
			}
		})
	}
}

func TestALeaderLeavesStreamsToTheOthersOnceItHasMoreThanItsShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		streams, _ := playHoming(t, 6, 1, 1, 12_000, func(int) bool { return true })
		if got := float64(len(streams[0])); got < 2000 || got > homeKeeps*(2000+homeSlack) {
			t.Errorf("the leader has %v streams, where its share is 2,000", got)
		}
	})
}

func TestFewStreamsAreSentToALeaderThatExitsCannotReach(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if _, moves := playHoming(t, 2, 2, 2, 6000, func(int) bool { return false }); moves > 8*unreachedAfter {
			t.Errorf("%d streams were sent in vain", moves)
		}
	})
}

func TestStreamsSoonFollowALeadAmongManyProcesses(t *testing.T) {
	const processes, shards, streams = 50, 64, 6000
	synctest.Test(t, func(t *testing.T) {
		in, lines := &Inbox{peers: newPeers("p0:1", shards)}, newLines(shards, 1<<20)
		left := streams
		for rounds := 0; left > streams/3; rounds++ {
			if rounds == 8 {
				t.Fatalf("%d of %d are still with the last leader", left, streams)
			}
			for i := 1; i < processes; i++ {
				heard := presence{name: fmt.Sprint(i), place: fmt.Sprintf("p%d:1", i), load: streams * shards / processes, room: 15_000}
				if i == 1 {
					heard.leads, heard.load = 1, 1000+streams-left
				}
				in.onAnnounce(0, heard.String())
			}
			time.Sleep(round)
			own := presence{name: in.peers.name, place: "p0:1", load: 1000 + left, room: 15_000}
			lines.shards[0].sessions.Store(int64(left))
			lines.noteLeads(0, processes, streams*shards)
			leaving := in.peers.plan(own, lines.crowded(0))
			for i := range left {
				left -= oneIf(leaving.destination(StreamID{byte(rounds), byte(i), byte(i >> 8)}, 0, true) == "p1:1")
			}
		}
	})
}
