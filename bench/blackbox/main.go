//go:build linux

// Command blackbox checks a network's promises from outside. See docs/testing.md.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"github.com/alecthomas/kong"

	"lanternpost/bench/blackbox/internal/actor"
	"lanternpost/bench/blackbox/internal/check"
	"lanternpost/lab/journal"
)

func main() {
	var cli struct {
		Run   runCommand   `cmd:"" default:"withargs" help:"Record a network under load and faults on this machine, and check the record. It needs root."`
		Plan  planCommand  `cmd:"" help:"Write the folder of a run on several machines."`
		Part  partCommand  `cmd:"" help:"Play one machine's part of a plan. After a power cut, start it again."`
		Check checkCommand `cmd:"" help:"Check the records of a run."`
		Act   actCommand   `cmd:"" hidden:""`
	}
	ctx := kong.Parse(&cli)
	ctx.FatalIfErrorf(ctx.Run())
}

type checkCommand struct {
	Records []string `arg:"" type:"existingfile" help:"Every machine's record."`
	Untimed bool     `help:"As for run."`
}

func (c checkCommand) Run() error {
	events, err := journal.Load(c.Records...)
	if err != nil {
		return err
	}
	verdict := check.Record(events)
	if c.Untimed {
		for _, rule := range []check.Rule{check.SlowFailover, check.SlowMove, check.Unerased} {
			delete(verdict.Violations, rule)
		}
	}
	verdict.Print(os.Stdout)
	if len(verdict.Violations) > 0 {
		return errors.New("a promise was broken")
	}
	if verdict.Counts["messages saved and read"] == 0 || verdict.Counts["connections clean"]+verdict.Counts[check.Searches] == 0 {
		return errors.New("nothing got through, so the record proves nothing")
	}
	if verdict.Counts[check.Apps] > 0 && verdict.Counts[check.AppParts] == 0 {
		return errors.New("no app's letter got through, so the record proves nothing of apps")
	}
	if verdict.Counts[check.Searches] > 0 && verdict.Counts[check.Probes] == 0 {
		return errors.New("no write to every shard succeeded, so the record times no failover")
	}
	fmt.Println("Every promise held.")
	return nil
}

// act is what a client host's process does: one of Sources, App and Programs.
type act struct {
	Record, Host string
	Sources      *actor.Sources
	App          *actor.App
	Programs     *actor.Programs
}

func (a act) command() []string {
	text, _ := json.Marshal(a) // it holds only plain values
	self, _ := os.Executable() // Linux always has it
	return []string{self, "act", string(text)}
}

type actCommand struct {
	Act string `arg:""`
}

func (c actCommand) Run() error {
	var a act
	if err := json.Unmarshal([]byte(c.Act), &a); err != nil {
		return err
	}
	log, err := journal.Open(a.Record)
	if err != nil {
		return err
	}
	if a.Sources != nil {
		return a.Sources.Run(context.Background(), log.For(a.Host))
	} else if a.App != nil {
		return a.App.Run(context.Background(), log.For(a.Host))
	}
	a.Programs.Run(context.Background(), log.For(a.Host))
	return nil
}
