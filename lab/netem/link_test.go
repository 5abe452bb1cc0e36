package netem

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"lanternpost/internal/transport/udp"
)

const oneWay = 20 * time.Millisecond

func everywhere(netip.AddrPort) time.Duration { return oneWay }
func nowhere(netip.AddrPort) time.Duration    { return 0 }

// loop is a socket in memory that receives what it sends, so that tests run in virtual time.
type loop struct {
	udp.Socket
	queue    chan []byte
	mu       sync.Mutex
	deadline time.Time
}

func newLoop() *loop { return &loop{queue: make(chan []byte, 1<<16)} }

func (l *loop) Write(batch []udp.Datagram) {
	for _, d := range batch {
		l.queue <- slices.Clone(d.Data)
	}
}

func (l *loop) SetReadDeadline(t time.Time) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.deadline = t
	return nil
}

func (l *loop) Read(batch []udp.Datagram) (int, error) {
	l.mu.Lock()
	wait := time.Until(l.deadline)
	l.mu.Unlock()
	select {
	case data := <-l.queue:
		batch[0].Data = append(batch[0].Data[:0], data...)
		return 1, nil
	case <-time.After(wait):
		return 0, os.ErrDeadlineExceeded
	}
}

// offer sends 1,250-byte packets at 10 Mbit/s for a second, and returns the numbers
// of those that arrive and when the first did.
func offer(from, to *Link) (arrived []uint32, first time.Duration) {
	wire, began := newLoop(), time.Now()
	out, in := from.WrapSocket(wire), to.WrapSocket(wire)
	go func() {
		data := make([]byte, 1250-udpOverhead)
		for i := range uint32(1000) {
			binary.BigEndian.PutUint32(data, i)
			out.Write([]udp.Datagram{{Data: data}})
			time.Sleep(time.Millisecond)
		}
	}()
	_ = in.SetReadDeadline(began.Add(3 * time.Second))
	for batch := []udp.Datagram{{Data: make([]byte, 1500)}}; ; {
		if _, err := in.Read(batch); err != nil {
			return arrived, first
		}
		arrived = append(arrived, binary.BigEndian.Uint32(batch[0].Data))
		if first == 0 {
			first = time.Since(began)
		}
	}
}

func TestDatagramsMeetEachCondition(t *testing.T) {
	fast := Settings{Mbit: 1000}
	for name, c := range map[string]struct {
		from, to    Settings
		least, most int
		reordered   bool
	}{
		"clear":            {fast, fast, 1000, 1000, false},
		"uplink cap":       {Settings{Mbit: 4}, fast, 435, 445, false}, // a second's worth and a full buffer
		"downlink cap":     {fast, Settings{Mbit: 4}, 435, 445, false},
		"loss":             {fast, Settings{Mbit: 1000, LossPercent: 20}, 720, 880, false},
		"reordering":       {Settings{Mbit: 1000, ReorderPercent: 10}, fast, 1000, 1000, true},
		"cut out":          {Settings{Mbit: 1000, CutOut: true}, fast, 0, 0, false},
		"cut in":           {fast, Settings{Mbit: 1000, CutIn: true}, 0, 0, false},
		"other way is cut": {Settings{Mbit: 1000, CutIn: true}, Settings{Mbit: 1000, CutOut: true}, 1000, 1000, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			arrived, _ := offer(NewLink(c.from, Geography{Delay: everywhere, Listed: true}), NewLink(c.to, Geography{Delay: everywhere, Listed: true}))
			if n := len(arrived); n < c.least || n > c.most || slices.IsSorted(arrived) == c.reordered {
				t.Errorf("%s: %d arrived, want %d to %d; in order: %v", name, n, c.least, c.most, slices.IsSorted(arrived))
			}
		})
	}
}

func TestEveryTripIsDelayedOnce(t *testing.T) {
	for name, ends := range map[string][2]Geography{
		"to a listed host":      {{Delay: everywhere, Listed: true}, {Delay: everywhere, Listed: true}},
		"to an unlisted host":   {{Delay: nowhere, Listed: true}, {Delay: everywhere, Listed: false}},
		"from an unlisted host": {{Delay: everywhere, Listed: false}, {Delay: nowhere, Listed: true}},
	} {
		synctest.Test(t, func(t *testing.T) {
			_, first := offer(NewLink(Settings{Mbit: 1000}, ends[0]), NewLink(Settings{Mbit: 1000}, ends[1]))
			if (first - oneWay).Abs() > timerSlack {
				t.Errorf("%s: took %v, want %v", name, first, oneWay)
			}
		})
	}
}

func TestConnectionKeepsItsBytesUnderCapDelayAndCut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := NewLink(Settings{Mbit: 8}, Geography{Delay: everywhere})
		near, far := net.Pipe()
		go func() { _, _ = io.Copy(far, far) }()
		c := link.WrapConn(near)
		defer c.Close()
		echo := func(size int) time.Duration {
			began, sent, got := time.Now(), make([]byte, size), make([]byte, size)
			rand.Read(sent)
			go func() { _, _ = c.Write(sent) }()
			if _, err := io.ReadFull(c, got); err != nil || !bytes.Equal(got, sent) {
				t.Fatalf("the echo differs (%v)", err)
			}
			return time.Since(began)
		}
		within := func(what string, got, want, slack time.Duration) {
			if (got - want).Abs() > slack {
				t.Errorf("%s took %v, want %v", what, got, want)
			}
		}
		within("handshake and first byte", echo(1), 4*oneWay, timerSlack)
		within("one byte", echo(1), 2*oneWay, timerSlack)
		within("a megabyte", echo(1e6), 1090*time.Millisecond, 30*time.Millisecond)

		link.Set(Settings{Mbit: 8, CutIn: true})
		_, _ = c.Write([]byte{7})
		_ = c.SetReadDeadline(time.Now().Add(time.Second))
		got := []byte{0}
		if _, err := c.Read(got); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("reading across a cut: %v", err)
		}
		link.Set(Settings{Mbit: 8})
		_ = c.SetReadDeadline(time.Time{})
		if n, err := c.Read(got); n != 1 || got[0] != 7 {
			t.Errorf("after the cut: read %v, %v", got[:n], err)
		}

		link.Set(Settings{Mbit: 8, CutOut: true})
		timeout := firstTimeout + 2*oneWay
		time.AfterFunc(32*timeout, func() { link.Set(Settings{Mbit: 8}) })
		within("a byte that was sent again six times", echo(1), 63*timeout+2*oneWay, timerSlack)
	})
}
