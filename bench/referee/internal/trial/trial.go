// Package trial runs one scenario against one system.
package trial

import (
	"context"
	"errors"
	"fmt"
	"log"
	"net"
	"net/netip"
	"time"

	"lanternpost/bench/referee/internal/system"
	"lanternpost/bench/referee/internal/wan"
	"lanternpost/lab/fault"
	"lanternpost/lab/scenario"
	"lanternpost/lab/traffic"
)

const (
	proxyAddress = "127.0.0.1:9050"
	setupLimit   = 5 * time.Minute
	openGap      = 100 * time.Millisecond // between warm opens on one client host
)

// Options are the settings of a trial that the scenario does not fix.
type Options struct {
	Adapter       []string // a command line
	WorkDir       string
	TCPCongestion string
	Warmup        time.Duration // idle time before the streams open
	Patience      time.Duration
	Drain         time.Duration // how long after the last send answers still count
}

// Result is the raw record of a trial.
type Result struct {
	Options    Options
	Inspection string
	Senders    traffic.Outcome
	Sink       traffic.SinkTally
	// Sending covers time zero to the last send, as does Cost. Draining covers the rest.
	Sending, Draining wan.Usage
	Cost              system.Cost
	Crashed           []string
}

type trial struct {
	Options
	scenario *scenario.Scenario
	network  *wan.Network
	system   *system.System
	sink     *traffic.Sink
	load     *traffic.Load
}

// Run sets everything up, measures, and leaves nothing running.
func Run(ctx context.Context, s *scenario.Scenario, options Options) (_ *Result, err error) {
	t := &trial{Options: options, scenario: s, sink: traffic.NewSink(s)}
	if t.network, err = wan.Start(s, t.TCPCongestion); err != nil {
		return nil, err
	}
	defer t.network.Close()
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	if err := t.startSinks(ctx, abort); err != nil {
		return nil, err
	}
	if t.system, err = system.Prepare(ctx, t.Adapter, t.WorkDir, s.Hosts, t.network); err != nil {
		return nil, err
	}
	defer t.system.Stop()
	t.load = traffic.NewLoad(s, traffic.Config{Connect: traffic.SOCKS(t.dialProxy), Address: wan.Address, Patience: t.Patience})
	defer t.load.Stop()

	result := &Result{Options: options}
	if result.Inspection, err = t.setUp(ctx); err != nil {
		return nil, err
	}
	return result, t.measure(ctx, result)
}

func (t *trial) setUp(ctx context.Context) (inspection string, err error) {
	ctx, cancel := context.WithTimeout(ctx, setupLimit+t.Warmup)
	defer cancel()
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	go func() {
		select {
		case <-t.system.FirstCrash():
			abort(fmt.Errorf("launchers ended: %v", t.system.Crashed()))
		case <-ctx.Done():
		}
	}()
	log.Printf("launching %d hosts", len(t.scenario.Hosts))
	if err := t.system.Launch(); err != nil {
		return "", err
	}
	if err := t.load.Probe(ctx); err != nil {
		return "", err
	}
	log.Printf("every client host connects; warming up for %v", t.Warmup)
	traffic.Sleep(ctx, t.Warmup)
	log.Print("opening streams")
	if err := t.load.Open(ctx, openGap); err != nil {
		return "", err
	}
	return t.system.Inspect(ctx)
}

func (t *trial) measure(ctx context.Context, r *Result) (err error) {
	log.Printf("sending %d messages over %v", len(t.scenario.Sends), t.scenario.Duration())
	if _, err := t.network.TakeUsage(); err != nil {
		return err
	}
	start := t.load.Start()
	sending, cancel := context.WithDeadline(ctx, start.Add(t.scenario.Duration()))
	defer cancel()
	whole, finish := context.WithDeadline(ctx, start.Add(t.scenario.Duration()+t.Drain))
	defer finish()
	faultErr := make(chan error, 1)
	go func() { faultErr <- fault.Play(whole, t.scenario.Faults, start, t.system.Apply) }()

	r.Cost = t.system.Meter(sending)
	var sendingErr, drainingErr error
	r.Sending, sendingErr = t.network.TakeUsage()
	t.load.Wait(whole)
	finish()
	r.Senders, r.Sink, r.Crashed = t.load.Stop(), t.sink.Tally(), t.system.Crashed()
	r.Draining, drainingErr = t.network.TakeUsage()
	return errors.Join(<-faultErr, sendingErr, drainingErr, context.Cause(ctx))
}

// startSinks listens on every destination until ctx ends. A sink that fails aborts the run.
func (t *trial) startSinks(ctx context.Context, abort context.CancelCauseFunc) error {
	config := net.ListenConfig{KeepAlive: -1}
	config.SetMultipathTCP(false)
	for host, spec := range t.scenario.Hosts {
		if spec.Kind != scenario.Destination {
			continue
		}
		for _, port := range traffic.SinkPorts() {
			var l net.Listener
			err := t.network.On(host, func() (err error) {
				l, err = config.Listen(ctx, "tcp4", netip.AddrPortFrom(wan.Address(host), port).String())
				return err
			})
			if err != nil {
				return err
			}
			context.AfterFunc(ctx, func() { l.Close() })
			go func() { abort(t.sink.Serve(l)) }()
		}
	}
	return nil
}

// dialProxy's connections, like the sink's, have TCP_NODELAY, as is Go's default.
func (t *trial) dialProxy(client int) (conn net.Conn, err error) {
	dialer := net.Dialer{Timeout: t.Patience, KeepAlive: -1}
	err = t.network.On(client, func() (err error) {
		conn, err = dialer.Dial("tcp4", proxyAddress)
		return err
	})
	return conn, err
}
