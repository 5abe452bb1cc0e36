package sourcecmd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"lanternpost"
	"lanternpost/internal/base/statedir"
	"lanternpost/internal/cli/compose"
	"lanternpost/internal/cli/console"
	"lanternpost/internal/conversation"
	"lanternpost/internal/page"
)

type lockCommand struct {
	conversationFlags
	NewPassphraseFile string `xor:"new" type:"path" placeholder:"FILE" help:"Change the passphrase to the one in this file."`
	Remove            bool   `xor:"new" help:"Take the passphrase off."`
}

func (c *lockCommand) Run(ctx context.Context) error {
	if err := c.checkExists(); err != nil {
		return err
	}
	file, err := conversation.Open(c.Conversation, func() (string, error) { return c.passphrases(ctx, nil)(false) })
	if err != nil {
		return err
	}
	var key *conversation.Key
	outcome := "%s needs no passphrase.\n"
	if !c.Remove {
		passphrase, err := console.NewPassphrase(ctx, cmp.Or(c.NewPassphraseFile, c.PassphraseFile))
		if err != nil {
			return err
		}
		key, outcome = conversation.NewKey(passphrase), "%s is locked. Nobody can open it without the passphrase.\n"
	}
	if err := file.SetKey(key); err != nil {
		return err
	}
	fmt.Printf(outcome, c.Conversation)
	return nil
}

type forgetCommand struct {
	conversationFlag
	StateDir  string `xor:"state" type:"path" placeholder:"DIR" help:"Also erase this state folder, if you gave one to the other commands."`
	KeepEntry bool   `xor:"state" help:"Erase only the conversation, and keep the choice of entry for your others."`
	Yes       bool   `short:"y" help:"Do not ask."`
}

func (c *forgetCommand) Run(ctx context.Context) error {
	if !c.Yes && console.IsTerminal(os.Stdin) {
		if err := console.Confirm(ctx, fmt.Sprintf("Erase %s? You could never read its replies again.", c.Conversation)); err != nil {
			return err
		}
	}
	existed, left, err := page.Erase(c.Conversation)
	if left != "" {
		tellLeft(left)
	}
	switch {
	case errors.Is(err, conversation.ErrNotConversation):
		return err
	case err == nil && existed:
		fmt.Printf("Erased %s.\n", c.Conversation)
	case err == nil:
		fmt.Fprintf(os.Stderr, "Found no conversation in %s. If yours is elsewhere, name it with --conversation.\n", c.Conversation)
	}
	if err = errors.Join(err, eraseLaunchers()); c.KeepEntry {
		return err
	}
	return errors.Join(err, eraseState(c.StateDir, os.Stdout))
}

func tellLeft(folder string) { fmt.Fprintf(os.Stderr, "Left %s, which holds other files.\n", folder) }

// eraseState erases the default state folders, and dir unless it is empty.
func eraseState(dir string, report io.Writer) (err error) {
	if dir != "" {
		if err = statedir.Erase(dir, lanternpost.EraseState); err == nil && compose.Exists(dir) {
			tellLeft(dir)
		}
	}
	if err := errors.Join(err, lanternpost.EraseState("")); err != nil {
		return err
	}
	fmt.Fprintln(report, "Erased the choice of entry and the list of relays.\n"+
		"Yours to remove: this program, the invitation or network file, files that you sent or saved, and your shell's history.")
	return nil
}
