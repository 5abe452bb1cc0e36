package labcmd

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"

	"lanternpost/lab/sim"
	"lanternpost/lab/sim/report"
	"lanternpost/lab/sim/spec"
)

type simCommand struct {
	Run       simRunCommand       `cmd:"" help:"Simulate a network's weights and load, beside Tor-style weights and an oracle."`
	Positions simPositionsCommand `cmd:"" help:"Print the capacity that entry, middle and exit get from a list of relays."`
}

type simRunCommand struct {
	Spec  string   `arg:"" help:"What to simulate, in TOML. An empty file is 6,000 relays at half load."`
	JSON  string   `placeholder:"FILE" help:"Write every figure here."`
	HTML  string   `placeholder:"FILE" help:"Write the report with plots here. By default it goes beside the JSON file."`
	Seeds []uint64 `help:"Use these seeds, not the spec's."`
}

func (c simRunCommand) Run(ctx context.Context, logger *slog.Logger) error {
	s, err := spec.Read(c.Spec)
	if err != nil {
		return err
	}
	if len(c.Seeds) > 0 {
		s.Seeds = c.Seeds
	}
	if c.HTML == "" && c.JSON != "" {
		c.HTML = strings.TrimSuffix(c.JSON, ".json") + ".html"
	}
	for _, output := range []string{c.JSON, c.HTML} {
		if _, err := os.Stat(filepath.Dir(output)); err != nil {
			return fmt.Errorf("cannot write %s: %w", output, err)
		}
	}
	logger.Info("simulating; a full-scale run takes minutes", "epochs", s.Epochs, "seeds", len(s.Seeds), "policies", len(s.Policies))
	result, err := sim.Simulate(ctx, s)
	if err != nil {
		return err
	}
	figures, err := json.MarshalIndent(result, "", " ")
	if err != nil {
		return err
	}
	var page bytes.Buffer
	if err := errors.Join(report.Text(os.Stdout, result), report.HTML(&page, filepath.Base(c.Spec), result)); err != nil {
		return err
	}
	if c.JSON != "" {
		err = os.WriteFile(c.JSON, append(figures, '\n'), 0o644)
	}
	if c.HTML != "" {
		err = errors.Join(err, os.WriteFile(c.HTML, page.Bytes(), 0o644))
	}
	return err
}

type simPositionsCommand struct {
	File string `arg:"" help:"A CSV with the columns weight, guard and exit, or a testnet's hosts.csv."`
}

func (c simPositionsCommand) Run() error {
	relays, err := spec.ReadRelays(c.File)
	if err != nil {
		return err
	}
	return json.NewEncoder(os.Stdout).Encode(sim.DividePositions(relays))
}
