package machine

import (
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"sync/atomic"
	"syscall"

	"lanternpost/internal/lab/testnet/node"
)

// NodeArgs are the arguments with which this program runs itself as a node.
var NodeArgs = []string{"testnet", "node"}

// maxOrders bounds what waits for a paused node, beyond what its pipe holds.
const maxOrders = 1024

// process is one life of a host.
type process struct {
	cmd    *exec.Cmd
	orders chan any
	killed atomic.Bool
	gone   chan struct{}
}

// startProcess runs a node. It passes each notice to hear, and then calls ended, with
// an error if nobody asked the process to end.
func startProcess(spec node.Spec, logFile string, env []string, hear func(node.Notice), ended func(error)) (*process, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	log, err := os.OpenFile(logFile, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	notices, theirs, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer theirs.Close()
	p := &process{cmd: exec.Command(self, NodeArgs...), orders: make(chan any, maxOrders), gone: make(chan struct{})}
	p.cmd.Env, p.cmd.Stdout, p.cmd.Stderr, p.cmd.ExtraFiles = append(env, os.Environ()...), log, log, []*os.File{theirs}
	// In a group of its own it misses the terminal's signals, and if it is paused
	// when its parent dies, the kernel hangs it up.
	p.cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	input, err := p.cmd.StdinPipe()
	if err == nil {
		err = p.cmd.Start()
	}
	if err != nil {
		return nil, errors.Join(err, notices.Close())
	}
	p.tell(spec)
	go p.feed(json.NewEncoder(input))
	go func() {
		defer close(p.gone)
		defer notices.Close()
		for lines := json.NewDecoder(notices); ; {
			var notice node.Notice
			if lines.Decode(&notice) != nil {
				break
			}
			hear(notice)
		}
		_ = p.cmd.Wait()
		if p.killed.Load() {
			ended(nil)
		} else {
			ended(errors.New(p.cmd.ProcessState.String()))
		}
	}()
	return p, nil
}

func (p *process) feed(input *json.Encoder) {
	for {
		select {
		case order := <-p.orders:
			_ = input.Encode(order) // fails only once the process has gone
		case <-p.gone:
			return
		}
	}
}

func (p *process) tell(order any) {
	select {
	case p.orders <- order:
	case <-p.gone:
	}
}

func (p *process) pid() int { return p.cmd.Process.Pid }

func (p *process) signal(s syscall.Signal) {
	_ = p.cmd.Process.Signal(s) // fails only once the process has gone
}

func (p *process) kill() {
	p.killed.Store(true)
	p.signal(syscall.SIGKILL)
	<-p.gone
}
