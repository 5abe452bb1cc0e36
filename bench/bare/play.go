package main

import (
	"math/rand/v2"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"lanternpost/internal/base/config"
	"lanternpost/internal/lab/procfs"
	"lanternpost/internal/transport/udp"
)

const (
	packetSize   = 1280
	datagramSize = packetSize - 28
	trips        = 4 // to the entry, a middle, the exit and the inbox
	batchSize    = 64
	maxSteps     = 256
	// settling is left after the last step for what is still on its way.
	settling = time.Second
)

// A datagram starts with these two bytes.
const (
	stepByte = iota
	tripsLeftByte
)

// step is what one machine saw of the datagrams that began in one step.
type step struct {
	Length                                time.Duration
	Originated, Sent, Received, Delivered int64
	Busy                                  float64
}

type peers []netip.AddrPort

func (p peers) draw() netip.AddrPort { return p[rand.IntN(len(p))] }

func play(own []netip.AddrPort, others peers, start time.Time, length time.Duration, rates []config.Rate) ([]step, error) {
	steps := make([]step, len(rates))
	var sockets []udp.Socket // the first one originates, and the others forward
	var forwarders sync.WaitGroup
	defer func() {
		for _, socket := range sockets {
			_ = socket.Close()
		}
		forwarders.Wait()
	}()
	for i, addr := range append([]netip.AddrPort{netip.AddrPortFrom(own[0].Addr(), 0)}, own...) {
		socket, err := udp.Listen(addr)
		if err != nil {
			return nil, err
		}
		sockets = append(sockets, socket)
		if i > 0 {
			forwarders.Go(func() { forward(socket, others, steps) })
		}
	}
	for i, rate := range rates {
		from := start.Add(time.Duration(i) * length)
		time.Sleep(time.Until(from))
		ticks := procfs.MachineTicks()
		sent := originate(sockets[0], others, byte(i), float64(rate)/8/packetSize, from, length)
		busy, _ := procfs.MachineTicks().SharesSince(ticks)
		steps[i].Length, steps[i].Originated, steps[i].Busy = length, sent, busy
		atomic.AddInt64(&steps[i].Sent, sent)
	}
	time.Sleep(settling)
	return steps, nil
}

func newBatch() []udp.Datagram {
	batch := make([]udp.Datagram, batchSize)
	for i := range batch {
		batch[i].Data = make([]byte, datagramSize)
	}
	return batch
}

// originate sends datagrams at a steady rate, whatever becomes of them.
func originate(socket udp.Socket, others peers, number byte, perSecond float64, from time.Time, length time.Duration) (sent int64) {
	batch := newBatch()
	for time.Since(from) < length {
		due := batch[:min(int64(time.Since(from).Seconds()*perSecond)-sent, batchSize)]
		for i := range due {
			due[i].Addr, due[i].Data[stepByte], due[i].Data[tripsLeftByte] = others.draw(), number, trips-1
		}
		socket.Write(due)
		sent += int64(len(due))
		if len(due) < batchSize {
			time.Sleep(time.Millisecond)
		}
	}
	return sent
}

// forward passes on each datagram that has trips left, until the socket is closed.
func forward(socket udp.Socket, others peers, steps []step) {
	batch := newBatch()
	var onward []udp.Datagram
	for {
		n, err := socket.Read(batch)
		if err != nil {
			return
		}
		onward = onward[:0]
		for _, d := range batch[:n] {
			if len(d.Data) != datagramSize || int(d.Data[stepByte]) >= len(steps) || d.Data[tripsLeftByte] >= trips {
				continue
			}
			s := &steps[d.Data[stepByte]]
			atomic.AddInt64(&s.Received, 1)
			if d.Data[tripsLeftByte] == 0 {
				atomic.AddInt64(&s.Delivered, 1)
				continue
			}
			d.Data[tripsLeftByte]--
			atomic.AddInt64(&s.Sent, 1)
			onward = append(onward, udp.Datagram{Addr: others.draw(), Data: d.Data})
		}
		socket.Write(onward)
	}
}
