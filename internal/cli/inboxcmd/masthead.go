package inboxcmd

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"lanternpost/inbox"
	"lanternpost/internal/cli/compose"
	"lanternpost/internal/cli/console"
	"lanternpost/internal/reporter"
	"lanternpost/internal/seal"
)

// mastheadDays is the longest for which an operator may be able to hide a change.
const mastheadDays = 90

type reporterMastheadCommand struct {
	Init mastheadInitCommand `cmd:"" help:"Make the newsroom's key, which the inbox's operator must never have."`
	Sign mastheadSignCommand `cmd:"" help:"Sign the list of reporters, and with a token give it to the inbox."`
}

type mastheadInitCommand struct{ noPassphraseFlag }

func (c *mastheadInitCommand) Run(ctx context.Context, parent *reporterCommand) error {
	if err := reporter.InitNewsroom(parent.Dir, parent.passphrase(ctx, c.NoPassphrase)); err != nil {
		return err
	}
	return console.PrintLine("Keep %s private, and back it up: it chooses who can read new tips.", reporter.NewsroomKeyFile)
}

type mastheadSignCommand struct {
	Cards     []string `arg:"" optional:"" type:"path" help:"The card of every reporter, each straight from its owner. Default: the same reporters again."`
	Days      int      `default:"14" help:"Sources are warned if no later list reaches them within this many days."`
	OlderKeys bool     `help:"Take cards with an earlier release's keys, although a quantum computer could open every tip that is also for one of those."`
}

func (c *mastheadSignCommand) Run(ctx context.Context, parent *reporterCommand) error {
	cards, err := loadCards(c.Cards)
	if err != nil {
		return err
	} else if c.Days < 1 || c.Days > mastheadDays {
		return fmt.Errorf("--days: want 1 to %d", mastheadDays)
	} else if classic := cards.Classic(); classic != nil && !c.OlderKeys {
		return fmt.Errorf("nothing was signed, since a quantum computer could open every tip that is also for the older key of %s. "+
			"Get a new card, from `lanternpost reporter init` in a new folder. If this cannot wait, as to revoke a key, add --older-keys", strings.Join(classic, ", "))
	}
	remote, unsent := parent.connect()
	if unsent == nil {
		_, _ = reporter.LatestMasthead(ctx, parent.Dir, remote) // or else the inbox refuses what is out of date
	}
	signed, err := reporter.SignMasthead(parent.Dir, cards, time.Duration(c.Days)*24*time.Hour, parent.passphrase(ctx, false))
	if err != nil {
		return err
	}
	path := filepath.Join(parent.Dir, reporter.MastheadFile)
	byHand := fmt.Sprintf("give %s to the operator, who runs `lanternpost inbox masthead FILE`", path)
	if !compose.Exists(filepath.Join(parent.Dir, reporter.TokenFile)) {
		return console.PrintLine("Signed %s\nThere is no %s here, so %s.", showMasthead(signed), reporter.TokenFile, byHand)
	}
	if unsent == nil {
		unsent = setMasthead(ctx, remote, signed)
	}
	if unsent != nil {
		return fmt.Errorf("it is signed, but sources may not learn of it: %w. Sign again, or %s", unsent, byHand)
	}
	return nil
}

type inboxMastheadCommand struct {
	File string `arg:"" type:"path" help:"The file from 'lanternpost reporter masthead sign'."`
}

func (c *inboxMastheadCommand) Run(ctx context.Context, parent *inboxCommand) error {
	signed, fileErr := reporter.LoadMasthead(c.File)
	cfg, err := parent.load()
	if err := cmp.Or(fileErr, err); err != nil {
		return err
	}
	remote, err := inbox.Connect(cfg)
	if err != nil {
		return err
	}
	return setMasthead(ctx, remote, signed)
}

func setMasthead(ctx context.Context, remote *inbox.Remote, signed seal.Masthead) error {
	if err := remote.SetMasthead(ctx, signed.Text()); err != nil {
		return err
	}
	return console.PrintLine("The inbox now tells sources of %s", showMasthead(signed))
}

func showMasthead(signed seal.Masthead) string {
	return fmt.Sprintf("the reporters %s. Sign again before %s.", strings.Join(signed.Reporters.Names(), ", "), signed.Due().Format(time.DateOnly))
}

func loadCards(paths []string) (cards seal.Cards, _ error) {
	for _, path := range paths {
		card, err := reporter.LoadCard(path)
		if err != nil {
			return nil, err
		}
		cards = append(cards, card)
	}
	return cards, nil
}
