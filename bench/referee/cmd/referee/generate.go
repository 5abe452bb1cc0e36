package main

import (
	"cmp"
	"flag"
	"fmt"

	"lanternpost/lab/scenario/generate"
)

func generateCommand(args []string) error {
	flags := flag.NewFlagSet("generate", flag.ExitOnError)
	seed := flags.Uint64("seed", 1, "random seed")
	relays := flags.Int("relays", 0, "number of relays, with 25 users for each (default: the preset's)")
	load := flags.Float64("load", 0, "payload as a share of the bottleneck position's capacity (default: the preset's)")
	duration := flags.Duration("duration", 0, "length of the run (default: the preset's)")
	_ = flags.Parse(args)
	p, known := generate.Presets[flags.Arg(0)]
	if !known || flags.NArg() != 2 {
		return errUsage
	}
	p.Seed, p.Relays, p.Load, p.Duration = *seed, cmp.Or(*relays, p.Relays), cmp.Or(*load, p.Load), cmp.Or(*duration, p.Duration)
	s, err := generate.Scenario(p)
	if err != nil {
		return err
	}
	fmt.Printf("%d hosts, %d streams, %d messages, %d faults; bottleneck %.0f Mbit/s\n",
		len(s.Hosts), len(s.Streams), len(s.Sends), len(s.Faults), s.BottleneckMbit())
	return s.Write(flags.Arg(1))
}
