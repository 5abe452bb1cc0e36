package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"lanternpost/bench/referee/internal/report"
	"lanternpost/bench/referee/internal/trial"
	"lanternpost/lab/scenario"
)

func runCommand(args []string) error {
	var options trial.Options
	flags := flag.NewFlagSet("run", flag.ExitOnError)
	flags.StringVar(&options.TCPCongestion, "tcp", "cubic", "TCP congestion control of every host")
	flags.DurationVar(&options.Warmup, "warmup", 5*time.Second, "idle time between the first connections and opening the streams")
	flags.DurationVar(&options.Patience, "patience", 10*time.Second, "time without progress after which a sender reconnects")
	flags.DurationVar(&options.Drain, "drain", 30*time.Second, "time after the last send in which answers still count")
	_ = flags.Parse(args)
	if flags.NArg() < 3 || options.Patience <= 0 {
		return errUsage
	}
	s, err := scenario.Read(flags.Arg(0))
	if err != nil {
		return err
	}
	outDir, err := makeFreshDir(flags.Arg(1))
	if err != nil {
		return err
	}
	options.WorkDir, options.Adapter = filepath.Join(outDir, "work"), flags.Args()[2:]

	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM, syscall.SIGHUP)
	defer stop()
	result, err := trial.Run(ctx, s, options)
	if err != nil {
		return fmt.Errorf("%w\nthe hosts' logs are in %s", err, options.WorkDir)
	}
	r := report.New(filepath.Base(flags.Arg(0)), s, result)
	fmt.Print(r.Text())
	if err := r.Save(outDir, result.Senders.Waits); err != nil {
		return err
	}
	if !r.Rig.Valid {
		return errInvalid
	}
	return nil
}

// makeFreshDir refuses a folder that exists, so no run inherits another's state.
func makeFreshDir(dir string) (absolute string, err error) {
	if absolute, err = filepath.Abs(dir); err != nil {
		return "", err
	}
	if err := os.MkdirAll(filepath.Dir(absolute), 0o755); err != nil {
		return "", err
	}
	return absolute, os.Mkdir(absolute, 0o755)
}
