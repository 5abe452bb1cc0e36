//go:build unix

package labcmd

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"

	"lanternpost/internal/base/config"
	"lanternpost/lab/testnet"
	"lanternpost/lab/testnet/machine"
	"lanternpost/lab/testnet/node"
	"lanternpost/lab/testnet/report"
)

// unixCommands pause and kill processes with signals.
type unixCommands struct {
	Testnet testnetCommand `cmd:"" help:"Run a private network of processes on emulated links."`
	Demo    demoCommand    `cmd:"" help:"Start a small network, send messages through it, and kill a relay on the way."`
}

type testnetCommand struct {
	Up     testnetUp     `cmd:"" help:"Start a private network on this machine, and leave it running."`
	Status testnetStatus `cmd:"" help:"List a running network's processes, and what the consensus says of them."`
	Down   testnetDown   `cmd:"" help:"Stop a running network."`
	Run    testnetRun    `cmd:"" help:"Play a scenario on this machine, check every promise, and report."`
	Plan   testnetPlan   `cmd:"" help:"Write a plan for several machines."`
	Part   testnetPart   `cmd:"" help:"Play one machine's part of a plan."`
	Merge  testnetMerge  `cmd:"" help:"Check the machines' records of a plan, and report."`
	Node   testnetNode   `cmd:"" hidden:""`
}

type testnetDir struct {
	Dir string `type:"path" default:".testnet" env:"LANTERNPOST_TESTNET" help:"The network's folder."`
}

type testnetUp struct {
	testnetDir
	testnet.Shape
	Foreground bool `help:"Stay until interrupted, and then stop the network."`
}

func (c testnetUp) Run(ctx context.Context, logger *slog.Logger) error {
	show := testnetStatus{testnetDir: c.testnetDir}.Run
	if c.Foreground {
		return testnet.Serve(ctx, c.Shape, c.Dir, logger, func() {
			if err := show(ctx); err != nil {
				logger.Warn("cannot show the status", "error", err)
			}
		})
	}
	logger.Info("starting, and waiting for the authorities to measure the relays")
	if err := testnet.Up(ctx, c.Shape, c.Dir, append(os.Args[1:], "--foreground")); err != nil {
		return err
	}
	return show(ctx)
}

type testnetStatus struct {
	testnetDir
	JSON bool `help:"Print JSON."`
}

func (c testnetStatus) Run(ctx context.Context) error {
	status, err := testnet.ReadStatus(ctx, c.Dir)
	switch {
	case err != nil:
		return err
	case c.JSON:
		return json.NewEncoder(os.Stdout).Encode(status)
	}
	return status.Print(os.Stdout)
}

type testnetDown struct{ testnetDir }

func (c testnetDown) Run(ctx context.Context, logger *slog.Logger) error {
	err := testnet.Down(ctx, c.Dir)
	if errors.Is(err, testnet.ErrDown) {
		logger.Info(err.Error())
		return nil
	}
	return err
}

type reportFlags struct {
	JSON string `type:"path" placeholder:"FILE" help:"Also write the report here, as JSON."`
	HTML string `type:"path" placeholder:"FILE" help:"Also write it here as a page, with plots."`
	SVG  string `type:"path" placeholder:"FILE" help:"Also write the plots here, as one picture."`
}

// Validate keeps a long run from ending in a report that has nowhere to go.
func (f reportFlags) Validate() error {
	_, jsonErr := os.Stat(filepath.Dir(f.JSON))
	_, htmlErr := os.Stat(filepath.Dir(f.HTML))
	_, svgErr := os.Stat(filepath.Dir(f.SVG))
	return errors.Join(jsonErr, htmlErr, svgErr)
}

type unansweredError struct{ error }

func (unansweredError) ExitCode() int { return 3 }

func (f reportFlags) deliver(r *report.Report, err error) error {
	if err != nil {
		return err
	}
	fmt.Print(r.Text())
	if f.JSON != "" {
		err = r.Write(f.JSON)
	}
	if f.HTML != "" {
		err = errors.Join(err, r.WriteHTML(f.HTML))
	}
	if f.SVG != "" {
		err = errors.Join(err, r.WriteSVG(f.SVG))
	}
	err = cmp.Or(err, r.Err())
	if errors.Is(err, report.ErrUnanswered) {
		return unansweredError{err}
	}
	return err
}

type machineFlags struct {
	Founding string `type:"path" placeholder:"DIR" help:"Keep the authorities' and relays' disks here, and carry on from them if an earlier run did."`
	Profile  bool   `help:"Leave CPU and heap profiles beside each host's log, under --dir."`
}

type testnetRun struct {
	testnet.Recipe
	reportFlags
	Dir  string `type:"path" help:"A new folder in which to keep the hosts' logs and disks (default: a temporary one)."`
	Page string `placeholder:"HOST:PORT" help:"Serve the network page here, with live waits and link use."`
	machineFlags
}

func (c testnetRun) Run(ctx context.Context, logger *slog.Logger) error {
	p, err := c.Plan(testnet.Machines{1}, 0)
	if err != nil {
		return err
	}
	return inScratch(c.Dir, func(dir string) error {
		return c.deliver(testnet.Run(ctx, machine.Config{Plan: p, Dir: dir, Page: c.Page, Founding: c.Founding, Profile: c.Profile, Logger: logger}))
	})
}

// inScratch calls use with dir, which must be new or empty. Without one it makes a
// temporary folder, and leaves the logs there only if use fails.
func inScratch(dir string, use func(dir string) error) error {
	if entries, _ := os.ReadDir(dir); len(entries) > 0 {
		return fmt.Errorf("%s is not empty; name a new folder", dir)
	} else if dir != "" {
		return use(dir)
	}
	dir, err := os.MkdirTemp("", "lanternpost-")
	if err != nil {
		return err
	}
	err = use(dir)
	if err == nil || errors.Is(err, context.Canceled) {
		return cmp.Or(err, os.RemoveAll(dir))
	}
	disks, _ := filepath.Glob(filepath.Join(dir, "hosts", "*", "disk"))
	for _, disk := range disks {
		_ = os.RemoveAll(disk)
	}
	return fmt.Errorf("%w\nthe hosts' logs are in %s", err, dir)
}

type testnetPlan struct {
	testnet.Recipe
	Out      string           `required:"" type:"path" placeholder:"DIR" help:"Where to write the plan."`
	Machines testnet.Machines `required:"" placeholder:"N" help:"Number of machines, or groups of COUNTxCORES in the host list's order, such as 240x2,10x8."`
	Alone    config.Rate      `placeholder:"RATE" help:"Give each relay of this rate or more, each exit of half as much, and each peer and service, one of the first machines to itself."`
}

func (c testnetPlan) Run() error {
	p, err := c.Plan(c.Machines, c.Alone)
	if err != nil {
		return err
	}
	fmt.Printf("%d hosts on %d machines, %d fault actions; the scarcest position has %.0f Mbit/s\n", len(p.Hosts), p.Machines, len(p.Faults), p.BottleneckMbit())
	return p.Write(c.Out)
}

type testnetPart struct {
	Plan      string        `arg:"" type:"existingdir" help:"The plan's folder."`
	Index     int           `required:"" help:"This machine's place in the list, from 0."`
	Hosts     string        `required:"" xor:"hosts" placeholder:"LIST" help:"Every machine's name or IPv4 address, apart by commas or spaces."`
	HostsFile string        `required:"" xor:"hosts" type:"existingfile" placeholder:"FILE" help:"A file with that list."`
	Start     testnet.Start `required:"" placeholder:"TIME" help:"Time zero, the same on every machine: Unix seconds, RFC 3339, or a delay after the first consensus, such as +90s."`
	Dir       string        `required:"" type:"path" help:"Folder for this machine's disks, journals and logs."`
	Out       string        `default:"." type:"path" placeholder:"DIR" help:"Where to write the record, INDEX.record.gz."`
	FirstPort int           `default:"10000" help:"Lowest port that nodes listen on."`
	machineFlags
}

func (c testnetPart) Run(ctx context.Context, logger *slog.Logger) (err error) {
	if c.HostsFile != "" {
		if c.Hosts, err = config.ReadText(c.HostsFile); err != nil {
			return err
		}
	}
	addresses, err := testnet.Resolve(ctx, c.Hosts)
	if err != nil {
		return err
	}
	if err := config.MakeDir(c.Out); err != nil {
		return err
	}
	record, err := testnet.Part(ctx, machine.Config{PlanDir: c.Plan, Dir: c.Dir, Addresses: addresses, Index: c.Index, FirstPort: c.FirstPort, Founding: c.Founding, Profile: c.Profile, Logger: logger}, c.Start)
	if err != nil {
		return err
	}
	return record.Write(filepath.Join(c.Out, strconv.Itoa(c.Index)+testnet.RecordSuffix))
}

type testnetMerge struct {
	Plan    string   `arg:"" type:"existingdir" help:"The plan's folder."`
	Records []string `arg:"" type:"path" help:"Records, or folders to search for them."`
	reportFlags
}

func (c testnetMerge) Run() error { return c.deliver(testnet.Merge(c.Plan, c.Records)) }

type testnetNode struct{}

func (testnetNode) Run(ctx context.Context) error { return node.Main(ctx) }
