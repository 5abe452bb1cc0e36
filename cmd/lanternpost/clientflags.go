package main

import (
	"crypto/sha256"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"

	"lanternpost"
)

// clientFlags are those of every command that uses the network as a client.
type clientFlags struct {
	Network    string `default:"network.toml" env:"LANTERNPOST_NETWORK" type:"path" placeholder:"FILE" help:"The network file, which lists the authorities."`
	StateDir   string `xor:"state" type:"path" placeholder:"DIR" help:"Where to keep the consensus and the choice of entry. Default: under your configuration folder."`
	MemoryOnly bool   `xor:"state" help:"Keep neither on disk. Each start then draws a new entry, which is less anonymous."`
}

func (f clientFlags) open(logger *slog.Logger) (*lanternpost.Client, error) {
	cfg, err := lanternpost.LoadConfig(f.Network)
	if err != nil {
		return nil, fmt.Errorf("network file: %w", err)
	}
	cfg.Logger, cfg.StateDir = logger, f.StateDir
	if f.StateDir == "" && !f.MemoryOnly {
		home, err := os.UserConfigDir()
		if err != nil {
			return nil, fmt.Errorf("%w; use --state-dir", err)
		}
		// One folder for each network file, so that networks keep separate entries.
		digest := sha256.Sum256([]byte(f.Network))
		cfg.StateDir = filepath.Join(home, "lanternpost", fmt.Sprintf("client-%x", digest[:6]))
	}
	return lanternpost.New(cfg)
}
