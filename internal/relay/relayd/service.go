package relayd

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lanternpost/internal/directory"
	"lanternpost/internal/relay"
	"lanternpost/internal/transport/tunnel"
	"lanternpost/internal/transport/udp"
)

// service is one life of the relay, from opening its ports to closing them.
type service struct {
	relay   *relay.Relay
	tunnels *tunnel.Server
	bound   netip.AddrPort
	// ended is closed once a drain is over or the relay has failed.
	ended <-chan struct{}

	ctx     context.Context
	cancel  context.CancelFunc
	workers sync.WaitGroup
	errs    [2]error

	draining    atomic.Bool
	drainBy     time.Time
	cancelDrain func() // returns once the drain has stopped
	bandwidth   int64
	secrets     [][32]byte
}

func startService(cfg Config, setup setup, hooks Hooks, tracker *directory.Tracker, bandwidth int64) (*service, error) {
	s := &service{bandwidth: bandwidth}
	dialRelay := func() (net.Conn, error) { return net.Dial("udp", localAddress(s.bound).String()) }
	s.tunnels = &tunnel.Server{DialRelay: dialRelay, Max: setup.limits.tunnels}
	socket, listener, err := listen(cfg, func() bool { return cfg.Exit || s.tunnels.Stats().Open > 0 })
	if err != nil {
		return nil, err
	}
	s.bound = socket.LocalAddr()
	openPort := udp.AnyPortOf(s.bound.Addr())
	if hooks.WrapSocket != nil {
		socket, openPort = hooks.WrapSocket(socket), nil // an emulated line knows one port
	}
	s.relay, err = relay.New(relay.Config{
		Identity: setup.identity, Socket: socket, OpenPort: openPort, Bandwidth: bandwidth, Memory: setup.limits.relay,
		Directory: tracker, MayExit: cfg.Exit, AllowPrivate: cfg.AllowPrivate,
		FirstRun: setup.firstRun, Sockets: setup.limits.destinations, WrapDestination: hooks.WrapDestination, Lanes: hooks.Lanes, LargeSegments: hooks.LargeSegments,
	})
	if err != nil {
		if listener != nil {
			_ = listener.Close()
		}
		return nil, errors.Join(err, socket.Close())
	}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.ended = s.ctx.Done()
	s.workers.Go(func() {
		defer s.cancel()
		if err := s.relay.Run(s.ctx); s.ctx.Err() == nil {
			s.errs[0] = err
		}
	})
	if listener != nil {
		s.workers.Go(func() {
			defer s.cancel()
			s.errs[1] = s.tunnels.Serve(s.ctx, listener)
		})
	}
	s.adjust(bandwidth, setup.onionKeys)
	if hooks.Started != nil {
		hooks.Started(s.relay)
	}
	return s, nil
}

// listen opens the UDP port and, for an entry, the TCP port of the same number.
func listen(cfg Config, hasStreams func() bool) (udp.Socket, net.Listener, error) {
	addr, _ := parseListen(cfg.Listen)
	for tries := 1; ; tries++ {
		socket, err := udp.ListenDedicated(addr, hasStreams)
		if err != nil || !cfg.Entry {
			return socket, nil, err
		}
		tcpAddr := netip.AddrPortFrom(addr.Addr(), socket.LocalAddr().Port())
		listener, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(tcpAddr))
		if err == nil {
			return socket, listener, nil
		}
		_ = socket.Close()
		if addr.Port() != 0 || tries == 1000 { // a free UDP port may be a busy TCP one
			return nil, nil, fmt.Errorf("an entry needs its port for TCP too: %w", err)
		}
	}
}

func (s *service) adjust(bandwidth int64, onionKeys onionKeys) {
	if bandwidth != s.bandwidth {
		s.bandwidth = bandwidth
		s.relay.SetBandwidth(bandwidth)
	}
	if secrets := onionKeys.secrets(); !slices.Equal(secrets, s.secrets) {
		s.secrets = secrets
		s.relay.SetOnionKeys(secrets...)
	}
}

// untilSpent is the limit of a drain for the quota, whose circuits may use all that is left.
const untilSpent = 100 * 365 * 24 * time.Hour

// drain ends the service once its circuits are gone, or after limit. Another call can only bring that forward.
func (s *service) drain(limit time.Duration, log *slog.Logger) {
	deadline := time.Now().Add(limit)
	switch {
	case !s.draining.Swap(true):
		log.Info("draining")
	case deadline.Before(s.drainBy):
		s.cancelDrain()
	default:
		return
	}
	ctx, cancel := context.WithDeadline(s.ctx, deadline)
	done := make(chan struct{})
	s.drainBy, s.cancelDrain = deadline, func() {
		cancel()
		<-done
	}
	s.workers.Go(func() {
		defer close(done)
		defer cancel()
		if s.relay.Drain(ctx); !errors.Is(ctx.Err(), context.Canceled) {
			s.cancel()
		}
	})
}

// resume takes new circuits again, unless a drain has already ended the service.
func (s *service) resume(log *slog.Logger) {
	if !s.draining.Load() {
		return
	}
	if s.cancelDrain(); s.ctx.Err() == nil {
		s.relay.Resume()
		s.draining.Store(false)
		log.Info("taking circuits again")
	}
}

func (s *service) stop() error {
	s.cancel()
	s.workers.Wait()
	return errors.Join(s.errs[:]...)
}

// moved is the traffic so far, as a provider would count it.
func (s *service) moved() bytesMoved {
	stats, tunnelled := s.relay.Stats(), s.tunnels.Stats()
	connections, in, out := s.tunnels.Unrelayed()
	openings := connections * (tcpOpenClose + tlsOpenHeaders)
	return bytesMoved{
		in:  int64(stats.BytesIn + openings + in + tunnelled.DatagramsIn*tunnelExtraBytes + tunnelled.DatagramsOut*ackBytes),
		out: int64(stats.BytesOut + openings + out + tunnelled.DatagramsOut*tunnelExtraBytes + tunnelled.DatagramsIn*ackBytes),
	}
}
