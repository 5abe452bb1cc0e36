package inboxcmd

import (
	"context"
	"errors"
	"fmt"

	"lanternpost/inbox"
	"lanternpost/internal/cli/console"
)

type inboxSealCommand struct {
	Yes bool `short:"y" help:"Do not ask."`
}

func (c *inboxSealCommand) Run(ctx context.Context, parent *inboxCommand) error {
	cfg, err := parent.loadAsOwner()
	if err != nil {
		return err
	}
	var named string
	sealed, err := inbox.Seal(ctx, cfg, func(database string) error {
		named = database
		question := fmt.Sprintf("Only the inbox in %s will be able to open the database %s.\nIs that this inbox's own, and have its old processes stopped?", parent.Dir, database)
		if !c.Yes && console.Confirm(ctx, question) != nil {
			return errors.New("nothing was sealed")
		}
		return nil
	})
	switch {
	case err != nil:
		return err
	case !sealed:
		return console.PrintLine("There is nothing to seal.")
	}
	return console.PrintLine("Sealed %s. Back up the inbox's folder again, since only its store.key opens that.", named)
}
