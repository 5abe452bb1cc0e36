package socks

import (
	"sync/atomic"
	"testing"
	"time"

	"lanternpost/internal/lab/testkit"
	"lanternpost/internal/rig"
	"lanternpost/internal/transport/udp"
	"lanternpost/lanterntest"
)

type deafSocket struct {
	udp.Socket
	deaf *atomic.Bool
}

func (s deafSocket) Read(batch []udp.Datagram) (int, error) {
	n, err := s.Socket.Read(batch)
	if s.deaf.Load() {
		n = 0
	}
	return n, err
}

// The build has left, and the proxy gives up without an answer. It can vouch only for data that it has not sent.
func TestARefusedRequestHasNotLeft(t *testing.T) {
	network := lanterntest.New(t)
	var deaf, sent atomic.Bool
	hooks := rig.Of(&network.Config)
	hooks.NoTunnel, hooks.WrapSocket = true, func(s udp.Socket) udp.Socket { return deafSocket{s, &deaf} }
	p := startProxy(t, network, &Server{})
	address := testkit.Serve(t, testkit.Echo)
	p.connect(t, "u", "p", address, "") // which opens the link
	deaf.Store(true)
	first := p.newest.Load()
	go func() {
		for p.newest.Load() == first && t.Context().Err() == nil {
			time.Sleep(10 * time.Millisecond)
		}
		time.Sleep(500 * time.Millisecond)
		sent.Store(p.newest.Load().MayHaveDelivered())
		p.newest.Load().Abort()
	}()
	if _, code := p.connect(t, "u", "p", address, "pay"); code == succeeded || sent.Load() {
		t.Errorf("the reply was %d, and the request has left: %v", code, sent.Load())
	}
}
