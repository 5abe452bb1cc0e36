package sourcecmd

import (
	"errors"
	"fmt"

	"lanternpost"
	"lanternpost/internal/cli/compose"
	"lanternpost/internal/cli/console"
	"lanternpost/internal/invitation"
)

type fingerprintFlag struct {
	Fingerprint *string `placeholder:"TEXT" help:"Refuse the invitation unless it has this fingerprint, which the newsroom publishes."`
}

func (f fingerprintFlag) check(actual invitation.Fingerprint) error {
	if f.Fingerprint == nil {
		return nil
	}
	return actual.Check(*f.Fingerprint)
}

func (f fingerprintFlag) checkOf(invited *lanternpost.Invitation) error {
	return f.check(invitation.Fingerprint(invited.Fingerprint()))
}

// invitationFlags are how a source's command is given an invitation.
type invitationFlags struct {
	Invitation *string `short:"i" env:"LANTERNPOST_INVITATION" type:"path" placeholder:"FILE" help:"The newsroom's invitation, in place of the network file and the inbox's address."`
	fingerprintFlag
}

// loadInvitation returns nil if none is named.
func (f invitationFlags) loadInvitation() (*lanternpost.Invitation, error) {
	if f.Invitation == nil && f.Fingerprint != nil {
		return nil, errors.New("--fingerprint needs --invitation")
	} else if f.Invitation == nil {
		return nil, nil
	}
	invited, err := lanternpost.LoadInvitation(*f.Invitation)
	if err != nil {
		return nil, fmt.Errorf("invitation: %w", err)
	} else if err := f.checkOf(invited); err != nil {
		return nil, err
	}
	return invited, nil
}

type invitationCommand struct {
	File string `arg:"" type:"path" help:"The invitation's file."`
	fingerprintFlag
}

func (c *invitationCommand) Run() error {
	invited, fingerprint, err := invitation.Read(c.File)
	if err != nil {
		return err
	} else if err := c.check(fingerprint); err != nil {
		return err
	}
	return console.PrintLine("%s", compose.ShowInvitation(invited, fingerprint))
}
