package inbox

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"lanternpost/inbox/internal/pause"
	"lanternpost/inbox/internal/store"
	"lanternpost/internal/message"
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

func TestAStreamThatComesBackIsNotSentToTheSameProcessAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if _, moves := playHoming(t, 2, 0, 2, 20, func(int) bool { return false }); moves > 20 {
			t.Errorf("20 streams were sent in vain %d times", moves)
		}
	})
}

// giveAway offers every stream to an empty process in each round, until stop is called.
func (r *rig) giveAway() (stop func()) {
	ctx, stop := context.WithCancel(r.ctx)
	go func() {
		for pause.For(ctx, round) {
			r.spread(&departures{gifts: []gift{{&peer{sent: map[StreamID]bool{}}, "elsewhere:1"}}})
		}
	}()
	return stop
}

func TestATextOnASlowLineIsNotCutByAMove(t *testing.T) {
	t.Parallel()
	for _, size := range []int{10_000, 40_000, 3 * message.ChunkSize} {
		onFakeTime(t, Config{}, func(r *rig, l lines) {
			conn := r.greet(l.line(time.Second), r.newState())
			defer conn.Close()
			defer r.giveAway()()
			if err := sendAndAwaitReceipt(conn, noise(size)); err != nil {
				r.t.Fatalf("a text of %d bytes got %v", size, err)
			}
			r.wantError(awaitFrame(conn, message.KindPong), message.ErrMoved)
		})
	}
}

func TestAReplyThatBuffersHoldIsNotCutByAMove(t *testing.T) {
	t.Parallel()
	onFakeTime(t, Config{}, func(r *rig, l lines) {
		state := r.newState()
		conn := r.greet(l.line(0), state)
		defer conn.Close()
		check(sendAndAwaitReceipt(conn, []byte("a tip")))
		must(r.Reply(r.ctx, state.ID(), noise(150_000), ""))
		check(awaitFrame(conn, message.KindReply)) // as an exit has, whose client takes minutes
		defer r.giveAway()()
		began := time.Now()
		time.AfterFunc(5*time.Minute, func() {
			_ = message.WriteFrames(conn, message.Frame{Kind: message.KindProgress, Fields: message.Progress{Taken: message.Position{Number: 1}, Bytes: 150_000}})
		})
		r.wantError(awaitFrame(conn, message.KindPong), message.ErrMoved)
		if took := time.Since(began); took < 5*time.Minute || took > 5*time.Minute+2*round {
			r.t.Errorf("the stream was moved after %v, and had its reply after 5m", took)
		}
	})
}

func TestAProcessThatExitsCannotReachIsTriedEverMoreRarelyAndNamedLast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		in, moves := &Inbox{peers: newPeers("a:1", 1)}, 0
		pass := func(d time.Duration, load int) {
			for range d / round {
				in.onAnnounce(0, presence{name: "b", place: "b:1", load: load, room: 50_000}.String())
				in.onAnnounce(0, presence{name: "c", place: "c:1", load: 6000, room: 50_000}.String())
				time.Sleep(round)
				leaving := in.peers.plan(presence{load: 6000, room: 50_000}, 0)
				for leaving.destination(StreamID{byte(moves), byte(moves >> 8)}, 0, true) == "b:1" {
					moves++
				}
			}
		}
		if pass(time.Hour, 0); moves > 8*unreachedAfter {
			t.Errorf("%d streams were sent in vain in an hour", moves)
		}
		for range 20 {
			if spares := in.peers.fallbacks("a:1"); !slices.Equal(spares, []string{"c:1", "b:1"}) {
				t.Fatalf("the spares are %v", spares)
			}
		}
		before := moves
		if pass(round, 1); moves == before {
			t.Error("it is sent none once a source has arrived")
		}
	})
}
