package sourcecmd

import (
	"errors"
	"fmt"
	"log/slog"

	"lanternpost"
	"lanternpost/internal/base/statedir"
	"lanternpost/internal/directory"
	"lanternpost/internal/rig"
)

// clientFlags are those of every command that uses the network as a client.
type clientFlags struct {
	Network    string `default:"network.toml" env:"LANTERNPOST_NETWORK" type:"path" placeholder:"FILE" help:"The network file."`
	StateDir   string `xor:"state" type:"path" placeholder:"DIR" help:"Where to keep the consensus and the choice of entry. Default: under your configuration folder."`
	MemoryOnly bool   `xor:"state" help:"Keep neither on disk. Each start then draws a new entry, which is less anonymous."`
	Proxy      string `placeholder:"URL" help:"An HTTP or SOCKS5 proxy for all traffic, or \"direct\". Default: HTTPS_PROXY, ALL_PROXY or HTTP_PROXY."`
	bridgeFlags

	crowded bool // it serves so many users that saving CPU is worth a few milliseconds
	resets  bool // see Config.ResetAtDeadExit
}

// open starts a client. stop closes it, and frees its state folder for `forget`.
func (f clientFlags) open(logger *slog.Logger) (client *lanternpost.Client, stop func() error, _ error) {
	cfg, err := lanternpost.LoadConfig(f.Network)
	if err != nil {
		return nil, nil, fmt.Errorf("network file: %w", err)
	}
	return f.openWith(cfg, logger)
}

// openWith is open, with cfg in place of the network file.
func (f clientFlags) openWith(cfg lanternpost.Config, logger *slog.Logger) (client *lanternpost.Client, stop func() error, err error) {
	cfg.Logger, cfg.StateDir, cfg.MemoryOnly, cfg.Proxy = logger, f.StateDir, f.MemoryOnly, f.Proxy
	if err := f.addBridges(&cfg); err != nil {
		return nil, nil, err
	}
	rig.Of(&cfg).Dedicated, cfg.ResetAtDeadExit = f.crowded, f.resets
	release := func() error { return nil }
	if !f.MemoryOnly {
		if cfg.StateDir == "" {
			var keys []string
			for _, authority := range cfg.Authorities {
				keys = append(keys, authority.Key)
			}
			if cfg.StateDir, err = statedir.Default(keys, f.Network, directory.SavedHandovers); err != nil {
				return nil, nil, fmt.Errorf("%w; use --state-dir", err)
			}
		}
		if release, err = statedir.MarkInUse(cfg.StateDir); err != nil {
			return nil, nil, fmt.Errorf("%w; name another folder with --state-dir", err)
		}
		if err := f.keepToBridges(cfg); err != nil {
			return nil, nil, errors.Join(err, release())
		}
	}
	if client, err = lanternpost.New(cfg); err != nil {
		return nil, nil, errors.Join(err, release())
	}
	return client, func() error { return errors.Join(client.Close(), release()) }, nil
}
