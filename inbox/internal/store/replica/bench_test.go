//go:build unix

package replica

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/inbox/internal/store/embedded"
	"lanternpost/inbox/internal/store/replica/core"
	"lanternpost/internal/base/kv"
	"lanternpost/internal/lab/testkit"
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

func threeReplicas(b *testing.B, _ int) func([]kv.Pair) error {
	c := newCluster(b).onRealDisks()
	for _, m := range c.machines {
		m.limits, m.memory = core.DefaultLimits, embedded.MaxMemory
		m.keepTokens()
		for i, peer := range c.machines {
			m.proxies[i] = peer.address
		}
	}
	c.start().settle()
	db := c.leader().group().DB()
	return func(writes []kv.Pair) error { return write(context.Background(), db, writes...) }
}
