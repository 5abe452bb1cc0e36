package bundle

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"runtime"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lanternpost/internal/base/threads"
	"lanternpost/internal/testkit"
)

func cpuTime(who int) time.Duration {
	var usage unix.Rusage
	_ = unix.Getrusage(who, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkSwitch sends single datagrams of 1,000 bytes through one switch and back, in bundles as small as
// among 200 machines. An operation is a millisecond. The hosts poll, so it leaves out waking them.
func BenchmarkSwitch(b *testing.B) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(Ports + 1))
	for _, perMillisecond := range []int{0, 75, 150} {
		b.Run(fmt.Sprint(8*perMillisecond, "Mbit"), func(b *testing.B) {
			cfg := Config{Machines: machines[:1], Port: 9000, Lanes: 200}
			s := testkit.Must(Open(cfg))
			ctx, stop := context.WithCancel(b.Context())
			ended := make(chan struct{})
			go func() { s.Run(ctx); close(ended) }()
			defer func() { stop(); <-ended }()
			var hosts []*socket
			for port := range uint16(40) {
				hosts = append(hosts, testkit.Must(listen(netip.AddrPortFrom(cfg.own(), 9100+port))))
				defer hosts[port].close()
			}
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			began, others := Now(), cpuTime(unix.RUSAGE_SELF)-cpuTime(unix.RUSAGE_THREAD)
			data, start := make([]byte, 1000, MaxLabelled), time.Now()
			for round := 0; b.Loop(); round++ {
				for range perMillisecond {
					spare := time.Duration([]int{8, 10, 10, 10, 42, 42, 72, 100}[rand.IntN(8)]) * time.Millisecond
					datagram := Label{netip.AddrPortFrom(cfg.own(), 9100+uint16(rand.IntN(len(hosts)))), Now(), spare}.Append(data)
					hosts[rand.IntN(len(hosts))].send(cfg.own(), []train{{cfg.Port, len(datagram), datagram}})
				}
				for _, host := range hosts[round%4*10:][:10] {
					for len(host.receive()) == readBatch {
					}
				}
				new(threads.Napper).Nap(start.Add(time.Duration(round) * time.Millisecond))
			}
			stats, seconds := s.TakeStats(), (Now() - began).Seconds()
			b.ReportMetric((cpuTime(unix.RUSAGE_SELF)-cpuTime(unix.RUSAGE_THREAD)-others).Seconds()/seconds, "cores")
			b.ReportMetric(float64(stats.HandedOut)/seconds, "datagrams/s")
			b.ReportMetric(float64(stats.Bundles)/seconds, "bundles/s")
			b.ReportMetric(float64(stats.LateMillis(0.01)), "late-p99-ms")
			b.ReportMetric(float64(stats.Lost+stats.Overflows), "lost")
		})
	}
}

// BenchmarkKernel is the least that a switch can pay for a datagram: to receive it once and send it once, in full batches.
func BenchmarkKernel(b *testing.B) {
	s := testkit.Must(listen(netip.AddrPortFrom(machines[0], 9000)))
	defer s.close()
	batch := slices.Repeat([]train{{9000, 1000, make([]byte, 1000)}}, readBatch)
	for b.Loop() {
		s.send(machines[0], batch)
		s.receive()
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*readBatch), "ns/datagram")
}
