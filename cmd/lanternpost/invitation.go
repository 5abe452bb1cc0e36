package main

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"lanternpost"
	"lanternpost/internal/base/inert"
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
	} else if err := f.check(invitation.Fingerprint(invited.Fingerprint())); err != nil {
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
	return printLine("%s", showInvitation(invited, fingerprint))
}

// showInvitation names all whom its user must trust.
func showInvitation(invited invitation.Invitation, fingerprint invitation.Fingerprint) string {
	var lines []string
	add := func(name, value string) { lines = append(lines, fmt.Sprintf("%-12s %s", name, inert.Line(value))) }
	for _, authority := range invited.Authorities {
		add("authority", authority.Key)
	}
	for _, entry := range invited.Entries {
		add("entry", strings.TrimSpace(entry.Address+" "+entry.Address6))
	}
	for _, line := range invited.Bridges {
		add("bridge", line)
	}
	add("inbox", invited.Inbox)
	add("reporters", cmp.Or(strings.Join(invited.Reporters.Names(), ", "), "none, so whoever runs the inbox can read the tips"))
	add("fingerprint", string(fingerprint))
	return strings.Join(lines, "\n")
}
