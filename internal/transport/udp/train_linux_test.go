package udp

import (
	"bytes"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"golang.org/x/sys/unix"
)

var loopback = netip.MustParseAddrPort("127.0.0.1:0")

// trains draws a batch whose datagrams often have the size and the peer of the one before.
func trains(random *rand.Rand, to []Socket) (batch []Datagram) {
	d := Datagram{Addr: to[0].LocalAddr(), Train: true}
	for i, size := 0, 1232; i < 70; i++ {
		switch random.IntN(30) {
		case 0:
			d.Addr = to[random.IntN(len(to))].LocalAddr()
		case 1:
			d.Train = !d.Train
		case 2, 3:
			size = []int{0, 1, 600, 1232}[random.IntN(4)]
		}
		d.Data = bytes.Repeat([]byte{byte(i)}, size)
		batch = append(batch, d)
	}
	return batch
}

func TestTrainsArriveAsTheirDatagramsInOrder(t *testing.T) {
	for name, prepare := range map[string]func(*socket){
		"with offload":            func(*socket) {},
		"on a kernel without any": func(s *socket) { s.segments.Store(false) },
		"on a route that refuses trains": func(s *socket) {
			_ = s.raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_NO_CHECK, 1) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			from, to := listen(t, netip.AddrPort{}), []Socket{listen(t, loopback), listen(t, loopback)}
			prepare(from.(*socket))
			to[0].(*socket).acceptTrains()
			random := rand.New(rand.NewPCG(1, 1))
			for range 100 {
				batch := trains(random, to)
				from.Write(batch)
				for _, s := range to {
					want := slices.DeleteFunc(slices.Clone(batch), func(d Datagram) bool { return d.Addr != s.LocalAddr() })
					room := []int{100, 1232, 1500}[random.IntN(3)]
					same := func(got, sent Datagram) bool {
						return bytes.Equal(got.Data, sent.Data[:min(room, len(sent.Data))]) && got.Addr.Port() == from.LocalAddr().Port()
					}
					if !slices.EqualFunc(read(t, s, len(want), room), want, same) {
						t.Fatal("the datagrams changed")
					}
				}
			}
		})
	}
}

func TestOnlyMarkedDatagramsShareAMessage(t *testing.T) {
	s := listen(t, loopback).(*socket)
	if !s.segments.Load() {
		t.Skip("this kernel has no segmentation offload")
	}
	for train, messages := range map[bool]int{false: 8, true: 1} {
		s.Write(slices.Repeat([]Datagram{{Addr: s.LocalAddr(), Data: make([]byte, 1000), Train: train}}, 8))
		if s.out.idle[0].done != messages {
			t.Errorf("train %v: %d messages", train, s.out.idle[0].done)
		}
	}
}
