package sourcecmd

import (
	"errors"
	"path/filepath"
	"slices"

	"lanternpost"
	"lanternpost/internal/base/config"
	"lanternpost/internal/base/statedir"
	"lanternpost/internal/cli/compose"
	"lanternpost/internal/directory"
	"lanternpost/internal/transport/bridge"
)

// bridgeFlags are how a client command is given its bridges.
type bridgeFlags struct {
	Bridge     []string `type:"bytes" placeholder:"LINE" help:"A bridge for all traffic, like \"wss://example.org/SECRET\". Repeat it for spares."`
	BridgeFile *string  `env:"LANTERNPOST_BRIDGE_FILE" type:"path" placeholder:"FILE" help:"A file with a bridge on each line, which keeps them out of your shell's history."`
	Transport  []string `env:"LANTERNPOST_TRANSPORT" type:"bytes" placeholder:"NAME=PROGRAM" help:"The program for a pluggable transport that a bridge needs, like obfs4=/usr/bin/obfs4proxy."`
	NoBridge   bool     `help:"Connect directly, though you have used bridges before."`
}

func (f bridgeFlags) addBridges(cfg *lanternpost.Config) error {
	listed, err := compose.ReadBridges(f.BridgeFile)
	if err != nil {
		return err
	}
	if cfg.Bridges = slices.Concat(cfg.Bridges, f.Bridge, listed); f.NoBridge && len(cfg.Bridges) > 0 {
		return errors.New("--no-bridge cannot go with --bridge, --bridge-file, LANTERNPOST_BRIDGE_FILE or an invitation that has bridges")
	}
	cfg.Transports, err = bridge.ParseTransports(f.Transport)
	return err
}

// keepToBridges notes in the state folder that its user needs bridges, so that one forgotten flag does not show them to their network.
func (f bridgeFlags) keepToBridges(cfg lanternpost.Config) error {
	note := filepath.Join(cfg.StateDir, statedir.BridgedFile)
	switch noted, bridged := statedir.Bridged(cfg.StateDir), len(cfg.Bridges) > 0; {
	case bridged && !noted:
		return config.WriteAtomic(note, nil, 0o600)
	case f.NoBridge && noted:
		return config.Erase(note)
	case bridged, f.NoBridge:
		return nil
	// Only a consensus can show whether a new default folder is for the same network as another.
	case !noted && (directory.HasSaved(cfg.StateDir) || !statedir.BridgedBeside(cfg.StateDir)):
		return nil
	}
	return errUnbridged
}

var errUnbridged = errors.New("you have used bridges before, so nothing was sent: name them with --bridge or --bridge-file, " +
	"or add --no-bridge to let this network see that you use Lanternpost")

// heedBridgeNotes is keepToBridges for a client that writes nothing. dir is any state folder that was named.
func (f bridgeFlags) heedBridgeNotes(cfg lanternpost.Config, dir string) error {
	if err := f.addBridges(&cfg); err != nil || len(cfg.Bridges) > 0 || f.NoBridge {
		return err
	} else if dir == "" && statedir.AnyBridged() || dir != "" && statedir.Bridged(dir) {
		return errUnbridged
	}
	return nil
}
