package authoritycmd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"text/tabwriter"
	"time"

	"lanternpost/inbox"
	"lanternpost/internal/authority"
	"lanternpost/internal/base/config"
	"lanternpost/internal/base/inert"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/cli"
	"lanternpost/internal/directory"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/directory/network"
	"lanternpost/internal/relay/relayd"
)

type authorityCommand struct {
	Serve        authorityRunCommand          `cmd:"" name:"run" default:"withargs" help:"Run a directory authority (the default). SIGHUP reloads."`
	Init         authorityInitCommand         `cmd:"" help:"Write a new authority's key, configuration and member file."`
	Found        authorityFoundCommand        `cmd:"" help:"Write a new network's charter and network file from its members' files."`
	Witness      authorityWitnessCommand      `cmd:"" help:"Name in a charter the relays that are trusted to measure the others."`
	Replace      authorityReplaceCommand      `cmd:"" help:"Put a new member in another's place in a charter, and renew the network file."`
	Allow        authorityAllowCommand        `cmd:"" help:"Have the running authority vote to let exits reach an inbox or another destination."`
	Disallow     authorityDisallowCommand     `cmd:"" help:"Have the running authority vote to take a destination off the list."`
	Reload       authorityReloadCommand       `cmd:"" help:"Have the running authority read its charter's destinations again, and fail if it refuses."`
	Resume       authorityResumeCommand       `cmd:"" help:"Vouch for the running authority's disk, if nobody else can. On an old or lost disk this can sign a second history."`
	ForgetSilent authorityForgetSilentCommand `cmd:"" help:"Tell the running authority that the relays which are silent now are gone, although they are most of the network."`
	Check        authorityCheckCommand        `cmd:"" help:"Check a configuration and its charter, and print the effective values."`
	Status       authorityStatusCommand       `cmd:"" help:"Ask each of a charter's authorities how far it is."`
}

type authorityConfigFlag struct {
	Config string `short:"c" default:"authority.toml" placeholder:"FILE" help:"The authority's configuration (${default})."`
}

func (f authorityConfigFlag) load() (authority.Config, error) {
	cfg, err := authority.Load(f.Config)
	if errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%w; run this in the authority's folder, or name the file with --config", err)
	}
	return cfg, err
}

type authorityRunCommand struct {
	cli.Daemon
	authorityConfigFlag
	TrustDisk bool `hidden:""`
}

func (c *authorityRunCommand) Run(ctx context.Context, logger *slog.Logger) error {
	if c.TrustDisk {
		return errors.New("--trust-disk has gone; start without it, and run `lanternpost authority resume` if `authority status` asks for that")
	}
	r := cli.NewReloader(c.load, logger)
	defer r.Close()
	cfg, err := c.load()
	if err != nil {
		return err
	}
	if err := config.SyncFound(c.Config); err != nil {
		return err
	}
	return authority.Run(ctx, cfg, authority.Hooks{
		Logger: logger, Reload: r.Configs, Reloaded: r.Reloaded, NotePaths: cfg.NotePaths,
		Operated: func(operator authority.Operator) { takeOrders(ctx, operator, cfg.StateDir, logger) },
		Ready:    func() { r.Ready(cfg.StateDir) },
	})
}

type authorityInitCommand struct {
	Dir         string      `default:"." help:"The folder to write to."`
	Address     string      `required:"" placeholder:"HOST:PORT" help:"Where everyone reaches its HTTP service."`
	PeerAddress string      `required:"" placeholder:"HOST:PORT" help:"Where the other authorities reach it, on another TCP port."`
	Bandwidth   config.Rate `default:"1 Gbit/s" help:"The most that its calls to relays may use at once."`
}

func (c *authorityInitCommand) Run() error {
	_, absent := os.Stat(filepath.Join(c.Dir, authority.Defaults().Key))
	if _, err := os.Stat(filepath.Join(c.Dir, inbox.ConfigFile)); err == nil && absent == nil {
		return fmt.Errorf("the key in %s is an inbox's; give the authority a folder of its own with --dir", c.Dir)
	}
	member, err := authority.Init(authority.Seat{Dir: c.Dir, Address: c.Address, PeerAddress: c.PeerAddress, Bandwidth: c.Bandwidth})
	if err != nil {
		return err
	}
	if absent == nil {
		fmt.Println("Kept the key that was in the folder. It may have signed before, so it founds a network only after `lanternpost authority resume`.")
	}
	fmt.Printf("Wrote authority %s to %s.\nHand %s to whoever writes the charter, and put their %s beside it.\n",
		member.Key, c.Dir, filepath.Join(c.Dir, authority.MemberFile), authority.CharterFile)
	return nil
}

type authorityFoundCommand struct {
	Members        []string        `arg:"" name:"member-file" help:"Each authority's member.toml."`
	Dir            string          `default:"." help:"The folder to write to."`
	Destination    []string        `required:"" placeholder:"HOST:PORT" help:"A destination that exits may reach, or an inbox's address. Repeat it for more."`
	Epoch          config.Duration `default:"1h" help:"How long each consensus lasts."`
	Relays         int             `required:"" placeholder:"N" help:"How many measured relays the first consensus waits for."`
	WaitLimit      config.Duration `default:"30m" help:"How long it waits for them before it goes on with fewer."`
	PrivateNetwork bool            `help:"List relays at private and loopback addresses."`
	TestNetwork    bool            `help:"Found a private network without witnesses, so that any of its hosts can take most of the weight. Implies --private-network."`
	SharedSubnets  bool            `help:"Let a path cross one /16 twice."`
}

func (c *authorityFoundCommand) Run(ctx context.Context) error {
	members := make([]authority.Member, len(c.Members))
	for i, path := range c.Members {
		if err := config.Read(path, &members[i]); err != nil {
			return err
		}
	}
	charter, err := authority.NewCharter(members,
		authority.Rules{Epoch: c.Epoch, Destinations: c.Destination, PrivateNetwork: c.PrivateNetwork || c.TestNetwork, TestNetwork: c.TestNetwork, SharedSubnets: c.SharedSubnets},
		authority.Probing{FoundingRelays: c.Relays, FoundingLimit: c.WaitLimit})
	if err != nil {
		return err
	}
	err = authority.ChangeCharter(ctx, c.Dir, func(old *authority.Charter) (authority.Charter, error) {
		if old != nil {
			return charter, fmt.Errorf("%s exists already", filepath.Join(c.Dir, authority.CharterFile))
		}
		return charter, nil
	})
	if err != nil {
		return err
	}
	fmt.Printf("Network %s has %d authorities, and works with %d of them down or lying.\n", charter.Name, len(members), consensus.Faulty(len(members)))
	fmt.Printf("Give %s to relays.\n", filepath.Join(c.Dir, authority.NetworkFile))
	if charter.LacksWitnesses() {
		fmt.Println("Collect the keys that `relay init` prints from the operators whom you trust, and run `lanternpost authority witness KEY...`.")
	} else {
		fmt.Println("Any host of this test network can take most of the weight, unless you name witnesses with `lanternpost authority witness KEY...`.")
	}
	fmt.Printf("Then give %s to every authority.\n"+
		"Once there is a consensus, run `lanternpost network-file`, and give sources the file that it writes.\n", filepath.Join(c.Dir, authority.CharterFile))
	printCharterWarnings(charter.Warnings())
	return nil
}

type authorityWitnessCommand struct {
	Keys   []keys.ID `arg:"" name:"key" help:"Each relay's key, as relay init printed it."`
	Remove bool      `help:"Take these relays off the list."`
	Dir    string    `default:"." help:"The folder that holds charter.toml."`
}

func (c *authorityWitnessCommand) Run(ctx context.Context) error {
	var named int
	err := authority.ChangeCharter(ctx, c.Dir, func(charter *authority.Charter) (authority.Charter, error) {
		if charter == nil {
			return authority.Charter{}, fmt.Errorf("%s has no %s", c.Dir, authority.CharterFile)
		}
		for _, key := range c.Keys {
			switch at := slices.Index(charter.Witnesses, key); {
			case c.Remove && at < 0:
				return *charter, fmt.Errorf("the charter does not name %s", key)
			case c.Remove:
				charter.Witnesses = slices.Delete(charter.Witnesses, at, at+1)
			case at < 0:
				charter.Witnesses = append(charter.Witnesses, key)
			}
		}
		named = len(charter.Witnesses)
		return *charter, nil
	})
	if err == nil {
		fmt.Printf("Witnesses named: %d. Give %s to every authority, and restart any that is running.\n", named, filepath.Join(c.Dir, authority.CharterFile))
	}
	return err
}

func printCharterWarnings(warnings []string) {
	for _, warning := range warnings {
		fmt.Fprintf(os.Stderr, "Warning: %s.\n", warning)
	}
}

type authorityReplaceCommand struct {
	Old keys.ID `arg:"" name:"old-key" help:"The key of the authority that goes."`
	New string  `arg:"" name:"member-file" help:"The member.toml of the one that comes."`
	Dir string  `default:"." help:"The folder that holds charter.toml."`
}

func (c *authorityReplaceCommand) Run(ctx context.Context) error {
	var successor authority.Member
	if err := config.Read(c.New, &successor); err != nil {
		return err
	}
	var outgoing, incoming []consensus.Authority
	err := authority.ChangeCharter(ctx, c.Dir, func(charter *authority.Charter) (authority.Charter, error) {
		if charter == nil {
			return authority.Charter{}, fmt.Errorf("%s has no %s", c.Dir, authority.CharterFile)
		}
		seat := slices.IndexFunc(charter.Members, func(m authority.Member) bool { return m.Key == c.Old })
		if seat < 0 {
			return *charter, fmt.Errorf("the charter does not list %s", c.Old)
		}
		if len(charter.Members) == 1 {
			return *charter, errors.New("the only authority cannot be replaced in one step; add the new one to the charter, and once it is voting take the old one out")
		}
		outgoing = charter.Authorities()
		charter.Members[seat] = successor
		incoming = charter.Authorities()
		return *charter, nil
	})
	if err != nil {
		return err
	}
	fmt.Printf("Give %s to every authority.\n", filepath.Join(c.Dir, authority.CharterFile))
	return renewNetworkFile(ctx, filepath.Join(c.Dir, authority.NetworkFile), outgoing, incoming)
}

// renewNetworkFile makes a network file name the authorities in force, whose handover leads to the incoming
// ones. Only the file of a network that has shown no consensus names those already.
func renewNetworkFile(ctx context.Context, path string, outgoing, incoming []consensus.Authority) error {
	file, err := network.Read(path)
	if errors.Is(err, fs.ErrNotExist) {
		for _, member := range outgoing {
			file.Authorities = append(file.Authorities, consensus.Authority{ID: member.ID})
		}
	} else if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	switch renewed, err := directory.RenewThrough(ctx, file, outgoing, relayd.DialEntry); { // the charter knows of moves
	case err == nil:
		file = renewed
	case len(file.Entries) == 0:
		fmt.Fprintf(os.Stderr, "Warning: %s names no entries, so give it to no source until `lanternpost network-file` has added some: %v.\n", path, err)
		fmt.Printf("No consensus was found. If the network is yet to be founded, give the new %s to every relay, and restart it, or the founding may never end. "+
			"If it has been founded, relays and sources follow the change by themselves.\n", path)
		file.Authorities = incoming
		return file.Save(path)
	}
	fmt.Printf("Relays and sources follow the change by themselves.\n%s names %d entries, and works before and after the change.\nRun `lanternpost network-file` an epoch after the new authority is voting, "+
		"so that those who join later never trust the old key.\n", path, len(file.Entries))
	return file.Save(path)
}

type authorityCheckCommand struct{ authorityConfigFlag }

func (c *authorityCheckCommand) Run() error {
	cfg, err := c.load()
	if err != nil {
		return err
	}
	identity, charter, err := cfg.Open()
	if err != nil {
		return err
	}
	fmt.Printf("%s is valid.\nkey           %s\nnetwork       %q\nauthorities   %d, of which %d must sign\nepoch         %v\ndestinations  %q\n"+
		"listen        %s, and %s for authorities\ncalls         up to %v\nstate         %s\n",
		c.Config, identity.ID(), charter.Name, len(charter.Members), consensus.Quorum(len(charter.Members)), charter.Epoch,
		charter.Destinations, cfg.Listen, cfg.PeerListen, cfg.Bandwidth, cfg.StateDir)
	if cfg.CircuitListen == "" && !charter.PrivateNetwork {
		fmt.Println("probes        from its own address, so an entry can recognise them and serve only those; see circuit_listen")
	}
	printCharterWarnings(charter.Warnings())
	return nil
}

type authorityStatusCommand struct {
	Dir string `default:"." help:"The folder that holds charter.toml."`
}

func (c *authorityStatusCommand) Run(ctx context.Context) error {
	charter, err := authority.LoadCharter(filepath.Join(c.Dir, authority.CharterFile))
	if err != nil {
		return err
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "AUTHORITY\tADDRESS\tEPOCH\tSTART\tLISTED\tREACHABLE\tMEASURED\tSTATE")
	roll := charter.CallRoll(ctx)
	for _, answer := range roll {
		fmt.Fprintf(table, "%.8s\t%s\t", answer.Key, answer.Address)
		if answer.Err != nil {
			fmt.Fprintf(table, "\t\t\t\t\t%s\n", inert.Line(answer.Err.Error()))
			continue
		}
		status, start := answer.Status, "-"
		if status.Epoch > 0 {
			start = status.Start.UTC().Format(time.RFC3339)
		}
		fmt.Fprintf(table, "%d\t%s\t%d\t%d\t%d\t%s\n", status.Epoch, start, status.Listed, status.Reachable, status.Measured, status.Summary())
	}
	if err := table.Flush(); err != nil {
		return err
	}
	reports, signedTwice := roll.SignedTwice()
	for _, report := range reports {
		fmt.Fprintf(os.Stderr, "Warning: %s.\n", report)
	}
	if err := cmp.Or(roll.Problem(), signedTwice); err != nil {
		return err
	}
	if len(roll.Absent()) > 0 && roll.Spare() == 0 {
		fmt.Fprintln(os.Stderr, "Warning: if one more authority fails, no new consensus can be agreed.")
	}
	return nil
}
