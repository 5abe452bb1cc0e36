package sourcecmd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync/atomic"

	"lanternpost"
	"lanternpost/internal/base/inert"
	"lanternpost/internal/cli/console"
	"lanternpost/internal/page"
)

type openCommand struct {
	File *string `arg:"" optional:"" name:"invitation" env:"LANTERNPOST_INVITATION" type:"path" help:"The newsroom's invitation. Without one, the page asks for it."`
	fingerprintFlag
	clientFlags
	conversationFlags
	newReportersFlag
	NoBrowser bool `help:"Only print the page's link, as for a private window."`
	JSON      bool `name:"json" help:"Open no browser, and print the API's address and token for a program."`
}

func (c *openCommand) Run(ctx context.Context, logger *slog.Logger) error {
	client := &pageClient{flags: c.clientFlags, logger: logger}
	defer client.stop()
	var invited atomic.Pointer[lanternpost.Invitation]
	accept := func(invitation *lanternpost.Invitation, err error) (*lanternpost.Invitation, error) {
		if err != nil {
			return nil, err
		}
		invited.Store(invitation)
		return invitation, cmp.Or(c.checkOf(invitation), client.check(invitation))
	}
	cfg := page.Config{
		Connect:         client.connect,
		Conversation:    lanternpost.ConversationConfig{Path: c.Conversation, NewReporters: c.NewReporters},
		ParseInvitation: func(text string) (*lanternpost.Invitation, error) { return accept(lanternpost.ParseInvitation(text)) },
		Explain:         func(err error) string { return givenBy(invited.Load()).explain(adviseOnOpening(err, invited.Load())) },
		EraseState:      func() error { client.stop(); return errors.Join(eraseLaunchers(), eraseState(c.StateDir, os.Stderr)) },
	}
	var err error
	if c.File != nil {
		cfg.Conversation.Invitation, err = accept(invitationFlags{Invitation: c.File}.loadInvitation())
	} else if c.PassphraseFile != "" {
		err = errors.New("--passphrase-file needs an invitation")
	}
	if err == nil && c.PassphraseFile != "" {
		cfg.Passphrase, err = console.ReadPassphrase(ctx, c.PassphraseFile, "")
	}
	if err != nil {
		return err
	}
	server, err := page.Listen(cfg)
	if err != nil {
		return adviseOnOpening(err, invited.Load())
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	unannounced := c.announce(server)
	if unannounced != nil {
		cancel()
	}
	forgotten, err := server.Serve(ctx)
	if forgotten && server.HasCodename() {
		err = errors.Join(err, eraseLaunchers())
	}
	switch unsaved := server.Unsaved(); {
	case server.IsUnknown() && unsaved > 0:
		fmt.Fprintf(os.Stderr, "Not known to be saved, and not kept: %s. If nothing has arrived, your codename will not work: get a new one, and send again.\n", console.Count(unsaved, "letter"))
	case server.HasCodename() && unsaved > 0:
		fmt.Fprintf(os.Stderr, "Not known to be saved, and not kept: %s. When you return, the page says how much has arrived.\n", console.Count(unsaved, "letter"))
	case server.HasCodename():
	case forgotten:
		fmt.Fprintln(os.Stderr, "The conversation is forgotten.")
	case unsaved > 0:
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
