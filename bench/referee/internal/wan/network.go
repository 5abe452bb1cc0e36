// Package wan emulates a wide-area network. Each host is a network namespace
// with one TUN device. A packet passes its sender's uplink, the delay between
// the two regions, and its receiver's downlink, and any trunk that either is behind.
package wan

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"lanternpost/bench/referee/internal/netns"
	"lanternpost/lab/netem"
	"lanternpost/lab/scenario"
)

// Network is a running emulation. Hosts are named by their index in the scenario.
type Network struct {
	*netem.Topology
	started time.Time
	hosts   []*host
	workers []*worker
	closing atomic.Bool
	running sync.WaitGroup
}

type host struct {
	index       int
	namespace   *netns.Namespace
	tun         int
	worker      *worker
	kernelDrops int64 // as of the last TakeUsage
}

// Start builds the scenario's hosts, whose TCP will use the named congestion
// control, and begins forwarding.
func Start(s *scenario.Scenario, tcpCongestion string) (*Network, error) {
	if len(s.Hosts) > maxHosts {
		return nil, fmt.Errorf("%d hosts, but there are addresses for %d", len(s.Hosts), maxHosts)
	}
	n := &Network{Topology: netem.NewTopology(s, rand.Uint64()), started: time.Now()}
	for range min(max(runtime.NumCPU()/2, 1), len(s.Hosts)) {
		epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
		if err != nil {
			n.Close()
			return nil, err
		}
		n.workers = append(n.workers, &worker{network: n, epoll: epoll})
	}
	for _, spec := range s.Hosts {
		if err := n.addHost(tcpCongestion); err != nil {
			n.Close()
			return nil, fmt.Errorf("host %s: %w", spec.Name, err)
		}
	}
	for _, w := range n.workers {
		n.running.Go(w.run)
	}
	return n, nil
}

func (n *Network) addHost(tcpCongestion string) (err error) {
	index := len(n.hosts)
	h := &host{index: index, worker: n.workers[index%len(n.workers)]}
	if h.namespace, err = netns.New(); err != nil {
		return err
	}
	err = h.namespace.Do(func() (err error) {
		h.tun, err = openTUN(Address(index), tcpCongestion)
		return err
	})
	if err != nil {
		h.namespace.Close()
		return err
	}
	n.hosts = append(n.hosts, h)
	return unix.EpollCtl(h.worker.epoll, unix.EPOLL_CTL_ADD, h.tun, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(index)})
}

// courier returns the worker that delivers from one host to another. A delivery
// runs the receiver's network stack, so one busy host's would saturate a single
// worker. Keeping each pair to one worker keeps its packets in order.
func (n *Network) courier(from, to int) *worker {
	return n.workers[(from+to)%len(n.workers)]
}

// Close stops forwarding and releases the namespaces.
func (n *Network) Close() {
	n.closing.Store(true)
	n.running.Wait()
	for _, w := range n.workers {
		unix.Close(w.epoll)
	}
	var removing sync.WaitGroup // removing a device takes tens of milliseconds
	for _, h := range n.hosts {
		removing.Go(func() {
			unix.Close(h.tun)
			h.namespace.Close()
		})
	}
	removing.Wait()
}

// On runs fn in a host's namespace.
func (n *Network) On(host int, fn func() error) error { return n.hosts[host].namespace.Do(fn) }

func (n *Network) now() time.Duration { return time.Since(n.started) }
