package machine

import (
	"encoding/json"
	"os"
	"os/exec"
	"sync"

	"lanternpost/lab/fault"
	"lanternpost/lab/testnet/node"
)

// NodeArgs are the arguments with which this program runs itself as a node.
var NodeArgs = []string{"testnet", "node"}

// maxOrders bounds what waits for a paused node, beyond what its pipe holds.
const maxOrders = 1024

// process is one life of a host, and the pipe that takes its orders.
type process struct {
	*fault.Process
	orders chan any
}

// startProcess runs a node. It passes each notice to hear, and then calls ended as fault.Spawn does.
func startProcess(spec node.Spec, logFile string, env []string, hear func(node.Notice), ended func(error)) (*process, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	notices, theirs, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer theirs.Close()
	var hearing sync.WaitGroup
	hearing.Go(func() {
		defer notices.Close()
		for lines := json.NewDecoder(notices); ; {
			var notice node.Notice
			if lines.Decode(&notice) != nil {
				return
			}
			hear(notice)
		}
	})
	cmd := exec.Command(self, NodeArgs...)
	cmd.Env, cmd.ExtraFiles = append(env, os.Environ()...), []*os.File{theirs}
	input, err := cmd.StdinPipe()
	if err != nil {
		return nil, err
	}
	p := &process{orders: make(chan any, maxOrders)}
	p.Process, err = fault.Spawn(cmd, logFile, func(crash error) {
		hearing.Wait()
		ended(crash)
	})
	if err != nil {
		return nil, err
	}
	p.tell(spec)
	go p.feed(json.NewEncoder(input))
	return p, nil
}

func (p *process) feed(input *json.Encoder) {
	for {
		select {
		case order := <-p.orders:
			_ = input.Encode(order) // fails only once the process has gone
		case <-p.Gone():
			return
		}
	}
}

func (p *process) tell(order any) {
	select {
	case p.orders <- order:
	case <-p.Gone():
	}
}
