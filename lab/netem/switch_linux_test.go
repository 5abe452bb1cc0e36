package netem

import (
	"context"
	"encoding/binary"
	"net/netip"
	"os"
	"sync"
	"testing"
	"time"

	"lanternpost/internal/testkit"
	"lanternpost/internal/transport/udp"
	"lanternpost/lab/netem/bundle"
)

// twoMachines starts a switch at each of two loopback addresses, which no other run of the tests has. Stop returns their counts.
func twoMachines(t *testing.T) (switches []netip.AddrPort, stop func() bundle.Stats) {
	first := netip.AddrFrom4([4]byte(binary.BigEndian.AppendUint32(nil, 127<<24|1<<23|uint32(os.Getpid())<<1)))
	cfg := bundle.Config{Machines: []netip.Addr{first, first.Next()}, Port: 9000}
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	var opened []*bundle.Switch
	for cfg.Index = range cfg.Machines {
		s := testkit.Must(bundle.Open(cfg))
		switches, opened = append(switches, cfg.Addr()), append(opened, s)
		running.Go(func() { s.Run(ctx) })
	}
	t.Cleanup(running.Wait)
	return switches, func() (stats bundle.Stats) {
		defer cancel()
		for _, s := range opened {
			stats.Add(s.TakeStats())
		}
		return stats
	}
}

func TestSwitchesKeepEachDatagramsSourceOrderAndDelay(t *testing.T) {
	switches, stop := twoMachines(t)
	checkTrips(t, switches, func(g *Geography, i int) { g.Switch = switches[i] })
	if stats := stop(); stats.Lost+stats.Refused+stats.Overflows != 0 || stats.Sent < 2*tripDatagrams || stats.Bundles > stats.Sent/5 {
		t.Errorf("the switches count %+v", stats)
	}
}

func TestDirectLabelsKeepEachDatagramsSourceOrderAndDelay(t *testing.T) {
	here := netip.MustParseAddrPort("127.0.0.1:0")
	checkTrips(t, []netip.AddrPort{here, here}, func(g *Geography, _ int) { g.Direct = true })
}

const tripDatagrams = 60

func checkTrips(t *testing.T, machines []netip.AddrPort, place func(g *Geography, machine int)) {
	t.Helper()
	const count, delay = tripDatagrams, 200 * time.Millisecond
	far := func(netip.AddrPort) time.Duration { return delay }
	for name, ends := range map[string][2]Geography{
		"to a listed host":      {{Delay: far, Listed: true}, {Delay: far, Listed: true}},
		"to an unlisted host":   {{Delay: nowhere, Listed: true, Nearest: delay}, {Delay: far}},
		"from an unlisted host": {{Delay: far}, {Delay: nowhere, Listed: true}},
	} {
		var sockets [2]udp.Socket
		for i, g := range ends {
			place(&g, i)
			sockets[i] = NewLink(Settings{Mbit: 1000}, g).WrapSocket(testkit.Must(udp.Listen(netip.AddrPortFrom(machines[i].Addr(), 0))))
			defer sockets[i].Close()
		}
		var sent [count]time.Time
		for first := 0; first < count; first += 10 {
			var batch []udp.Datagram
			for i := first; i < first+10; i++ {
				sent[i] = time.Now()
				batch = append(batch, udp.Datagram{Addr: sockets[1].LocalAddr(), Train: i%20 < 10, Data: binary.BigEndian.AppendUint32(make([]byte, maxDatagram-4), uint32(i))})
			}
			sockets[0].Write(batch)
		}
		_ = sockets[1].SetReadDeadline(time.Now().Add(time.Minute))
		for i := range count {
			batch := []udp.Datagram{{Data: make([]byte, maxDatagram)}}
			testkit.Must(sockets[1].Read(batch))
			d := batch[0]
			if len(d.Data) != maxDatagram || binary.BigEndian.Uint32(d.Data[maxDatagram-4:]) != uint32(i) || d.Addr != sockets[0].LocalAddr() {
				t.Fatalf("%s: datagram %d came as %d bytes from %v, ending %x", name, i, len(d.Data), d.Addr, d.Data[len(d.Data)-4:])
			}
			if took := d.Arrived.Sub(sent[i]); took < delay {
				t.Fatalf("%s: datagram %d took only %v", name, i, took)
			}
		}
	}
}

func TestTrainsToTwoPeersDoNotJoinAtTheSwitch(t *testing.T) {
	switches, stop := twoMachines(t)
	defer stop()
	open := func(machine int) udp.Socket {
		socket := testkit.Must(udp.Listen(netip.AddrPortFrom(switches[machine].Addr(), 0)))
		t.Cleanup(func() { _ = socket.Close() })
		return NewLink(Settings{Mbit: 1000}, Geography{Switch: switches[machine]}).WrapSocket(socket)
	}
	peers := []udp.Socket{open(1), open(1), open(0)}
	var batch []udp.Datagram
	for i := range 2 * len(peers) {
		batch = append(batch, udp.Datagram{Addr: peers[i/2].LocalAddr(), Train: true, Data: []byte{byte(i)}})
	}
	open(0).Write(batch)
	for i := range batch {
		got := []udp.Datagram{{Data: make([]byte, 9)}}
		_ = peers[i/2].SetReadDeadline(time.Now().Add(time.Minute))
		if _, err := peers[i/2].Read(got); err != nil || got[0].Data[0] != byte(i) {
			t.Fatalf("in place of datagram %d came %x (%v)", i, got[0].Data, err)
		}
	}
}
