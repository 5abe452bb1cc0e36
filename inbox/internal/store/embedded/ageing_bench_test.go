//go:build unix

package embedded

import (
	"encoding/binary"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/testkit"
)

// chat makes the reads and writes that forwarded messages cause in one shard.
type chat struct {
	db      *Unsynced
	random  *rand.Rand
	noise   *rand.ChaCha8
	streams []chatStream
	place   uint64
	writes  []kv.Pair
	later   []kv.Pair // deletions
}

type chatStream struct {
	alias, record []byte
	sent          uint64
	keys          [][17]byte
}

func (c *chat) bytes(random, zeros int) []byte {
	b := make([]byte, random+zeros)
	_, _ = c.noise.Read(b[:random]) // which cannot fail
	return b
}

func (s *chatStream) key(table byte, kind string, number uint64) []byte {
	return binary.BigEndian.AppendUint64(slices.Concat([]byte{table}, s.alias, []byte(kind)), number)
}

func (c *chat) put(key, value []byte) { c.writes = append(c.writes, kv.Pair{Key: key, Value: value}) }

func (c *chat) drop(b *testing.B, key []byte) {
	if testkit.Must(c.db.GetCached(b.Context(), key))[0] == nil {
		b.Fatal("a row is lost")
	}
	c.put(key, nil)
}

func (c *chat) forward(b *testing.B) {
	const page, trail, keyTrail = 8, 1024, 4096
	pick := func() *chatStream { x := c.random.Float64(); return &c.streams[int(x*x*float64(len(c.streams)))] }
	from, to, text, key := pick(), pick(), c.bytes(460, 50), append([]byte{'g'}, c.bytes(16, 0)...)
	testkit.Must(c.db.GetCached(b.Context(), key))
	c.place, from.sent, to.keys = c.place+1, from.sent+1, append(to.keys, [17]byte(key))
	replies := uint64(len(to.keys))
	for _, held := range [][]byte{binary.BigEndian.AppendUint64([]byte{kv.LogTable}, c.place), to.key('f', "", replies)} {
		c.put(held, text)
		c.later = append(c.later, kv.Pair{Key: held})
	}
	c.put(key, c.bytes(22, 27))
	for _, s := range []*chatStream{from, to, from, to} {
		c.put(append([]byte{'c'}, s.alias...), s.record)
	}
	if from.sent%page == 0 {
		for range page {
			c.put(from.key('G', "t12345678", c.random.Uint64()), c.bytes(2, 6))
		}
		c.put(from.key('s', "", from.sent), c.bytes(128, 0))
		if c.put(from.key('n', "m", from.sent), c.bytes(128, 0)); from.sent > trail {
			c.put(from.key('n', "m", from.sent-trail), nil)
		}
	}
	if replies%page == 0 {
		if c.put(to.key('n', "r", replies), c.bytes(128, 128)); replies > trail {
			c.drop(b, to.key('n', "r", replies-trail))
		}
		if c.put(to.key('n', "k", replies), c.bytes(144, 48)); replies > keyTrail {
			c.drop(b, to.key('n', "k", replies-keyTrail))
			for _, old := range to.keys[replies-keyTrail-page:][:page] {
				c.drop(b, old[:])
			}
		}
	}
}

// BenchmarkAgeing logs what each minute of 2,500 messages a second costs a replica. It waits for nothing, and
// erases as often as a shard does that rewrites 60 MB a second.
func BenchmarkAgeing(b *testing.B) {
	const minutes, perSecond, perCommit, commitsPerSync, commitsHeld = 10, 2500, 100, 12, 4
	const restForAMessage = 35 * time.Microsecond
	u := testkit.Must(OpenUnsynced(vfs.Default, b.TempDir(), 100<<20, slog.New(slog.DiscardHandler)))
	defer u.Close()
	c := chat{db: u, random: rand.New(rand.NewPCG(1, 2)), noise: rand.NewChaCha8([32]byte{})}
	for range 500 {
		c.streams = append(c.streams, chatStream{alias: c.bytes(16, 0), record: c.bytes(600, 300)})
	}
	cpu := func() time.Duration {
		var used syscall.Rusage
		testkit.Must(0, syscall.Getrusage(syscall.RUSAGE_SELF, &used))
		return time.Duration(used.Utime.Nano() + used.Stime.Nano())
	}
	erasing, began, written, report := 10*time.Second, cpu(), u.db.disk.usage.tabled.Load(), ""
	for commit := 1; commit <= minutes*60*perSecond/perCommit; commit++ {
		for range perCommit {
			c.forward(b)
		}
		due := max(0, len(c.later)-2*perCommit*commitsHeld)
		testkit.Must(0, u.Apply(append(c.writes, c.later[:due]...)))
		if c.writes, c.later = nil, c.later[due:]; commit%commitsPerSync == 0 {
			testkit.Must(0, u.Sync())
			testkit.Must(u.Free())
		}
		now := time.Duration(commit) * time.Second * perCommit / perSecond
		if now >= erasing {
			testkit.Must(0, u.Reclaim(b.Context()))
			erasing = now + max(10*time.Second, time.Duration(c.place)*restForAMessage)
		}
		if now%time.Minute == 0 {
			const messages = 60 * perSecond
			report += fmt.Sprintf(" %d/%d", (cpu()-began).Microseconds()/messages, (u.db.disk.usage.tabled.Load()-written)/messages)
			began, written = cpu(), u.db.disk.usage.tabled.Load()
		}
	}
	b.Logf("µs/bytes of tables for a message, by the minute:%s; %d MB", report, u.db.disk.usage.tables.Load()>>20)
}
