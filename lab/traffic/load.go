package traffic

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"lanternpost/lab/figures"
	"lanternpost/lab/scenario"
)

// Conn is a stream's connection, which may be written to before it is established.
type Conn interface {
	net.Conn
	// Established waits until the sink has been reached, or ctx ends.
	Established(ctx context.Context) error
}

// Connector starts a stream's connection to a sink. Attempts count from zero.
type Connector func(ctx context.Context, stream scenario.Stream, attempt int, sink netip.AddrPort) (Conn, error)

// Config connects a Load to a network.
type Config struct {
	Connect Connector
	Address func(host int) netip.Addr
	// Patience is how long a sender waits without progress before it reconnects.
	Patience time.Duration
}

// Outcome is what the senders saw during the measured run.
type Outcome struct {
	Waits       []time.Duration // by send
	Closed      int             // connections that the system broke
	GivenUp     int             // connections dropped for lack of progress
	FailedOpens int
	Corrupt     int
	LatenessP99 float64 // of the senders' timers, in milliseconds
}

// Load is the senders of all a scenario's streams.
// Call Probe, Open, Start, Wait and Stop, in that order.
type Load struct {
	config  Config
	streams []*stream
	ctx     context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup

	start    time.Time
	started  chan struct{}
	answered chan struct{} // closed when every message is
	lateness figures.Meter

	mu          sync.Mutex
	outcome     Outcome
	unanswered  int
	lastFailure error
}

// NewLoad prepares the senders.
func NewLoad(s *scenario.Scenario, config Config) *Load {
	l := &Load{
		config:     config,
		started:    make(chan struct{}),
		answered:   make(chan struct{}),
		outcome:    Outcome{Waits: slices.Repeat([]time.Duration{figures.Never}, len(s.Sends))},
		unanswered: len(s.Sends),
	}
	l.ctx, l.cancel = context.WithCancel(context.Background())
	streamsOf := map[string]uint16{}
	for id, messages := range messagesByStream(s) {
		spec := s.Streams[id]
		sink := netip.AddrPortFrom(config.Address(spec.Destination), firstSinkPort+streamsOf[spec.User]%sinkPorts)
		streamsOf[spec.User]++
		l.streams = append(l.streams, &stream{
			Stream: spec, load: l, id: uint32(id), sink: sink, messages: messages, opened: make(chan struct{}),
		})
	}
	return l
}

// Probe returns once a hello has been answered from every client host in use.
func (l *Load) Probe(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var probes []*stream
	seen := map[int]bool{}
	for _, s := range l.streams {
		if seen[s.Client] {
			continue
		}
		seen[s.Client] = true
		probe := &stream{
			Stream: scenario.Stream{Name: "probe for " + s.Name, User: "referee-probe", Client: s.Client},
			load:   l, id: s.id, sink: s.sink, messages: s.messages[:helloSeq+1], opened: make(chan struct{}),
		}
		probes = append(probes, probe)
		l.running.Go(func() { probe.run(ctx) })
	}
	return l.awaitOpen(ctx, probes)
}

// Open opens the warm streams, each client host's gap apart, and arms the cold ones.
func (l *Load) Open(ctx context.Context, gap time.Duration) error {
	var warm []*stream
	turn := map[int]time.Duration{}
	for _, s := range l.streams {
		delay := turn[s.Client]
		if !s.Cold() {
			warm = append(warm, s)
			turn[s.Client] += gap
		}
		l.running.Go(func() {
			if Sleep(l.ctx, delay) {
				s.run(l.ctx)
			}
		})
	}
	return l.awaitOpen(ctx, warm)
}

func (l *Load) awaitOpen(ctx context.Context, streams []*stream) error {
	for _, s := range streams {
		select {
		case <-s.opened:
		case <-ctx.Done():
			l.mu.Lock()
			defer l.mu.Unlock()
			return fmt.Errorf("%s did not open: %w (last failure of any stream: %s)", s.Name, context.Cause(ctx), fmt.Sprint(l.lastFailure))
		}
	}
	return nil
}

// Start begins the measured run and returns its time zero.
func (l *Load) Start() time.Time {
	l.start = time.Now()
	close(l.started)
	return l.start
}

// Wait returns when every message is answered or ctx ends.
func (l *Load) Wait(ctx context.Context) {
	select {
	case <-l.answered:
	case <-ctx.Done():
	}
}

// Stop closes every stream and returns the outcome.
func (l *Load) Stop() Outcome {
	l.cancel()
	l.running.Wait()
	l.outcome.LatenessP99 = l.lateness.Take().Quantile(0.99)
	return l.outcome
}

func (l *Load) recordAnswer(m message) {
	now, _ := l.now()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.outcome.Waits[m.index] = max(now-m.At, 0)
	l.unanswered--
	if l.unanswered == 0 {
		close(l.answered)
	}
}

func (l *Load) recordFailure(established bool, err error) {
	_, started := l.now()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.lastFailure = err
	switch {
	case errors.Is(err, errCorrupt):
		l.outcome.Corrupt++
	case !started:
	case !established:
		l.outcome.FailedOpens++
	case errors.Is(err, errImpatient):
		l.outcome.GivenUp++
	default:
		l.outcome.Closed++
	}
}
