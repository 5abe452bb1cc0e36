package store

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/testkit"
)

// uplink carries a machine's commits, a chunk of each in turn.
type uplink struct {
	fixed, perMB time.Duration
	turn         chan struct{}
}

// linked is a database whose commits share an uplink.
type linked struct {
	*memory
	uplink
	bytes atomic.Int64 // in the present commit
}

func (l *linked) Update(ctx context.Context, change func(kv.Tx) (kv.Changes, error)) error {
	const chunk = 16 << 10
	defer func() {
		for left := l.bytes.Swap(0); left > 0; left -= chunk {
			l.uplink.turn <- struct{}{}
			time.Sleep(l.perMB * chunk >> 20)
			<-l.uplink.turn
		}
		time.Sleep(l.fixed)
	}()
	return l.memory.Update(ctx, change)
}

// shareUplink has four shards save files as fast as they can, each beside some chat. It returns the files' MB a second, and chat's mean wait.
func shareUplink(t *testing.T, line uplink, chatters, chatBytes int) (float64, time.Duration) {
	const shards, length, piece = 4, 30 * time.Second, 512 << 10
	line.turn = make(chan struct{}, 1)
	var dbs []kv.DB
	for range shards {
		dbs = append(dbs, &linked{memory: newMemory(), uplink: line})
	}
	p, began := startOn(t, dbs, roomy).asLeader(), time.Now()
	var carried, waited, messages atomic.Int64
	var senders sync.WaitGroup
	keepSending := func(shard, bytes int, pause time.Duration, note func(time.Duration)) {
		senders.Go(func() {
			for time.Sleep(pause); time.Since(began) < length; time.Sleep(pause) {
				asked := time.Now()
				testkit.Must(0, p.shards[shard].lane.change(t.Context(), operation{fromSource: true, bytes: bytes}, func(*txn) { dbs[shard].(*linked).bytes.Add(int64(bytes)) }))
				if time.Since(began) < length {
					note(time.Since(asked))
				}
			}
		})
	}
	for shard := range shards {
		for range 16 {
			keepSending(shard, piece, 0, func(time.Duration) { carried.Add(piece) })
		}
		for i := range chatters {
			keepSending(shard, chatBytes, time.Duration(200+i)*time.Millisecond, func(wait time.Duration) { waited.Add(int64(wait)); messages.Add(1) })
		}
	}
	senders.Wait()
	return float64(carried.Load()>>20) / length.Seconds(), time.Duration(waited.Load() / messages.Load())
}

func TestFilesGiveWayToLateChatOnlyWhereTheyAreWhatDelaysIt(t *testing.T) {
	for name, c := range map[string]struct {
		uplink
		chatters, chatBytes int
		leastMB             float64
		longestChat         time.Duration
	}{
		"a full line":             {uplink{fixed: 10 * time.Millisecond, perMB: 400 * time.Millisecond}, 100, 400, 2, 850 * time.Millisecond},
		"slow replicas":           {uplink{fixed: 300 * time.Millisecond, perMB: time.Millisecond}, 100, 400, 30, 500 * time.Millisecond},
		"much chat, slow commits": {uplink{fixed: 300 * time.Millisecond, perMB: 20 * time.Millisecond}, 60, bulkSize, 0.5, 900 * time.Millisecond},
	} {
		synctest.Test(t, func(t *testing.T) {
			files, chat := shareUplink(t, c.uplink, c.chatters, c.chatBytes)
			if files < c.leastMB || chat > c.longestChat {
				t.Errorf("with %s, files moved at %.1f MB a second, and chat waited for %v", name, files, chat)
			}
		})
	}
}
