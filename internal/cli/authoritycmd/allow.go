package authoritycmd

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"lanternpost/internal/authority"
	"lanternpost/internal/cli"
)

type authorityReloadCommand struct{ authorityConfigFlag }

func (c *authorityReloadCommand) Run(ctx context.Context) error {
	cfg, err := c.load()
	if err != nil {
		return cli.NothingChanged(err)
	}
	return cli.ReloadDaemon(ctx, "authority", cfg.StateDir)
}

// destinationArguments are those of the commands that change what exits may reach.
type destinationArguments struct {
	authorityConfigFlag
	Addresses []string `arg:"" name:"address" help:"An inbox's address, a HOST:PORT, or a pattern such as 192.0.2.0/24:443."`
}

type authorityAllowCommand struct{ destinationArguments }

func (c *authorityAllowCommand) Run(ctx context.Context) error {
	charter, err := c.amend(ctx, (*authority.Draft).Allow)
	if err != nil {
		return err
	}
	for _, address := range c.Addresses {
		fmt.Printf("This authority now votes to allow %q.\n", address)
		if strings.ContainsAny(address, "*/") {
			fmt.Fprintf(os.Stderr, "Warning: %q is a pattern, so exits will connect to everything that it matches.\n", address)
		}
	}
	printSupport(charter.Support(ctx, c.Addresses))
	return nil
}

type authorityDisallowCommand struct{ destinationArguments }

func (c *authorityDisallowCommand) Run(ctx context.Context) error {
	charter, err := c.amend(ctx, (*authority.Draft).Disallow)
	if err != nil {
		return err
	}
	for _, address := range c.Addresses {
		fmt.Printf("This authority now votes to take %q off the list.\n", address)
		if pattern := charter.Covering(address); pattern != "" {
			fmt.Fprintf(os.Stderr, "Warning: the pattern %q still allows it.\n", pattern)
		}
	}
	printSupport(charter.Support(ctx, c.Addresses))
	return nil
}

// amend makes the change for every address or for none, and prints the warnings that it gives rise to.
func (a destinationArguments) amend(ctx context.Context, change func(*authority.Draft, string) error) (authority.Charter, error) {
	cfg, err := a.load()
	if err != nil {
		return authority.Charter{}, cli.NothingChanged(err)
	}
	var known []string
	charter, err := cfg.Amend(ctx, func(draft *authority.Draft) error {
		known = draft.Warnings()
		for _, address := range a.Addresses {
			if err := change(draft, address); err != nil {
				return err
			}
		}
		return nil
	}, func() error { return cli.AskToReload(ctx, "authority", cfg.StateDir) })
	if err == nil {
		printCharterWarnings(slices.DeleteFunc(charter.Warnings(), func(warning string) bool { return slices.Contains(known, warning) }))
	}
	return charter, err
}

// printSupport says what a changed charter still needs.
func printSupport(s authority.Support) {
	what := "charter"
	if s.Differ {
		what = "change"
	}
	fmt.Printf("Authorities that vote for the same %s: %d of %d. It takes %d.\n", what, s.Backers, s.Backers+len(s.Others), s.Quorum)
	for _, other := range s.Others {
		state := "has another charter"
		switch {
		case other.Err != nil:
			state = "does not answer"
		case !other.Status.Voting():
			state = "is not voting"
		case other.Status.Charter == "":
			state = "runs an earlier release, which does not say"
		}
		fmt.Printf("  %.8s at %s %s.\n", other.Key, other.Address, state)
	}
	switch start := s.Start.UTC().Format(time.RFC3339); {
	case s.Agreed:
		fmt.Printf("This %s is the agreed one already. The newest epoch's start is %s.\n", what, start)
	case s.Backers < s.Quorum:
		fmt.Printf("It is not in force yet. The operators of %d more must make the same changes, and it then comes with the next epoch.\n", s.Quorum-s.Backers)
	case s.Start.IsZero():
		fmt.Println("That is a quorum, so it comes into force with the first consensus.")
	case s.Differ:
		fmt.Printf("That is a quorum. Their charters differ, so it comes into force with one of the next two epochs to be voted on, at %s at the earliest.\n", start)
	default:
		fmt.Printf("That is a quorum, so it comes into force with the next epoch to be voted on, at %s at the earliest.\n", start)
	}
}
