// Command forward measures what one relay process forwards over many sparse links.
//
// The relay is a middle, or an exit. This process plays its neighbours, each with its own key,
// socket and link, and an exit's clients and destination. It checks all that comes through.
package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/alecthomas/kong"

	"lanternpost/bench/internal/relayproc"
	"lanternpost/internal/base/config"
	"lanternpost/internal/directory/consensus"
)

type options struct {
	Links     int           `default:"4000" help:"Links at the relay."`
	Exit      bool          `help:"Make the relay an exit. Half its circuits send messages and get receipts, and half ask for messages."`
	Circuits  int           `default:"10000" help:"Circuits at an exit."`
	Message   int           `default:"600" help:"Bytes in each of an exit's messages."`
	Rate      config.Rate   `default:"1 Gbit/s" help:"Load to offer, both directions together: a middle's full cells with IP headers, or an exit's messages."`
	Bandwidth config.Rate   `default:"2 Gbit/s" help:"The relay's bandwidth setting."`
	Warmup    time.Duration `default:"3s" help:"Load before the measurement."`
	Length    time.Duration `default:"10s" help:"Length of the measurement."`
	Skew      float64       `default:"1" help:"Spread of the circuits' loads: the sigma of a log-normal."`
	Seed      uint64        `default:"1" help:"Seed of the traffic."`
	RelayCPUs string        `name:"relay-cpus" help:"Run the relay on these CPUs, in taskset's notation."`
	Profile   string        `type:"path" help:"Write the relay's CPU profile to this file."`
}

func main() {
	relayproc.Serve()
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

// workload is what the relay's neighbours do.
type workload struct {
	peers []*peer
	// circuits each send one unit of unitBits a call, from each of their ends.
	circuits [][]func()
	unit     string
	unitBits float64
}

func run(o options, out io.Writer) error {
	if o.Links < 2 || o.Length <= 0 || o.Exit && (o.Circuits < o.Links || o.Message < 1 || o.Message > maxMessage) {
		return errors.New("it takes at least 2 links and some length, and an exit a circuit for each link and messages of up to 1 MiB")
	}
	side, build := func(i int) consensus.Side { return []consensus.Side{consensus.Entry, consensus.Exit}[i%2] }, buildLegs
	if o.Exit {
		side, build = func(int) consensus.Side { return consensus.MiddleOnly }, buildStreams
	}
	peers, listed, err := newPeers(o.Links, side)
	defer closePeers(peers)
	if err != nil {
		return err
	}
	order := relayproc.Order{Neighbours: listed, Bandwidth: int64(o.Bandwidth), Profile: o.Profile}
	if o.Exit {
		order.Side = consensus.Exit
	}
	relay, err := relayproc.Start(o.RelayCPUs, order)
	if err != nil {
		return err
	}
	defer relay.Stop()
	w, err := build(peers, relay.Listed, o)
	if err != nil {
		return err
	}
	return w.measure(relay, o, out)
}

func (w *workload) measure(relay *relayproc.Process, o options, out io.Writer) error {
	stop := w.offer(o)
	time.Sleep(o.Warmup)
	before, beforeErr := relay.Sample()
	began, early := time.Now(), w.count()
	time.Sleep(o.Length)
	elapsed, late := time.Since(began).Seconds(), w.count()
	after, afterErr := relay.Sample()
	stop()
	if err := errors.Join(beforeErr, afterErr); err != nil {
		return err
	}
	total := w.count()
	for deadline := time.Now().Add(5 * time.Second); total.arrived < total.sent && time.Now().Before(deadline); total = w.count() {
		time.Sleep(100 * time.Millisecond)
	}

	units, cpu := float64(late.arrived-early.arrived), (after.CPU - before.CPU).Seconds()
	if units == 0 {
		return errors.New("nothing came through")
	}
	slices.Sort(late.delays)
	fmt.Fprintf(out, "links       %d\n", after.Stats.Links)
	fmt.Fprintf(out, "offered     %.0f Mbit/s\n", float64(late.sent-early.sent)*w.unitBits/elapsed/1e6)
	fmt.Fprintf(out, "delay       p50 %v, p99 %v\n", late.delays[len(late.delays)/2].Round(10*time.Microsecond), late.delays[len(late.delays)*99/100].Round(10*time.Microsecond))
	fmt.Fprintf(out, "%-11s %d sent, %d lost, %d repeated, %d wrong\n", w.unit+"s", total.sent, total.sent-total.arrived, total.repeated, total.wrong)
	fmt.Fprintf(out, "relay       %.2f cores, %.1f µs and %.4f allocations a %s, %d packets resent, %.0f Mbit/s out\n",
		cpu/elapsed, cpu*1e6/units, float64(after.Allocations-before.Allocations)/units, w.unit,
		after.Stats.PacketsResent-before.Stats.PacketsResent, float64(after.Stats.BytesOut-before.Stats.BytesOut)*8/elapsed/1e6)
	fmt.Fprintf(out, "forwarded   %.0f Mbit/s, %.0f %ss/s\n", units*w.unitBits/elapsed/1e6, units/elapsed, w.unit)
	if total.wrong > 0 {
		return errors.New("bytes were changed or misrouted")
	}
	return nil
}
