// Replay plays a scenario on the real client and relay code, in virtual time. See docs/replay.md.
package main

import (
	"cmp"
	"flag"
	"fmt"
	"log"
	"log/slog"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/pprof"
	"strings"
	"testing"
	"time"

	"lanternpost/internal/lab/replay"
	"lanternpost/internal/lab/scenario"
	"lanternpost/internal/lab/scenario/generate"
)

type options struct {
	replay.Config
	params   generate.Params
	timeline time.Duration
	watch    string
	hosts    bool
	brief    bool
	log      bool
	profile  string
}

func main() {
	log.SetFlags(0)
	log.SetPrefix("replay: ")
	var o options
	flags := flag.NewFlagSet("replay", flag.ExitOnError)
	flags.Uint64Var(&o.Seed, "seed", 1, "random seed")
	flags.IntVar(&o.params.Relays, "relays", 0, "number of relays (default: the preset's)")
	flags.IntVar(&o.params.Users, "users", 0, "number of users (default: 25 for each relay)")
	flags.Float64Var(&o.params.Load, "load", 0, "payload as a share of the scarcest position's capacity (default: the preset's)")
	flags.DurationVar(&o.params.Duration, "duration", 0, "length of the run (default: the preset's)")
	flags.DurationVar(&o.Epoch, "epoch", time.Hour, "length of an epoch")
	flags.Func("set", "a change; may be repeated:\n"+replay.ChangeSyntax, func(text string) error {
		o.Changes = append(o.Changes, text)
		return nil
	})
	flags.DurationVar(&o.timeline, "timeline", 0, "print a row for each period of this many whole seconds")
	flags.StringVar(&o.watch, "watch", "", "hosts and trunks to show in the timeline, with commas between")
	flags.BoolVar(&o.hosts, "hosts", false, "print a row for each host and trunk")
	flags.BoolVar(&o.brief, "brief", false, "print only the last line")
	flags.BoolVar(&o.log, "log", false, "print what the programs log")
	flags.StringVar(&o.profile, "cpuprofile", "", "write a CPU profile to this file")
	_ = flags.Parse(os.Args[1:])
	if flags.NArg() != 1 {
		log.Fatal("usage: replay [flags] PRESET|FOLDER; -h lists the flags")
	}
	if err := o.load(flags.Arg(0)); err != nil {
		log.Fatal(err)
	}

	// Virtual time is only to be had inside a test. Its goroutines take turns, so one thread is quickest.
	runtime.GOMAXPROCS(1)
	debug.SetGCPercent(400)
	os.Args = os.Args[:1]
	testing.Main(func(string, string) (bool, error) { return true, nil }, []testing.InternalTest{{Name: "replay", F: o.play}}, nil, nil)
}

func (o *options) load(name string) (err error) {
	if o.log {
		o.Log = slog.NewTextHandler(os.Stdout, &slog.HandlerOptions{Level: slog.LevelDebug})
	}
	p, preset := generate.Presets[name]
	if !preset {
		o.Scenario, err = scenario.Read(name, scenario.TestnetActions...)
		return err
	}
	p.Seed, p.Users, p.Relays = o.Seed, o.params.Users, cmp.Or(o.params.Relays, p.Relays)
	p.Load, p.Duration = cmp.Or(o.params.Load, p.Load), cmp.Or(o.params.Duration, p.Duration)
	o.Scenario, err = generate.Scenario(p)
	return err
}

func (o *options) play(t *testing.T) {
	if o.profile != "" {
		file, err := os.Create(o.profile)
		if err != nil || pprof.StartCPUProfile(file) != nil {
			t.Fatal("the profile cannot be written: ", err)
		}
	}
	began := time.Now()
	result := replay.Play(t, o.Config)
	pprof.StopCPUProfile()
	if t.Failed() {
		return
	}
	if o.timeline > 0 {
		fmt.Print(result.Timeline(max(o.timeline, time.Second), strings.FieldsFunc(o.watch, func(r rune) bool { return r == ',' })...))
	}
	if o.hosts {
		fmt.Print(result.Hosts())
	}
	if !o.brief {
		fmt.Print(result)
	}
	fmt.Printf("summary: %s trace=%016x took=%.0fs\n", result.Summary(), result.Trace, time.Since(began).Seconds())
	os.Exit(0) // or the test's verdict would be the last line
}
