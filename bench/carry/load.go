//go:build linux

package main

import (
	"bytes"
	"log"
	"math"
	"math/rand/v2"
	"time"
)

const bulk, chat, classes = 0, 1, 2

// offerPeriod is how often each neighbour sends what has come due.
const offerPeriod = 4 * time.Millisecond

// filling is what every frame, question and answer begins with.
var filling = func() (bytes [1 << 16]byte) {
	_, _ = rand.NewChaCha8([32]byte{}).Read(bytes[:]) // never fails
	return bytes
}()

// check ends the program unless got is the filling from an offset on.
func check(got []byte, offset int) {
	if !bytes.HasPrefix(filling[offset:], got) {
		log.Fatal("carry: the relay has changed some bytes")
	}
}

// sender is one end of a circuit. Each call of send adds size: bytes of bulk, or one message.
type sender struct {
	send func()
	size float64
}

// offer sends on a neighbour's circuits, drawn at random, until the workload stops.
func (w *workload) offer(p *peer) {
	var owed [classes]float64
	time.Sleep(rand.N(offerPeriod))
	for last := time.Now(); !w.stopped.Load(); time.Sleep(offerPeriod) {
		p.Lock()
		now := time.Now()
		for class, senders := range p.senders {
			for owed[class] += p.rates[class] * float64(len(senders)) * now.Sub(last).Seconds(); owed[class] > 0; {
				s := senders[int(float64(len(senders))*math.Pow(rand.Float64(), max(w.Skew, 1)))]
				s.send()
				owed[class] -= s.size
			}
		}
		last = now
		p.Unlock()
	}
}

// setRates divides each class's total among its senders.
func (w *workload) setRates(total [classes]float64) {
	for class := range total {
		n := 0
		for _, p := range w.peers {
			n += len(p.senders[class])
		}
		for _, p := range w.peers {
			p.Lock()
			p.rates[class] = total[class] / float64(max(n, 1))
			p.Unlock()
		}
	}
}

// take returns what has arrived since the last call.
func (w *workload) take() (got [classes]float64, delays [classes][]time.Duration) {
	for _, p := range w.peers {
		p.Lock()
		for class := range got {
			got[class], delays[class] = got[class]+p.got[class], append(delays[class], p.delays[class]...)
			p.got[class], p.delays[class] = 0, p.delays[class][:0]
		}
		p.Unlock()
	}
	return got, delays
}

func (w *workload) stop() {
	w.stopped.Store(true)
	w.relay.Stop()
	for _, p := range w.peers {
		_ = p.Close() // it has been open
	}
}
