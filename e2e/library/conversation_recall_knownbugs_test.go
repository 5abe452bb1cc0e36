//go:build knownbugs

package library_test

import (
	"bytes"
	"sync"
	"testing"
	"time"

	"lanternpost"
	"lanternpost/internal/rig"
	"lanternpost/internal/testkit"
	"lanternpost/internal/transport/udp"
)

// bufferingRadio keeps what it cannot send, as a system's buffer does.
type bufferingRadio struct {
	radio
	mu   sync.Mutex
	held []udp.Datagram
}

func (r *bufferingRadio) Write(batch []udp.Datagram) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.radio.Write(batch); r.noUDP.Load() {
		for _, datagram := range batch {
			datagram.Data = bytes.Clone(datagram.Data)
			r.held = append(r.held, datagram)
		}
	}
}

func TestKnownBugBufferedLetterLeaves(t *testing.T) {
	p, phone := newSealedPost(t), new(bufferingRadio)
	p.client = newClient(t, func(cfg *lanternpost.Config) {
		phone.attach(cfg)
		wrap := rig.Of(cfg).WrapSocket
		rig.Of(cfg).WrapSocket = func(socket udp.Socket) udp.Socket { wrap(socket); return phone }
	})
	var buffered []udp.Datagram
	p.flushOffline(func() { phone.noUDP.Store(true); phone.noTCP.Store(true) }, func() {
		phone.mu.Lock()
		defer phone.mu.Unlock()
		buffered = phone.held
	})
	(*phone.socket.Load()).Write(buffered)
	for ctx := testkit.Context(t); len(p.held()) < 2 && ctx.Err() == nil; {
		time.Sleep(10 * time.Millisecond)
	}
	p.expectTips(alice, "first")
}
