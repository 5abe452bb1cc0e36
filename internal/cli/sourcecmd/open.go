package sourcecmd

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"

	"github.com/pkg/browser"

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
		if cfg.Passphrase, err = readPassphrase(ctx, c.PassphraseFile, ""); err != nil {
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
	lead := "Paste this link into your browser."
	if !c.NoBrowser {
		lead = "Opening the page in your browser. If it does not appear, paste this link there."
		openBrowser(server)
	}
	_, err := fmt.Printf("%s It works once.\n\n    %s\n\nKeep this window open while you use the page. Press Ctrl+C here when you are done.\n", lead, server.Link())
	return err
}

// openBrowser gives the browser a file's name, since other users can read its arguments. The file is
// in the home folder, since a confined browser, such as Ubuntu's, sees neither hidden folders nor the temporary one.
func openBrowser(server *page.Server) {
	warn := func(err error) {
		if err != nil {
			fmt.Fprintf(os.Stderr, "The browser did not open (%v), so use the link.\n", err)
		}
	}
	path, err := os.UserHomeDir()
	if err == nil {
		path, err = server.Launcher(path)
	}
	if warn(err); err == nil {
		browser.Stdout, browser.Stderr = nil, nil
		go func() { warn(browser.OpenURL(path)) }() // which may last as long as the browser
	}
}

// eraseLaunchers erases the files that openBrowser has written for runs that were killed.
func eraseLaunchers() error {
	if home, err := os.UserHomeDir(); err == nil { // or else it has written none
		return page.EraseLaunchers(home)
	}
	return nil
}
