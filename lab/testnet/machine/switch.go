package machine

import (
	"fmt"
	"path/filepath"
	"syscall"

	"lanternpost/lab/netem/bundle"
	"lanternpost/lab/testnet/node"
)

// A switch stands for wires, which wait for no processor.
const switchNiceness = -20

// carrier is the process of a machine's switch. A nil one does nothing.
type carrier struct {
	process *process
	// Under the machine's lock.
	ready bool
	step  bundle.Stats
}

func (m *Machine) switchConfig() bundle.Config {
	return bundle.Config{Machines: m.Addresses, Index: m.Index, Port: uint16(m.FirstPort), Lanes: m.Plan.Lanes, TCP: m.Plan.BundleTCP}
}

// startSwitch returns once the switch listens, if the plan has bundles.
func (m *Machine) startSwitch() (err error) {
	if !m.Plan.Bundles {
		return nil
	}
	c, log := &carrier{}, filepath.Join(m.Dir, "switch.log")
	hear := func(notice node.Notice) {
		m.update(func() {
			c.ready = true
			if s := notice.Sample; s != nil && s.Period >= 0 {
				c.step.Add(*s.Switch)
				m.record.Switch.Add(*s.Switch)
				m.record.SwitchCPU += s.CPU
			}
		})
	}
	ended := func(crash error) {
		if crash != nil {
			m.problem(fmt.Errorf("the switch ended by itself (%w); its log is %s", crash, log))
		}
	}
	if c.process, err = startProcess(node.Spec{Switch: new(m.switchConfig())}, log, []string{fmt.Sprint("GOMAXPROCS=", bundle.Ports)}, hear, ended); err != nil {
		return err
	}
	m.carrier = c
	if err := m.awaitUnlessCrashed(m.ctx, "the switch", func() bool { return c.ready }); err != nil {
		return err
	}
	_ = syscall.Setpriority(syscall.PRIO_PGRP, c.process.PID, switchNiceness) // only root may
	return nil
}

func (c *carrier) tell(order node.Order) {
	if c != nil {
		c.process.tell(order)
	}
}

// takeStep returns the counts since its last call.
func (c *carrier) takeStep() (step bundle.Stats) {
	if c != nil {
		step, c.step = c.step, step
	}
	return step
}

func (c *carrier) stop() {
	if c != nil {
		c.process.End(syscall.SIGKILL)
	}
}
