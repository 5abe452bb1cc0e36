package inboxcmd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lanternpost/inbox"
	"lanternpost/internal/cli/console"
	"lanternpost/internal/directory"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/directory/network"
	"lanternpost/internal/relay/relayd"
)

// listingFlags are those of the commands that check whether the network lets exits reach the inbox.
type listingFlags struct {
	Network string `default:"network.toml" env:"LANTERNPOST_NETWORK" type:"path" placeholder:"FILE" help:"The network file, to check that exits may reach the inbox."`
}

func (f listingFlags) trackerConfig() (directory.TrackerConfig, error) {
	file, err := network.Read(f.Network)
	if errors.Is(err, fs.ErrNotExist) {
		err = errors.New("name the network file with --network")
	}
	return directory.TrackerConfig{Authorities: file.Authorities, Epoch: file.Epoch, Entries: file.Entries, LastResort: relayd.DialEntry}, err
}

// obstacle is why sources cannot reach the address in one of the inbox's settings.
type obstacle struct {
	setting, address string
	// private says that the consensus allows it, and that only exits which are set up for it will connect.
	private bool
}

// advice calls the address by name, since a log must not hold it.
func (o obstacle) advice(name string) string {
	if o.private {
		return fmt.Sprintf("%s is a private address, which exits refuse unless their `allow_private` covers it; set `%s` to a public one", name, o.setting)
	}
	return fmt.Sprintf("the network does not allow exits to connect to %s, so no source can reach it; "+
		"ask the authorities' operators to add it with `lanternpost authority allow`, or correct `%s`", name, o.setting)
}

func obstacles(cfg inbox.Config, machines []inbox.MachineStatus, doc *consensus.Document) (found []obstacle) {
	privateNetwork := slices.ContainsFunc(doc.Relays, func(r consensus.Relay) bool { return !network.Public(r.Addr.Addr()) })
	all := []obstacle{
		{setting: "address", address: cmp.Or(cfg.Address, cfg.Listen)},
		{setting: "own_address", address: cfg.OwnAddress},
		{setting: "move_to", address: cfg.MoveTo},
	}
	for _, m := range machines {
		all = append(all, obstacle{setting: "own_address", address: m.OwnAddress})
	}
	for i, o := range all {
		repeated := slices.ContainsFunc(all[:i], func(earlier obstacle) bool { return earlier.address == o.address })
		if _, _, err := network.SplitAddress(o.address); err != nil || o.address[0] == ':' || repeated {
			continue
		}
		if o.private = doc.Allows(o.address); !o.private || network.IsPrivate(o.address) && !privateNetwork {
			found = append(found, o)
		}
	}
	return found
}

// printListing says whether exits may reach the inbox, and returns an error if they may not.
func (f listingFlags) printListing(ctx context.Context, cfg inbox.Config) error {
	machines, err := askMachines(ctx, cfg, inbox.Connect)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	from, err := f.trackerConfig()
	if err != nil {
		return console.PrintLine("network    not checked: %v", err)
	}
	_, doc, err := directory.Ask(ctx, from)
	if err != nil {
		return console.PrintLine("network    not checked: no consensus could be had")
	}
	found := obstacles(cfg, machines, doc)
	if len(found) == 0 {
		return console.PrintLine("network    allows exits to connect to it")
	}
	for _, o := range found {
		if err := console.PrintLine("problem    %s", o.advice(o.address)); err != nil {
			return err
		}
	}
	if slices.ContainsFunc(found, func(o obstacle) bool { return !o.private }) {
		return errors.New("the network does not allow an address of this inbox")
	}
	return nil
}

// watchListing logs whenever a consensus changes whether exits may reach the inbox. It keeps barred true while they
// may not reach this machine, and returns when ctx ends.
func (f listingFlags) watchListing(ctx context.Context, cfg inbox.Config, barred *atomic.Bool, logger *slog.Logger) {
	inDoubt := time.AfterFunc(5*time.Second, func() { barred.Store(false) })
	from, err := f.trackerConfig()
	if err != nil {
		barred.Store(false)
		logger.Info("cannot check yet that the network allows the inbox's address", "reason", err)
	}
	for ; err != nil; from, err = f.trackerConfig() { // an inbox is often made before its network
		select {
		case <-time.After(2 * time.Second):
		case <-ctx.Done():
			return
		}
	}
	tracker, err := directory.NewTracker(from)
	if err != nil {
		logger.Warn("cannot check that the network allows the inbox's address", "reason", err)
		return
	}
	machines, err := askMachines(ctx, cfg, inbox.ConnectHere)
	if err != nil && ctx.Err() == nil {
		logger.Warn("cannot check that the network allows this machine's own address", "reason", err)
	}
	machines = slices.DeleteFunc(machines, func(m inbox.MachineStatus) bool { return !m.Self })
	var following sync.WaitGroup
	defer following.Wait()
	following.Go(func() { _ = tracker.Run(ctx) })
	for known := []obstacle(nil); ctx.Err() == nil; {
		changed, doc := tracker.Changed(), tracker.Current()
		if doc != nil && len(machines) > 0 {
			inDoubt.Stop()
			barred.Store(slices.ContainsFunc(obstacles(cfg, machines, doc), func(o obstacle) bool { return o.address == machines[0].OwnAddress }))
		}
		if doc != nil && !slices.Equal(obstacles(cfg, machines, doc), known) {
			known = obstacles(cfg, machines, doc)
			for _, o := range known {
				logger.Warn(o.advice("this inbox's `" + o.setting + "`"))
			}
			if len(known) == 0 {
				logger.Info("the network now allows exits to connect to the inbox")
			}
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}
