//go:build linux

package main

import (
	"fmt"
	"net"
	"net/netip"
	"os"
	"time"

	"lanternpost/bench/blackbox/internal/actor"
	"lanternpost/bench/blackbox/internal/lab"
)

// settle is how long the services go on reading after the clients end, and the nodes after that.
const settle = 5 * time.Second

type planFlags struct {
	Program string `required:"" type:"existingfile" help:"The lanternpost program."`
	Dir     string `required:"" type:"path" help:"A new folder, for the hosts' files and logs and the record."`
	lab.Options
}

func (f planFlags) plan() *lab.Plan {
	return &lab.Plan{Options: f.Options, Dir: f.Dir, Program: f.Program}
}

type planCommand struct {
	planFlags
	Machines []netip.Addr `required:"" help:"The machines' IPv4 addresses, nine or more."`
}

func (c planCommand) Run() error {
	plan := c.plan()
	plan.Machines = c.Machines
	if err := os.Mkdir(c.Dir, 0o711); err != nil {
		return err
	}
	if err := plan.Write(); err != nil {
		return err
	}
	for i, address := range plan.Machines {
		fmt.Print(i, " ", address)
		for _, h := range plan.On(i) {
			fmt.Print(" ", h.Name)
		}
		fmt.Println()
	}
	fmt.Printf("Faults go on from %v after the start until %v, and the parts end at %v.\n", warmUp, warmUp+plan.For, warmUp+plan.For+calm+plan.Drain+2*settle)
	return nil
}

type partCommand struct {
	Program string `required:"" type:"existingfile" help:"The lanternpost program."`
	Dir     string `required:"" type:"existingdir" help:"This machine's copy of the plan, where no power cut loses a write."`
	Disks   string `required:"" type:"path" help:"A folder for the hosts' disks."`
	Index   int    `required:"" help:"This machine's place in the plan, from 0."`
	Start   int64  `required:"" help:"When the load begins, in Unix seconds. Leave time for a first consensus."`
}

// Run keeps to the clock, since machines tell each other nothing about the run.
func (c partCommand) Run() error {
	plan, err := lab.Load(c.Program, c.Dir)
	if err != nil {
		return err
	}
	if c.Index < 0 || c.Index >= len(plan.Machines) {
		return fmt.Errorf("the plan has %d machines", len(plan.Machines))
	}
	m, err := boot(plan, c.Index, c.Disks)
	if err != nil {
		return err
	}
	pulse, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(plan.Pulse(c.Index)))
	if err != nil {
		return err
	}
	defer pulse.Close()
	go actor.AnswerPulses(pulse)

	start := time.Unix(c.Start, 0)
	time.Sleep(time.Until(start))
	if m.observer != nil {
		m.observer.takePulses()
	}
	if err := m.play(start); err != nil {
		return err
	}
	drained := start.Add(warmUp + plan.For + calm + plan.Drain)
	time.Sleep(time.Until(drained))
	m.endClients()
	time.Sleep(time.Until(drained.Add(settle)))
	if m.observer != nil {
		if err := m.observer.end(); err != nil {
			return err
		}
	}
	time.Sleep(time.Until(drained.Add(2 * settle)))
	return m.end()
}
