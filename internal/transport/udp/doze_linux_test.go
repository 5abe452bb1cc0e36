package udp

import (
	"errors"
	"net"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost/internal/base/threads"
)

func TestABusyReaderLetsOtherSocketsBeServed(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	socket := dedicated(t)
	near, far, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer near.Close()
	defer far.Close()
	var served atomic.Int64
	go func() {
		for _, err := near.Read(make([]byte, 1)); err == nil; _, err = near.Read(make([]byte, 1)) {
			served.Add(1)
		}
	}()
	checkServed(t, socket, &served, func() {
		if _, err := far.Write([]byte{0}); err != nil {
			t.Fatal(err)
		}
	})
}

func TestABusyReaderWithoutStreamsLetsASecondPortBeServed(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	socket := dedicated(t)
	second, err := Listen(loopback)
	if err != nil {
		t.Fatal(err)
	}
	defer second.Close()
	var served atomic.Int64
	go func() {
		for _, err := second.Read([]Datagram{{}}); err == nil; _, err = second.Read([]Datagram{{}}) {
			served.Add(1)
		}
	}()
	for plainReaders.Load() == 0 {
		runtime.Gosched()
	}
	checkServed(t, socket, &served, func() { socket.Write([]Datagram{{Addr: second.LocalAddr()}}) })
}

// checkServed keeps a socket's reader busy while it makes requests of another goroutine.
func checkServed(t *testing.T, socket Socket, served *atomic.Int64, ask func()) {
	const requests, readsEach = 30, 4 // left to itself, the runtime takes 10 to 20 naps
	reads, batch := 0, make([]Datagram, 32)
	for request := range int64(requests) {
		for ask(); served.Load() <= request; reads++ {
			socket.Write([]Datagram{{Addr: socket.LocalAddr()}}) // so that the reader never waits
			_, _ = socket.Read(batch)
		}
	}
	if reads > requests*readsEach {
		t.Errorf("%d requests waited for %d reads", requests, reads)
	}
}

func TestAReaderWithoutStreamsDoesTheSame(t *testing.T) {
	t.Run("deadlines", TestADedicatedReadEndsOnlyAtItsLatestDeadline)
	t.Run("idleness", TestAReaderStopsPollingWhenNothingComes)
}

func TestAnIdleNapOutlastsDatagramsAndEndsWithItsSocket(t *testing.T) {
	d, batch := dedicated(t).(*dozing), []Datagram{{}}
	d.Write([]Datagram{{Addr: d.LocalAddr()}})
	read(t, d, 1, 10) // for which it listens
	d.beat, d.wokeAt = beat{gap: CalmNap}, time.Now().Add(time.Hour)
	d.lookedAt = d.wokeAt
	var looks atomic.Int64
	d.steps.isUp = func(fd uintptr) bool { looks.Add(1); return d.isUp(fd) }
	d.polling.Store(true)
	d.full = false
	go func() {
		for range 20 {
			d.Write([]Datagram{{Addr: d.LocalAddr()}})
			time.Sleep(time.Millisecond)
		}
		_ = d.Close()
	}()
	if _, err := d.Read(batch); !errors.Is(err, net.ErrClosed) || looks.Load() > 2 {
		t.Errorf("it woke %d times, and returned %v", looks.Load(), err)
	}
}

func dedicated(t *testing.T) Socket {
	s, err := ListenDedicated(loopback, func() bool { return !strings.Contains(t.Name(), "WithoutStreams") })
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = s.Close() })
	return s
}

func TestADedicatedReadEndsOnlyAtItsLatestDeadline(t *testing.T) {
	s, batch := dedicated(t), []Datagram{{Data: make([]byte, 10)}}
	for round := range 200 {
		if round%2 == 0 {
			s.Write(slices.Repeat([]Datagram{{Addr: s.LocalAddr()}}, 3))
			read(t, s, 3, 10)
		}
		deadline := time.Now().Add(time.Duration(round%7) * time.Millisecond)
		if round%3 == 0 { // from another goroutine, during the read
			_ = s.SetReadDeadline(time.Time{})
			time.AfterFunc(time.Millisecond, func() { _ = s.SetReadDeadline(deadline) })
		} else {
			_ = s.SetReadDeadline(deadline)
		}
		if _, err := s.Read(batch); !errors.Is(err, os.ErrDeadlineExceeded) || time.Until(deadline) > 0 {
			t.Fatalf("round %d: %v, %v before the deadline", round, err, time.Until(deadline))
		}
		_ = s.SetReadDeadline(time.Now().Add(time.Minute))
	}
}

func TestAReaderStopsPollingWhenNothingComes(t *testing.T) {
	s := dedicated(t)
	for !s.Polling() {
		s.Write([]Datagram{{Addr: s.LocalAddr()}})
		read(t, s, 1, 10)
	}
	go func() {
		for s.Polling() {
			time.Sleep(time.Millisecond)
		}
		_ = s.Close()
	}()
	_ = s.SetReadDeadline(time.Now().Add(time.Minute))
	if _, err := s.Read([]Datagram{{}}); !errors.Is(err, net.ErrClosed) {
		t.Error(err)
	}
}

func TestThreadsFollowTheReadersLoad(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	defer threads.Allow(1) // so that later readers change nothing
	s, batch := dedicated(t), make([]Datagram, 1)
	threads.Allow(2)
	readUntil := func(reduced bool, before func()) {
		for limit := time.Now().Add(time.Minute); threads.Reduced() != reduced; {
			if time.Now().After(limit) {
				t.Fatalf("Reduced is still %v", !reduced)
			}
			before()
			_, _ = s.Read(batch)
		}
	}
	readUntil(true, func() { _ = s.SetReadDeadline(time.Now().Add(threads.Period)) })
	period, used, unaided := time.Now(), threads.CPUTime(), true
	readUntil(false, func() {
		if time.Since(period) > time.Second { // a busy machine gives no whole core, so two seconds' work counts as one period's
			if cores := (threads.CPUTime() - used).Seconds() / time.Since(period).Seconds(); unaided && cores > 0.95 {
				t.Fatalf("it has used %.2f cores for a second, and still has one thread", cores)
			}
			period, unaided = time.Now().Add(2*time.Second), false
			threads.Follow(period)
			if !threads.Reduced() {
				t.Fatal("the test has done the reader's job")
			}
		}
		s.Write([]Datagram{{Addr: s.LocalAddr()}})
	})
}
