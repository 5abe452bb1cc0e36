// Command forward measures what one relay process forwards over many sparse links.
//
// The relay is a middle. This process plays its entries and exits, each with its own
// key, socket and link, and checks every cell that comes through.
package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/alecthomas/kong"

	"lanternpost/internal/base/config"
)

type options struct {
	Links     int           `default:"4000" help:"Links at the relay: half to entries, half to exits."`
	Rate      config.Rate   `default:"1 Gbit/s" help:"Load to offer in full cells, both directions together, with IP headers."`
	Bandwidth config.Rate   `default:"2 Gbit/s" help:"The relay's bandwidth setting."`
	Warmup    time.Duration `default:"3s" help:"Load before the measurement."`
	Length    time.Duration `default:"10s" help:"Length of the measurement."`
	Skew      float64       `default:"1" help:"Spread of the legs' loads: the sigma of a log-normal."`
	Seed      uint64        `default:"1" help:"Seed of the traffic."`
	RelayCPUs string        `name:"relay-cpus" help:"Run the relay on these CPUs, in taskset's notation."`
	Profile   string        `type:"path" help:"Write the relay's CPU profile to this file."`
}

func main() {
	if os.Getenv(relayVariable) != "" {
		exitOn(serveRelay(os.Stdin, os.Stdout))
		return
	}
	var o options
	kong.Parse(&o, kong.Description("Measure one relay process's forwarding over many links."))
	exitOn(run(o, os.Stdout))
}

func exitOn(err error) {
	if err != nil {
		fmt.Fprintln(os.Stderr, "forward:", err)
		os.Exit(1)
	}
}

func run(o options, out io.Writer) error {
	if o.Links < 2 || o.Length <= 0 {
		return errors.New("it takes at least 2 links and some length")
	}
	legs, listed, err := newLegs(o.Links / 2)
	defer closeLegs(legs)
	if err != nil {
		return err
	}
	middle, err := startRelay(o, listed)
	if err != nil {
		return err
	}
	defer middle.stop()
	if err := buildLegs(legs, middle.listed); err != nil {
		return err
	}

	stop := offer(legs, o)
	time.Sleep(o.Warmup)
	before, beforeErr := middle.sample()
	began, early := time.Now(), count(legs)
	time.Sleep(o.Length)
	elapsed, late := time.Since(began).Seconds(), count(legs)
	after, afterErr := middle.sample()
	stop()
	if err := errors.Join(beforeErr, afterErr); err != nil {
		return err
	}
	total := count(legs)
	for deadline := time.Now().Add(5 * time.Second); total.arrived < total.sent && time.Now().Before(deadline); total = count(legs) {
		time.Sleep(100 * time.Millisecond)
	}

	cells, cpu := float64(late.arrived-early.arrived), (after.CPU - before.CPU).Seconds()
	if cells == 0 {
		return errors.New("no cell came through")
	}
	slices.Sort(late.delays)
	fmt.Fprintf(out, "links       %d\n", after.Stats.Links)
	fmt.Fprintf(out, "offered     %.0f Mbit/s\n", float64(late.sent-early.sent)*cellBits/elapsed/1e6)
	fmt.Fprintf(out, "delay       p50 %v, p99 %v\n", late.delays[len(late.delays)/2].Round(10*time.Microsecond), late.delays[len(late.delays)*99/100].Round(10*time.Microsecond))
	fmt.Fprintf(out, "cells       %d sent, %d lost, %d repeated, %d wrong\n", total.sent, total.sent-total.arrived, total.repeated, total.wrong)
	fmt.Fprintf(out, "relay       %.2f cores, %.1f µs and %.4f allocations a cell, %d packets resent, %.0f Mbit/s out\n",
		cpu/elapsed, cpu*1e6/cells, float64(after.Allocations-before.Allocations)/cells,
		after.Stats.PacketsResent-before.Stats.PacketsResent, float64(after.Stats.BytesOut-before.Stats.BytesOut)*8/elapsed/1e6)
	fmt.Fprintf(out, "forwarded   %.0f Mbit/s, %.0f cells/s\n", cells*cellBits/elapsed/1e6, cells/elapsed)
	if total.wrong > 0 {
		return errors.New("cells were changed or misrouted")
	}
	return nil
}
