package machine

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"lanternpost/internal/lab/scenario"
	"lanternpost/internal/lab/testnet/layout"
	"lanternpost/internal/lab/testnet/node"
	"lanternpost/internal/lab/testnet/plan"
	"lanternpost/internal/lab/testnet/report"
)

// host is one local host, through all of its lives.
type host struct {
	machine *Machine
	index   int
	node    layout.Node
	process atomic.Pointer[process] // nil while it is down

	acting    sync.Mutex // held while it is started, stopped or faulted
	condition plan.Condition
	disksLost uint64

	// Under the machine's lock.
	ready, done bool
	unopened    int
	sampled     node.Period
	record      *report.HostRecord
	counts      map[string]float64 // of this life
}

func newHost(m *Machine, index int) *host {
	h := &host{machine: m, index: index, node: m.Network.Nodes[index], record: &report.HostRecord{Sending: map[int64]report.Use{}}}
	h.condition, m.record.Hosts[index] = m.Plan.Healthy(index), h.record
	return h
}

func (h *host) disk() string { return h.machine.Disk(h.index) }
func (h *host) path(name string) string {
	return filepath.Join(h.machine.Dir, "hosts", h.node.Name, name)
}

func (h *host) launch() error {
	h.acting.Lock()
	defer h.acting.Unlock()
	return h.start()
}

func (h *host) start() error {
	m := h.machine
	if m.ctx.Err() != nil || h.process.Load() != nil {
		return nil
	}
	if err := os.MkdirAll(h.path(""), 0o755); err != nil {
		return err
	}
	if _, err := os.Stat(h.disk()); errors.Is(err, fs.ErrNotExist) {
		if err := m.Network.Write(h.disk(), h.node); err != nil {
			return fmt.Errorf("%s: %w", h.node.Name, err)
		}
	}
	spec := node.Spec{
		Index: h.index, Host: h.node.Host, Addr: h.node.Addr, Disk: h.disk(), Atlas: filepath.Join(m.Dir, atlasFile),
		Link: h.condition.Link, Plan: m.PlanDir, Journal: h.path("journal"), Watched: m.Page != "",
		Durable: m.Plan.Suffers(h.index, scenario.Restart, scenario.Restore), KeepAll: m.Plan.LosesDisk(h.index), DisksLost: h.disksLost,
	}
	m.update(func() { spec.Zero, h.done, h.sampled = m.zero, false, node.WarmingUp })
	if m.Logger.Enabled(m.ctx, slog.LevelDebug) {
		spec.LogLevel = slog.LevelDebug
	}
	if m.Profile {
		spec.Profiles = h.path("")
	}
	env := []string{fmt.Sprint("GOMAXPROCS=", h.threads())}
	p, err := startProcess(spec, h.path("log"), env, h.hear, h.ended)
	if err != nil {
		return fmt.Errorf("%s: %w", h.node.Name, err)
	}
	h.process.Store(p)
	return nil
}

// threads is how many a node runs at once. Spare ones spin, and a machine has dozens of nodes.
func (h *host) threads() int {
	const usersPerThread, forServers = 1000, 4
	switch h.node.Kind {
	case scenario.Client: // as the proxy does, unless it has a crowd to serve
		if crowd := h.machine.Plan.Crowd; crowd != nil && crowd.Clients > 0 {
			return min(1+crowd.Users/crowd.Clients/usersPerThread, runtime.NumCPU())
		}
		return 1
	default:
		return min(forServers, runtime.NumCPU())
	}
}

func (h *host) tell(order node.Order) {
	if p := h.process.Load(); p != nil {
		p.tell(order)
	}
}

func (h *host) signal(s syscall.Signal) {
	if p := h.process.Load(); p != nil {
		p.signal(s)
	}
}

func (h *host) kill() {
	if p := h.process.Swap(nil); p != nil {
		p.kill()
	}
}

func (h *host) stop() {
	h.acting.Lock()
	defer h.acting.Unlock()
	h.kill()
}

func (h *host) apply(f scenario.Fault) (err error) {
	h.acting.Lock()
	defer h.acting.Unlock()
	h.condition = h.condition.After(f)
	switch f.Action {
	case scenario.Kill:
		h.kill()
	case scenario.Restart, scenario.Join:
		h.kill()
		return h.start()
	case scenario.Wipe, scenario.Restore:
		h.kill()
		h.disksLost++
		if err := os.RemoveAll(h.disk()); err != nil {
			return err
		}
		if _, missing := os.Stat(h.path("backup")); missing == nil && f.Action == scenario.Restore {
			err = copyDisk(h.disk(), h.path("backup"))
		}
		return errors.Join(err, h.start())
	case scenario.Backup:
		return h.backUp()
	case scenario.Pause:
		h.signal(syscall.SIGSTOP)
	case scenario.Resume:
		h.signal(syscall.SIGCONT)
	default:
		h.tell(node.Order{Link: new(h.condition.Link)})
	}
	return nil
}

// recall takes up a fault from before the machine was started again, whose effect on the disk is there already.
func (h *host) recall(f scenario.Fault) error {
	switch f.Action {
	case scenario.Backup:
		return nil
	case scenario.Wipe, scenario.Restore:
		h.acting.Lock()
		h.disksLost++
		h.acting.Unlock()
		f.Action = scenario.Restart
	}
	return h.apply(f)
}

// backUp holds the process still meanwhile, so that the copy is as a crash would leave the disk.
func (h *host) backUp() error {
	h.signal(syscall.SIGSTOP)
	if !h.condition.Paused {
		defer h.signal(syscall.SIGCONT)
	}
	const callsInProgress = 20 * time.Millisecond
	time.Sleep(callsInProgress)
	return errors.Join(os.RemoveAll(h.path("backup")), copyDisk(h.path("backup"), h.disk()))
}

// copyDisk keeps permissions, which os.CopyFS does not.
func copyDisk(to, from string) error {
	if out, err := exec.Command("cp", "-Rp", from, to).CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, out)
	}
	return nil
}

func (h *host) hear(notice node.Notice) {
	h.machine.update(func() {
		h.ready, h.done = h.ready || notice.Ready, h.done || notice.Done
		if notice.Ready || notice.Unopened > 0 {
			h.unopened = notice.Unopened
		}
		if notice.Sample != nil {
			h.count(notice.Sample)
			h.machine.live.add(h.node.Host, notice.Sample, time.Now())
		}
	})
}

func (h *host) count(s *node.Sample) {
	r := h.record
	h.sampled, r.PeakRSS = s.Period, max(r.PeakRSS, s.PeakRSS)
	if s.Relay != nil {
		h.counts, r.ReorderPeak = flatten(s.Relay), max(r.ReorderPeak, int64(s.Relay.PeakReorderBytes))
	}
	switch s.Period {
	case node.WarmingUp:
	case node.Draining:
		r.Draining.Add(s.Usage)
	default:
		use := r.Sending[int64(s.Period)]
		use.Add(s.Usage)
		use.Datagrams, use.Resent = use.Datagrams+s.Datagrams, use.Resent+s.Resent
		if s.Relay != nil {
			use.ExitCircuits = s.Relay.ExitCircuits
		}
		r.Sending[int64(s.Period)] = use
		r.CPU += s.CPU
	}
}

// flatten names each number in a JSON-able value by its path.
func flatten(value any) map[string]float64 {
	var tree any
	text, _ := json.Marshal(value) // it came as JSON
	_ = json.Unmarshal(text, &tree)
	numbers := map[string]float64{}
	var walk func(path string, value any)
	walk = func(path string, value any) {
		switch value := value.(type) {
		case float64:
			if value != 0 {
				numbers[path[1:]] = value
			}
		case map[string]any:
			for name, item := range value {
				walk(path+"."+name, item)
			}
		}
	}
	walk("", tree)
	return numbers
}

func (h *host) ended(crash error) {
	h.machine.update(func() {
		if h.record.Counts == nil {
			h.record.Counts = map[string]float64{}
		}
		for name, count := range h.counts {
			h.record.Counts[name] += count
		}
		h.counts, h.done, h.sampled = nil, true, node.Draining // nothing more will come
	})
	if crash != nil {
		h.machine.problem(fmt.Errorf("%s ended by itself (%w); its log is %s", h.node.Name, crash, h.path("log")))
	}
}
