package relayd

import (
	"cmp"
	"fmt"
	"math/bits"
	"runtime"
	"runtime/debug"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"lanternpost/internal/base/accept"
	"lanternpost/internal/base/config"
	"lanternpost/internal/base/hugepages"
	"lanternpost/internal/base/threads"
	"lanternpost/internal/relay"
	"lanternpost/internal/transport/udp"
)

const (
	maxDefaultMemory = 4 << 30
	// narrowMemory is the largest budget that fits, with the program, in a 32-bit process's 2 GiB of addresses.
	narrowMemory = 3 << 29
	// programMemory is the resident part of the program's file, which a small budget must leave room for.
	programMemory = 32 << 20
	// keptMemory is the least budget that a busy relay keeps to.
	keptMemory = 64 << 20
	// spareDescriptors are kept for files, authorities and metrics.
	spareDescriptors = 64
	// circuitsPerMbit is twice what an exit holds at the network's planned peak.
	circuitsPerMbit = 20
	maxTunnels      = 8192
	tunnelBytes     = 64 << 10
)

// machine is what the process may use.
type machine struct {
	memory, descriptors int64
	socketBuffer        int  // the most that the kernel grants, or zero if that is unknown
	narrow              bool // its addresses have 32 bits
}

// limits are a relay's shares of a machine.
type limits struct {
	// memory is the whole budget, of which the relay gets what tunnels and an exit's sockets do not.
	memory, relay, sockets int64
	tunnels, destinations  int
}

func thisMachine() (machine, error) {
	memory, err := memlimit.FromSystem()
	if container, err := memlimit.FromCgroup(); err == nil {
		memory = min(memory, container)
	}
	return machine{int64(memory), int64(accept.Descriptors()), udp.BufferLimit(), bits.UintSize == 32}, err
}

// share sizes a relay.
func (m machine) share(cfg Config) (limits, error) {
	l := limits{memory: int64(cfg.Memory)}
	if l.memory == 0 {
		l.memory = min(m.memory/2, maxDefaultMemory)
	}
	if l.memory > m.memory {
		return limits{}, fmt.Errorf("memory: %v is over the %v that this machine or container allows",
			cfg.Memory, config.Size(m.memory))
	}
	if m.narrow {
		l.memory = min(l.memory, narrowMemory)
	}
	if m.descriptors < 4*spareDescriptors {
		return limits{}, fmt.Errorf("only %d files may be open; raise the limit with ulimit -n or LimitNOFILE", m.descriptors)
	}
	free := m.descriptors - spareDescriptors
	if cfg.Entry {
		most := free / 2 // a tunnel takes two
		if cfg.Exit {
			most /= 8
		}
		l.tunnels = int(min(maxTunnels, most, l.memory/4/tunnelBytes))
	}
	l.destinations = int(free) - 2*l.tunnels
	l.relay = l.memory - int64(l.tunnels)*tunnelBytes
	if cfg.Exit {
		// A small exit's heap and its sockets each take about half as much as the relay is given.
		most := max(l.memory-programMemory, minMemory-relay.SocketMemory(minMemory))
		l.sockets = max(relay.SocketMemory(l.relay), l.relay-most)
		l.relay -= l.sockets
	}
	return l, nil
}

// warnings are what will hold a relay back without stopping it.
func (m machine) warnings(cfg Config) (list []string) {
	if m.narrow && cfg.Memory > narrowMemory {
		list = append(list, fmt.Sprintf("`memory` is more than a 32-bit program can use, so the budget is %v; run the 64-bit one for more", config.Size(narrowMemory)))
	}
	if cmp.Or(int64(cfg.Memory), m.memory/2) < keptMemory {
		list = append(list, fmt.Sprintf("`memory` is under %v, so the relay may pass it: the program's file alone can keep about %v resident",
			config.Size(keptMemory), config.Size(programMemory)))
	}
	if want := spareDescriptors + circuitsPerMbit*int64(cfg.Bandwidth)/1e6; cfg.Exit && m.descriptors < want {
		list = append(list, fmt.Sprintf("only %d files may be open, and an exit of %v wants %d; raise the limit with ulimit -n or LimitNOFILE",
			m.descriptors, cfg.Bandwidth, want))
	}
	if m.socketBuffer > 0 && m.socketBuffer < wantedBuffer(cfg) {
		list = append(list, fmt.Sprintf("the kernel limits a socket's buffers to %d bytes, which is too little to carry %v; "+
			"set net.core.rmem_max and net.core.wmem_max to %d with sysctl, and restart the relay", m.socketBuffer, cfg.Bandwidth, udp.BufferBytes))
	}
	return list
}

// wantedBuffer holds what arrives during a nap and a hiccup, or at an exit a round trip to a distant destination.
func wantedBuffer(cfg Config) int {
	span := 50 * time.Millisecond
	if cfg.Exit {
		span = 200 * time.Millisecond
	}
	return int(min(float64(cfg.Bandwidth)/8*span.Seconds(), udp.BufferBytes))
}

// TuneRuntime sizes the Go runtime, for a process that runs this relay and nothing else.
func TuneRuntime(cfg Config) error {
	m, err := thisMachine()
	if err != nil {
		return err
	}
	l, err := m.share(cfg)
	if err != nil {
		return err
	}
	if l.memory < keptMemory {
		shrinkProgram()
	}
	hugepages.Use(l.memory - l.sockets)
	debug.SetMemoryLimit(relay.RuntimeMemory(l.memory - l.sockets))
	// A slower line cannot keep a further thread busy. The relay takes them only while one is too few.
	const bitsPerThread = 300e6
	threads.Allow(min(1+int(cfg.Bandwidth/bitsPerThread), runtime.GOMAXPROCS(0)))
	return nil
}
