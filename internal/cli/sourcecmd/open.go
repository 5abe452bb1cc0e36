package sourcecmd

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"

	"lanternpost"
	"lanternpost/internal/base/inert"
	"lanternpost/internal/cli/console"
	"lanternpost/internal/page"
	"lanternpost/internal/rig"
)

type openCommand struct {
	File string `arg:"" name:"invitation" env:"LANTERNPOST_INVITATION" type:"path" help:"The newsroom's invitation."`
	fingerprintFlag
	clientFlags
	conversationFlags
	newReportersFlag
	NoBrowser bool `help:"Only print the page's link, as for a private window."`
	JSON      bool `name:"json" help:"Open no browser, and print the API's address and token for a program."`
}

func (c *openCommand) Run(ctx context.Context, logger *slog.Logger) error {
	invitation, err := invitationFlags{&c.File, c.fingerprintFlag}.loadInvitation()
	if err != nil {
		return err
	}
	cfg := page.Config{
		Conversation: lanternpost.ConversationConfig{Path: c.Conversation, Invitation: invitation, NewReporters: c.NewReporters},
		Explain: func(err error) string {
			return givenBy(invitation).explain(adviseOnOpening(err, invitation))
		},
	}
	if c.PassphraseFile != "" {
		if cfg.Passphrase, err = console.ReadPassphrase(ctx, c.PassphraseFile, ""); err != nil {
			return err
		}
	}
	network := invitation.Config()
	rig.Of(&network).Asleep = true // whoever only looks at the page must not show on a watched network
	client, closeClient, err := c.openWith(network, logger)
	if err != nil {
		return err
	}
	stop := sync.OnceFunc(func() { _ = closeClient() }) // what is not saved stays in the outbox
	defer stop()
	cfg.Client, cfg.EraseState = client, func() error { stop(); return errors.Join(eraseLaunchers(), eraseState(c.StateDir, os.Stderr)) }
	server, err := page.Listen(cfg)
	if err != nil {
		return adviseOnOpening(err, invitation)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	unannounced := c.announce(server)
	if unannounced != nil {
		cancel()
	}
	forgotten, err := server.Serve(ctx)
	if forgotten {
		fmt.Fprintln(os.Stderr, "The conversation is forgotten.")
	} else if unsaved := server.Unsaved(); unsaved > 0 {
		fmt.Fprintf(os.Stderr, "Not saved yet: %s. Run the same command again to carry on.\n", console.Count(unsaved, "letter"))
	}
	return errors.Join(unannounced, err)
}

// explain adds the commands' advice, but for an inbox that is down, for which the page has calmer words.
func (g given) explain(err error) string {
	const again = "Try again"
	words := inert.Line(plainWords.Replace(err.Error()))
	if advice := g.adviceFor(err, true, again); advice != again && !errors.Is(err, lanternpost.ErrExitsCannotConnect) {
		words += ". " + advice
	}
	return words
}

func (c *openCommand) announce(server *page.Server) error {
	if c.JSON {
		return fields{"url": server.URL(), "token": server.Token()}.print("listening")
	}
	return server.Show(!c.NoBrowser)
}

// eraseLaunchers erases the files that Show has written for runs that were killed.
func eraseLaunchers() error {
	if home, err := os.UserHomeDir(); err == nil { // or else it has written none
		return page.EraseLaunchers(home)
	}
	return nil
}
