package inboxcmd

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"lanternpost/inbox"
	"lanternpost/internal/cli/console"
)

type inboxStandbyGoneCommand struct {
	Hosts []string `arg:"" name:"host" help:"Each standby that is awaited, as HOST or HOST:PORT of the database's URL, and each inbox process, as its address."`
}

func (c *inboxStandbyGoneCommand) Run(ctx context.Context, parent *inboxCommand) error {
	cfg, err := parent.load()
	if err != nil {
		return err
	} else if err := inbox.NameStandbysGone(ctx, cfg, c.Hosts...); err != nil {
		return err
	}
	return console.PrintLine("No standby is awaited until the primary's next start, and nor is any process that you have named. Receipts need a standby that follows it.")
}

type inboxAcceptRestoreCommand struct {
	Database int  `placeholder:"N" help:"Which database, from 1, if the inbox has several."`
	Yes      bool `short:"y" help:"Do not ask."`
}

func (c *inboxAcceptRestoreCommand) Run(ctx context.Context, parent *inboxCommand) error {
	cfg, err := parent.loadAsOwner()
	switch {
	case err != nil:
		return err
	case c.Database == 0 && len(cfg.MorePostgres) > 0:
		return errors.New("the inbox has several databases, so name the restored one with --database")
	case !c.Yes && console.Confirm(ctx, "What was saved after the time of the primary's files will be lost for good. Use them all the same?") != nil:
		return errors.New("nothing was accepted")
	}
	if err := inbox.AcceptRestore(ctx, cfg, cmp.Or(c.Database, 1)); err != nil {
		return err
	} else if err := inbox.CheckPrimaries(ctx, cfg); err != nil {
		return fmt.Errorf("the restore is accepted, but %w", err)
	}
	return console.PrintLine("The restore is accepted, for all of the inbox's processes.")
}
