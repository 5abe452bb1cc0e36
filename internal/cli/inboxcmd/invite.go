package inboxcmd

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"lanternpost"
	"lanternpost/internal/base/config"
	"lanternpost/internal/cli/compose"
	"lanternpost/internal/cli/console"
	"lanternpost/internal/directory/network"
	"lanternpost/internal/invitation"
	"lanternpost/internal/reporter"
	"lanternpost/internal/seal"
)

// invitedKeys is how many of the inbox's last changes of key an invitation proves.
const invitedKeys = 16

type inboxInviteCommand struct {
	Cards       []string `arg:"" optional:"" type:"path" help:"With --irrevocable, the card of each reporter, from 'lanternpost reporter init'."`
	Irrevocable bool     `help:"Take cards in place of a masthead, although sources then go on sealing for a key that is stolen."`
	Masthead    string   `type:"path" placeholder:"FILE" help:"The signed list of reporters, whose key can then change them."`
	Unsealed    bool     `help:"Name no reporters, so that the inbox and its service can read what sources send."`
	Network     string   `default:"network.toml" env:"LANTERNPOST_NETWORK" type:"path" placeholder:"FILE" help:"The network file."`
	BridgeFile  *string  `type:"path" placeholder:"FILE" help:"A file with a bridge on each line. The invitation's users then connect only through those."`
	Out         string   `default:"invitation.txt" type:"path" placeholder:"FILE" help:"Where to write the invitation."`
}

func (c *inboxInviteCommand) Run(parent *inboxCommand) error {
	if signed := c.Masthead != ""; c.Unsealed == (signed || len(c.Cards) > 0) || signed && len(c.Cards) > 0 {
		return errors.New("give either --masthead, or the reporters' cards, or --unsealed")
	} else if len(c.Cards) > 0 && !c.Irrevocable {
		return errors.New("with bare cards, no key can ever be revoked for the invitation's sources. " +
			"Have an editor sign them with `lanternpost reporter masthead sign`, and give --masthead. To go on all the same, add --irrevocable")
	}
	cfg, inboxErr := parent.load()
	invited, err := c.ofNetwork()
	if err := cmp.Or(inboxErr, err); err != nil {
		return err
	} else if invited.Inbox, err = cfg.SourceAddress(); err != nil {
		return err
	} else if invited.Succession, err = cfg.Succession(); err != nil {
		return err
	}
	invited.Succession = invited.Succession[:min(len(invited.Succession), invitedKeys)]
	if c.Masthead == "" {
		invited.Reporters, err = loadCards(c.Cards)
	} else {
		var signed seal.Masthead
		signed, err = c.loadMasthead(cfg.LastMasthead())
		invited.Reporters, invited.Stamp = signed.Reporters, signed.Stamp
	}
	if err != nil {
		return err
	}
	text, fingerprint, err := invited.Encode()
	if err != nil {
		return err
	} else if !mayTakeInvitation(c.Out) {
		return fmt.Errorf("%s exists, and is not an invitation: name another file with --out", c.Out)
	} else if err := config.WriteAtomic(c.Out, []byte(text), 0o644); err != nil {
		return err
	}
	return console.PrintLine("%s\nWrote %s. Publish it once each reporter has checked it.", compose.ShowInvitation(invited, fingerprint), c.Out)
}

// loadMasthead refuses one whose reporters differ from those of a later one that the inbox has had.
func (c *inboxInviteCommand) loadMasthead(lastPath string) (seal.Masthead, error) {
	signed, err := reporter.LoadMasthead(c.Masthead)
	if err != nil {
		return signed, err
	}
	last, _ := reporter.LoadMasthead(lastPath) // the inbox may have had none
	if err := reporter.CheckCurrent(signed, last); err != nil {
		return signed, fmt.Errorf("%s is out of date: %w. Give --masthead %s", c.Masthead, err, lastPath)
	} else if time.Now().After(signed.Due()) {
		fmt.Fprintf(os.Stderr, "This masthead ran out on %s. Ask the editor for a new one.\n", signed.Due().Format(time.DateOnly))
	}
	return signed, nil
}

// mayTakeInvitation reports whether nothing but an earlier invitation would be lost at a path.
func mayTakeInvitation(path string) bool {
	if found, err := os.Stat(path); err != nil || found.Size() == 0 {
		return true
	}
	return invitation.IsAloneIn(path)
}

func (c *inboxInviteCommand) ofNetwork() (invited invitation.Invitation, _ error) {
	cfg, err := lanternpost.LoadConfig(c.Network)
	if err != nil {
		return invited, fmt.Errorf("network file: %w", err)
	}
	listed, err := compose.ReadBridges(c.BridgeFile)
	if err != nil {
		return invited, err
	}
	cfg.Bridges = append(cfg.Bridges, listed...)
	public := slices.ContainsFunc(cfg.Authorities, func(a lanternpost.Authority) bool { return !network.IsPrivate(a.Address) })
	if len(cfg.Entries) == 0 && (public || len(cfg.Bridges) > 0) {
		return invited, errors.New("the network file names no entries, so no source could use it: run `lanternpost network-file` first")
	}
	invited.Epoch, invited.Bridges = cfg.AuthoritiesEpoch, cfg.Bridges
	for _, authority := range cfg.Authorities {
		invited.Authorities = append(invited.Authorities, network.Authority(authority))
	}
	for _, entry := range cfg.Entries {
		invited.Entries = append(invited.Entries, network.Entry(entry))
	}
	return invited, nil
}
