//go:build unix

package replica

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"runtime/metrics"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/inbox/internal/store/embedded"
	"lanternpost/inbox/internal/store/plan"
	"lanternpost/inbox/internal/store/replica/core"
	"lanternpost/internal/base/kv"
	"lanternpost/internal/testkit"
)

// BenchmarkCommit makes one commit at a time, as the store does. The rooflines only append the same bytes to
// a file and sync it: alone, or while two peers do so too, over plain TCP, of which one must answer.
func BenchmarkCommit(b *testing.B) {
	for _, load := range []struct {
		name        string
		count, size int
	}{{"16x400B", 16, 400}, {"8x64KiB", 8, 64 << 10}} {
		for _, engine := range []struct {
			name string
			open func(*testing.B, int) func([]kv.Pair) error
		}{{"roofline1", oneFile}, {"embedded", loneStore}, {"roofline3", threeFiles}, {"replicated", threeReplicas}} {
			b.Run(load.name+"/"+engine.name, func(b *testing.B) {
				commit, noise := engine.open(b, load.count*load.size), testkit.Random(16<<20)
				streams := rand.NewZipf(rand.New(rand.NewPCG(1, 2)), 1.1, 1, 400_000)
				var waits []time.Duration
				b.SetBytes(int64(load.count * load.size))
				cpu := cpuTime()
				for n := uint64(0); b.Loop(); {
					writes := []kv.Pair{{Key: binary.BigEndian.AppendUint64([]byte("s"), streams.Uint64()), Value: noise[:100]}}
					for range load.count {
						n++
						writes = append(writes, kv.Pair{Key: binary.BigEndian.AppendUint64([]byte("m"), n), Value: noise[rand.IntN(15<<20):][:load.size]})
					}
					began := time.Now()
					if err := commit(writes); err != nil {
						b.Fatal(err)
					}
					waits = append(waits, time.Since(began))
				}
				slices.Sort(waits)
				b.ReportMetric(float64((cpuTime()-cpu).Microseconds())/float64(b.N), "cpu-µs/op")
				b.ReportMetric(float64(waits[b.N/2].Microseconds()), "p50-µs")
				b.ReportMetric(float64(waits[b.N*99/100].Microseconds()), "p99-µs")
			})
		}
	}
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	testkit.Must(0, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func appender(b *testing.B) func([]byte) error {
	file := testkit.Must(os.Create(filepath.Join(b.TempDir(), "log")))
	b.Cleanup(func() { file.Close() })
	return func(p []byte) error {
		_, err := file.Write(p)
		return errors.Join(err, file.Sync())
	}
}

func oneFile(b *testing.B, size int) func([]kv.Pair) error {
	save, content := appender(b), testkit.Random(size)
	return func([]kv.Pair) error { return save(content) }
}

func threeFiles(b *testing.B, size int) func([]kv.Pair) error {
	save, content, saved := appender(b), testkit.Random(size), make(chan int, 1<<20)
	var outboxes []chan int
	var running sync.WaitGroup
	for range 2 {
		save, outbox := appender(b), make(chan int, 64)
		conn := testkit.Must(net.Dial("tcp", testkit.Serve(b, func(conn *net.TCPConn) {
			for got := make([]byte, size); ; {
				if _, err := io.ReadFull(conn, got); err != nil || save(got) != nil {
					return
				}
				_, _ = conn.Write(got[:1])
			}
		})))
		outboxes = append(outboxes, outbox)
		running.Go(func() {
			defer conn.Close()
			for number := range outbox {
				testkit.Must(conn.Write(content))
				testkit.Must(conn.Read(make([]byte, 1)))
				saved <- number
			}
		})
	}
	b.Cleanup(func() { close(outboxes[0]); close(outboxes[1]); running.Wait() })
	number := 0
	return func([]kv.Pair) error {
		number++
		outboxes[0] <- number
		outboxes[1] <- number
		err := save(content)
		for <-saved != number {
			continue
		}
		return err
	}
}

func loneStore(b *testing.B, _ int) func([]kv.Pair) error {
	db := testkit.Must(embedded.Open(vfs.Default, b.TempDir(), embedded.MaxMemory, quiet))
	b.Cleanup(func() { db.Close() })
	return func(writes []kv.Pair) error { return write(context.Background(), db, writes...) }
}

// benchCluster has the real limits, and no proxies.
func benchCluster(b *testing.B, groups ...[3]int) *cluster {
	c := newCluster(b, groups...).onRealDisks()
	for _, m := range c.machines {
		m.limits, m.memory = core.DefaultLimits, embedded.MaxMemory
		m.keepTokens()
		for i, peer := range c.machines {
			m.proxies[i] = peer.address
		}
	}
	c.start().settle()
	return c
}

func threeReplicas(b *testing.B, _ int) func([]kv.Pair) error {
	db := benchCluster(b).leader().group().DB()
	return func(writes []kv.Pair) error { return write(context.Background(), db, writes...) }
}

// BenchmarkFailover reports the longest time from a leader's fault to the next commit.
func BenchmarkFailover(b *testing.B) {
	for _, fault := range faults[:3] {
		b.Run(fault.name, func(b *testing.B) {
			c, worst := startCluster(b), time.Duration(0)
			for b.Loop() {
				c.settle()
				leader, began := c.leader(), time.Now()
				mend := fault.strike(leader)
				testkit.Eventually(b, "another leader", func() bool { return c.leader() != leader })
				c.put("k", []byte("v"))
				worst = max(worst, time.Since(began))
				mend()
			}
			b.ReportMetric(float64(worst.Milliseconds()), "worst-ms")
		})
	}
}

const pieces, pieceBytes = 1024, 512 << 10

func (c *cluster) filled() *cluster {
	for i := range pieces {
		c.put(fmt.Sprint("k", i), testkit.Random(pieceBytes))
	}
	return c
}

// BenchmarkRefill fills an empty replica with 512 MiB while small commits go on. The heap is that of all three.
func BenchmarkRefill(b *testing.B) {
	c := benchCluster(b).filled()
	b.SetBytes(pieces * pieceBytes)
	var waits []time.Duration
	heap, peak := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}, uint64(0)
	for b.Loop() {
		empty, _ := c.leader().others()
		empty.stop()
		testkit.Must(0, os.RemoveAll(empty.dir(0)))
		runtime.GC()
		for empty.start(); empty.group().Status().Replicas[empty.place].Phase != core.Current; {
			began := time.Now()
			c.put("a", testkit.Random(400))
			metrics.Read(heap)
			waits, peak = append(waits, time.Since(began)), max(peak, heap[0].Value.Uint64())
		}
	}
	slices.Sort(waits)
	b.ReportMetric(float64(waits[len(waits)*99/100].Microseconds()), "p99-µs")
	b.ReportMetric(float64(peak>>20), "heap-MiB")
}

// BenchmarkReturn stops a follower of a store of 512 MiB while 20,000 scattered keys change and the logs are cut.
// The leader is paused as the follower returns, so writes wait for an election, and then for it to catch up.
func BenchmarkReturn(b *testing.B) {
	c, worst := benchCluster(b).filled(), time.Duration(0)
	for b.Loop() {
		c.settle()
		leader := c.leader()
		away, _ := leader.others()
		away.stop()
		for range 200 {
			var writes []kv.Pair
			for range 100 {
				writes = append(writes, kv.Pair{Key: append([]byte("s"), testkit.Random(16)...), Value: testkit.Random(400)})
			}
			c.onLeader(0, func(ctx context.Context, db kv.DB) error { return write(ctx, db, writes...) })
		}
		c.onLeader(0, func(ctx context.Context, db kv.DB) error { return db.Reclaim(ctx) })
		time.Sleep(3 * time.Second)
		resume := leader.pause()
		began := time.Now()
		away.start()
		c.put("a", []byte("v"))
		worst = max(worst, time.Since(began))
		resume()
	}
	b.ReportMetric(float64(worst.Milliseconds()), "worst-ms")
}

// BenchmarkRest reports what one of three idle machines takes.
func BenchmarkRest(b *testing.B) {
	for _, groups := range []int{1, 8, 32} {
		b.Run(fmt.Sprint(groups), func(b *testing.B) {
			benchCluster(b, plan.Place(3, groups)...)
			time.Sleep(2 * time.Second)
			runtime.GC()
			heap, cpu := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}, cpuTime()
			for b.Loop() {
				time.Sleep(time.Second)
			}
			metrics.Read(heap)
			b.ReportMetric(100*(cpuTime()-cpu).Seconds()/b.Elapsed().Seconds()/3, "%core")
			b.ReportMetric(float64(heap[0].Value.Uint64())/(3<<20), "heap-MiB")
		})
	}
}
