//go:build linux

// Command audit checks a network's promises from outside. See docs/promises.md.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"github.com/alecthomas/kong"

	"lanternpost/bench/audit/internal/actor"
	"lanternpost/bench/audit/internal/check"
	"lanternpost/bench/audit/internal/record"
)

func main() {
	var cli struct {
		Run   runCommand   `cmd:"" default:"withargs" help:"Record a network under load and faults, and check the record. It needs root."`
		Check checkCommand `cmd:"" help:"Check a record again."`
		Act   actCommand   `cmd:"" hidden:""`
	}
	ctx := kong.Parse(&cli)
	ctx.FatalIfErrorf(ctx.Run())
}

type checkCommand struct {
	Record string `arg:"" type:"existingfile" help:"A run's record.jsonl."`
}

func (c checkCommand) Run() error {
	events, err := record.Load(c.Record)
	if err != nil {
		return err
	}
	verdict := check.Record(events)
	verdict.Print(os.Stdout)
	if len(verdict.Violations) > 0 {
		return errors.New("a promise was broken")
	}
	if verdict.Counts["messages saved and read"] == 0 || verdict.Counts["connections clean"] == 0 {
		return errors.New("nothing got through, so the record proves nothing")
	}
	fmt.Println("Every promise held.")
	return nil
}

// part is what a client host's process does: one of Sources and Programs.
type part struct {
	Record, Host string
	Sources      *actor.Sources
	Programs     *actor.Programs
}

func (p part) command() []string {
	text, _ := json.Marshal(p) // it holds only plain values
	self, _ := os.Executable() // Linux always has it
	return []string{self, "act", string(text)}
}

type actCommand struct {
	Part string `arg:""`
}

func (c actCommand) Run() error {
	var p part
	if err := json.Unmarshal([]byte(c.Part), &p); err != nil {
		return err
	}
	log, err := record.Open(p.Record)
	if err != nil {
		return err
	}
	if p.Sources != nil {
		return p.Sources.Run(context.Background(), log.For(p.Host))
	}
	p.Programs.Run(context.Background(), log.For(p.Host))
	return nil
}
