package main

import (
	"bytes"
	"net"
	"slices"
	"time"

	"lanternpost/internal/testkit"
	"lanternpost/internal/transport/udp"
)

// roundTrip is added between the client and its first host, whether that is an entry or a bridge.
const roundTrip = 40 * time.Millisecond

// later returns a function that runs its arguments in order, each after a delay.
func later(delay time.Duration) func(func()) {
	queue := make(chan func(), 1<<14)
	go func() {
		for do := range queue {
			do()
		}
	}()
	return func(do func()) {
		due := time.Now().Add(delay)
		queue <- func() { time.Sleep(time.Until(due)); do() }
	}
}

type lateSocket struct {
	udp.Socket
	later func(func())
}

func (s lateSocket) Write(batch []udp.Datagram) {
	batch = slices.Clone(batch)
	for i := range batch {
		batch[i].Data = bytes.Clone(batch[i].Data)
	}
	s.later(func() { s.Socket.Write(batch) })
}

// delay passes on TCP connections a round trip late, as TCP's own handshake would. It loses nothing, and has no window.
func delay(from, to string) {
	pass := func(in, out net.Conn) {
		for after := later(roundTrip / 2); ; {
			buffer := make([]byte, 16<<10)
			n, err := in.Read(buffer)
			if err != nil {
				after(func() { _ = out.Close() })
				return
			}
			after(func() { _, _ = out.Write(buffer[:n]) })
		}
	}
	for listener := testkit.Must(net.Listen("tcp", from)); ; {
		near := testkit.Must(listener.Accept())
		go func() {
			time.Sleep(roundTrip)
			far, err := net.Dial("tcp", to)
			if err != nil {
				_ = near.Close()
				return
			}
			go pass(far, near)
			pass(near, far)
		}()
	}
}
