package relaycmd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/netip"

	"lanternpost/internal/base/config"
	"lanternpost/internal/base/program"
	"lanternpost/internal/cli"
	"lanternpost/internal/relay/relayd"
)

type relayCommand struct {
	Init   relayInitCommand   `cmd:"" help:"Write a new relay's key and configuration."`
	Check  relayCheckCommand  `cmd:"" help:"Explain what is wrong with a configuration, or print its effective values."`
	Run    relayRunCommand    `cmd:"" default:"withargs" help:"Run in the foreground. SIGHUP reloads, SIGTERM drains, and a second SIGTERM stops at once."`
	Reload relayReloadCommand `cmd:"" help:"Have the running relay read its configuration again, and fail if it refuses."`
	Status statusCommand      `cmd:"" help:"The same as the command status."`
	Family relayFamilyCommand `cmd:"" help:"Write a key for all of one operator's relays to share."`
}

type relayConfigFlag struct {
	Config string `short:"c" default:"relay.toml" placeholder:"FILE" help:"The relay's configuration file (${default})."`
}

func (f relayConfigFlag) load() (relayd.Config, error) {
	cfg, err := relayd.Load(f.Config)
	if errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%w; name the file with --config, or write one with "+program.Command("relay init"), err)
	}
	return cfg, err
}

type relayInitCommand struct {
	relayConfigFlag
	Network   string      `required:"" placeholder:"FILE" help:"The network file, which lists the authorities. It is copied."`
	Bandwidth config.Rate `required:"" placeholder:"RATE" help:"The cap on each direction, such as 20Mbit/s."`
	Listen    string      `default:":8443" help:"The port to serve on, for both UDP and TCP."`
	Address   string      `placeholder:"HOST:PORT" help:"The address to publish, if the relay is behind NAT."`
	Quota     config.Size `placeholder:"SIZE" help:"The monthly allowance, both directions added, such as 1TB."`
	Entry     bool        `default:"true" negatable:"" help:"Offer to be an entry."`
	Exit      *bool       `negatable:"" help:"Offer to be an exit, which reaches only the inboxes that the network lists. This is the default, except with --no-entry."`

	AllowPrivate []netip.Prefix `placeholder:"PREFIX" help:"Private addresses that this exit may reach, such as 127.0.0.1/32."`
}

func (c *relayInitCommand) Run() error {
	cfg := relayd.Defaults()
	cfg.Network, cfg.Bandwidth, cfg.Listen, cfg.Address = c.Network, c.Bandwidth, c.Listen, c.Address
	cfg.Quota.Monthly, cfg.Entry, cfg.Exit, cfg.AllowPrivate = c.Quota, c.Entry, *cmp.Or(c.Exit, &c.Entry), c.AllowPrivate
	id, err := relayd.Init(c.Config, cfg)
	if err != nil {
		return err
	}
	fmt.Printf("Wrote %s for relay %v.\nBack up %s, open %s for UDP and TCP, and start it:\n  %s relay run --config %[1]s\n",
		c.Config, id, config.Resolve(c.Config, relayd.IdentityPath(cfg)), cfg.Listen, program.Name)
	if cfg.Exit {
		fmt.Printf("It offers to be an exit. An exit connects only to the inboxes that the authorities list, and those see its address.\n"+
			"To decline, set exit = false in %s before you start it, since a relay keeps its first side for life.\n", c.Config)
	}
	return nil
}

type relayCheckCommand struct{ relayConfigFlag }

func (c *relayCheckCommand) Run(ctx context.Context) error {
	cfg, err := c.load()
	if err != nil {
		return err
	}
	report, err := relayd.Check(ctx, cfg)
	fmt.Print(report)
	return err
}

type relayRunCommand struct {
	cli.Daemon
	relayConfigFlag
}

func (c *relayRunCommand) Run(ctx context.Context, logger *slog.Logger) error {
	r := cli.NewReloader(c.load, logger)
	defer r.Close()
	cfg, err := c.load()
	if err != nil {
		return err
	}
	if err := config.SyncFound(c.Config); err != nil {
		return err
	}
	if err := relayd.TuneRuntime(cfg); err != nil {
		return err
	}
	return relayd.Run(ctx, cfg, relayd.Hooks{Logger: logger, Reload: r.Configs, Reloaded: r.Reloaded, Ready: func() { r.Ready(cfg.StateDir) }})
}

type relayReloadCommand struct{ relayConfigFlag }

func (c *relayReloadCommand) Run(ctx context.Context) error {
	cfg, err := c.load()
	if err != nil {
		return cli.NothingChanged(err)
	}
	return cli.ReloadDaemon(ctx, "relay", cfg.StateDir)
}

type relayFamilyCommand struct {
	File string `arg:"" default:"family.key" help:"Where to write the key."`
}

func (c *relayFamilyCommand) Run() error {
	family, err := relayd.LoadOrCreateKey(c.File)
	if err != nil {
		return err
	}
	fmt.Printf("%s holds the key of family %v.\nCopy it to each of your relays, and set family_key in their configuration.\n", c.File, family.ID())
	return nil
}

type statusCommand struct{ relayConfigFlag }

func (c *statusCommand) Run(ctx context.Context) error {
	cfg, err := c.load()
	if err != nil {
		return err
	}
	report, err := relayd.Explain(ctx, cfg)
	fmt.Print(report)
	return err
}
