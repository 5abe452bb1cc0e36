package inboxcmd

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"lanternpost/inbox"
	"lanternpost/internal/cli/console"
)

const followMoves = "`lanternpost inbox status` shows the moves, and says `moves      none` once they are done."

type inboxPeerCommand struct {
	Add     inboxPeerAddCommand     `cmd:"" help:"Add a machine, and print the file with which it joins. That holds the inbox's keys."`
	Remove  inboxPeerRemoveCommand  `cmd:"" help:"Move a machine's copies to the others, and retire it for good."`
	Zone    inboxPeerZoneCommand    `cmd:"" help:"Put a machine in a zone."`
	Address inboxPeerAddressCommand `cmd:"" help:"Tell every machine of another address for one of them."`
}

type inboxPeerAddCommand struct {
	Peer string `arg:"" help:"The HOST or HOST:PORT by which the others will reach it (default port: 7402)."`
	Zone string `help:"Its zone, if the inbox has zones."`
}

func (c *inboxPeerAddCommand) Run(ctx context.Context, parent *inboxCommand) error {
	cfg, err := parent.load()
	if err != nil {
		return err
	} else if console.IsTerminal(os.Stdout) {
		return errors.New("the file for the new machine holds keys, and is not for a terminal: add `> FILE`")
	} else if err := keepPrivate(os.Stdout); err != nil {
		return err
	}
	peer, zone, named := strings.Cut(c.Peer, "=") // as in --peers
	if named && c.Zone != "" {
		return errors.New("give the zone once")
	} else if err := inbox.InvitePeer(ctx, cfg, peer, zone+c.Zone, os.Stdout); err != nil {
		return err
	}
	fmt.Fprintln(os.Stderr, "Added. Take the file to that machine by a private way, since it holds the keys, and run `lanternpost inbox join FILE` there.")
	return nil
}

// keepPrivate takes others' rights from a file that the shell has made.
func keepPrivate(file *os.File) error {
	if info, err := file.Stat(); err != nil || !info.Mode().IsRegular() {
		return err
	}
	if err := file.Chmod(0o600); !errors.Is(err, os.ErrPermission) { // under sudo -u, the shell's user owns it
		return err
	}
	fmt.Fprintln(os.Stderr, "The file is another user's, so see to it yourself that nobody else can read it.")
	return nil
}

type inboxPeerRemoveCommand struct {
	Peer string `arg:"" help:"The machine, as status names it."`
}

func (c *inboxPeerRemoveCommand) Run(ctx context.Context, parent *inboxCommand) error {
	const keys = "\nIts folder keeps the inbox's keys, which read and change the whole store. Erase it afterwards, or change them if someone else may have it."
	return parent.changePeers(c.Peer+" is leaving. Leave it running if it runs, and it ends by itself. "+followMoves+keys,
		func(remote *inbox.Remote) error { return remote.RemovePeer(ctx, c.Peer) })
}

type inboxPeerZoneCommand struct {
	Peer string `arg:"" help:"The machine, as status names it."`
	Zone string `arg:"" help:"A name for the machines that can fail together, such as a building."`
}

func (c *inboxPeerZoneCommand) Run(ctx context.Context, parent *inboxCommand) error {
	return parent.changePeers("Done. "+followMoves, func(remote *inbox.Remote) error { return remote.SetPeerZone(ctx, c.Peer, c.Zone) })
}

type inboxPeerAddressCommand struct {
	Peer    string `arg:"" help:"The machine, as status names it."`
	Address string `arg:"" help:"Its new HOST or HOST:PORT."`
}

func (c *inboxPeerAddressCommand) Run(ctx context.Context, parent *inboxCommand) error {
	return parent.changePeers("Done. If that machine is stopped, copy a running machine's peers.map to it before it starts.",
		func(remote *inbox.Remote) error { return remote.SetPeerAddress(ctx, c.Peer, c.Address) })
}

func (c *inboxCommand) changePeers(done string, change func(*inbox.Remote) error) error {
	remote, err := c.connect()
	if err != nil {
		return err
	} else if err := change(remote); err != nil {
		return err
	}
	return console.PrintLine("%s", done)
}

type inboxJoinCommand struct {
	File       string `arg:"" help:"The file from peer add, or - for standard input."`
	OwnAddress string `placeholder:"HOST:PORT" help:"Where exits reach this machine (default: its host among the peers, with the port of listen)."`
	Listen     string `placeholder:"HOST:PORT" help:"Where to listen for them (default: as on the machine that added it)."`
	API        string `name:"api" placeholder:"HOST:PORT" help:"Where to serve the HTTP API (default: likewise)."`
	BehindNAT  bool   `name:"behind-nat" help:"This machine cannot listen at the address by which the others reach it."`
}

func (c *inboxJoinCommand) Run(parent *inboxCommand) (err error) {
	file := os.Stdin
	if c.File != "-" {
		if file, err = os.Open(c.File); err != nil {
			return err
		}
		defer file.Close()
	}
	if err := parent.becomeOwner(); err != nil {
		return err
	}
	peer, err := inbox.Join(parent.Dir, file, inbox.JoinOptions{Listen: c.Listen, OwnAddress: c.OwnAddress, API: c.API, BehindNAT: c.BehindNAT})
	if err != nil {
		return err
	}
	return console.PrintLine("This folder is now the peer %s. Delete the file, which holds the keys, and start the inbox. %s", peer, followMoves)
}
