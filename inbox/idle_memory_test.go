package inbox

import (
	"context"
	"net"
	"runtime"
	"testing"
	"time"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/message"
)

// abandoned is a connection that stays open at the inbox after its source has gone.
type abandoned struct{ net.Conn }

func (a abandoned) Close() error { return a.SetDeadline(time.Unix(1, 0)) }

func liveMemory() float64 {
	for range 4 { // stacks shrink by half in each collection
		runtime.GC()
	}
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc + stats.StackInuse)
}

// BenchmarkIdleConnection reports the memory that a connection keeps after it has been used.
func BenchmarkIdleConnection(b *testing.B) {
	const count = 2000
	for name, size := range map[string]int{"chat": 300, "large": 20_000} {
		b.Run(name, func(b *testing.B) {
			r := newRig(b, func() (kv.DB, error) {
				return must(must(Config{Dir: b.TempDir()}.complete()).openEmbedded(b.Context()))[0], nil
			}, Config{})
			r.publishPrekey()
			use := func() {
				conn := must(r.dial(r.ctx))
				b.Cleanup(func() { conn.Close() })
				source := message.OpenAt(r.ctx, r.newState(), message.Route{
					Dial:   func(context.Context, string) (net.Conn, error) { return abandoned{conn}, nil },
					Listed: func(context.Context) ([][]byte, time.Time, error) { return [][]byte{*r.prekey.Load()}, time.Now(), nil },
				})
				defer source.Close()
				check(r.send(source, "first"))
				check(r.send(source, string(noise(size))))
				must(r.Reply(r.ctx, source.State().ID(), noise(size), ""))
				must(source.Receive(r.ctx))
			}
			use()
			before := liveMemory()
			for range count {
				use()
			}
			b.ReportMetric((liveMemory()-before)/count, "B/connection")
		})
	}
}
