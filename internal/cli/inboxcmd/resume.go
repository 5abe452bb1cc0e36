package inboxcmd

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"lanternpost/inbox"
	"lanternpost/internal/cli/console"
)

type inboxResumeCommand struct {
	Latest   bool    `xor:"store" help:"This store is the latest: no other copy of it has served since it did."`
	WentBack bool    `xor:"store" help:"Give up all that the store lacks, and delete the named tokens."`
	Empty    bool    `xor:"store" help:"Begin the shards that have no store: those of a stopped lone inbox, or of running replicas."`
	Without  *string `xor:"store" placeholder:"PEER" help:"Let the shards that wait for this dead peer go on. They lose what only that peer had."`
	Replies  *string `enum:"send,withdraw" placeholder:"send|withdraw" help:"With --went-back, what becomes of the untaken replies from before the hold."`
}

func (c *inboxResumeCommand) Validate() error {
	if !c.Latest && !c.WentBack && !c.Empty && c.Without == nil {
		return errors.New("say what the store is, with --latest or --went-back or --empty")
	} else if c.WentBack && c.Replies == nil {
		return errors.New("--went-back needs --replies=send or --replies=withdraw, since a reply that the store has yet to send may have been withdrawn in the time that it lacks")
	} else if !c.WentBack && c.Replies != nil {
		return errors.New("--replies goes only with --went-back")
	}
	return nil
}

func (c *inboxResumeCommand) Run(ctx context.Context, parent *inboxCommand) error {
	if c.Empty {
		return beginEmpty(ctx, parent)
	}
	remote, err := parent.connect()
	if err != nil {
		return err
	}
	if c.Without != nil {
		return goOnWithout(ctx, remote, *c.Without)
	}
	status, err := remote.Status(ctx)
	if err != nil {
		return err
	} else if status.Held == nil {
		return errors.New("the inbox is not held, so nothing has changed")
	}
	how := inbox.Latest
	if c.WentBack {
		how = map[string]inbox.Resumption{"send": inbox.WentBackSendReplies, "withdraw": inbox.WentBackWithdrawReplies}[*c.Replies]
	}
	tokens, _ := remote.Tokens(ctx) // which are only named, and may be damaged
	if err := remote.Resume(ctx, how, status.Held.AsOf); err != nil {
		return err
	} else if c.Latest || len(tokens) == 0 {
		return console.PrintLine("The inbox serves again.")
	}
	var names []string
	for _, token := range tokens {
		names = append(names, token.Name)
	}
	return console.PrintLine("The inbox serves again. These tokens are deleted: %s. Make those that you need anew with `lanternpost inbox token add`.", strings.Join(names, ", "))
}

func goOnWithout(ctx context.Context, remote *inbox.Remote, peer string) error {
	if err := remote.GoOnWithout(ctx, peer); err != nil {
		return err
	}
	status, err := remote.Status(ctx)
	if err != nil {
		return fmt.Errorf("the shards go on without that machine, but the inbox does not say whether it serves: %w", err)
	} else if status.Held != nil {
		return console.PrintLine("The shards go on with two replicas each, but the inbox is held. `lanternpost inbox status` says why, and what to do.\n" +
			"That machine may hold the only copy of saved messages. If so, it halts as it returns, and keeps them. Copy its folder before you refill it.")
	}
	return console.PrintLine("The shards serve again, with two replicas each. Replace that machine soon.")
}

func beginEmpty(ctx context.Context, parent *inboxCommand) error {
	cfg, err := parent.loadAsOwner()
	if err != nil {
		return err
	} else if err := inbox.BeginEmpty(ctx, cfg); err != nil {
		return err
	}
	return console.PrintLine("The shards that had no store have begun empty.")
}

// describeHold returns the lines of `status` for a held inbox.
func describeHold(hold *inbox.Hold) string {
	const next, wentBack = "\n           ", "`lanternpost inbox resume --went-back`"
	text := "HELD       no source, consumer or named token is served, since the store " + map[inbox.Cause]string{
		inbox.Copied: "is a copy", inbox.Imported: "was imported", inbox.WentBack: "has gone back to an earlier state", inbox.Restored: "was restored from a backup",
	}[hold.Cause]
	if !hold.LastWritten.IsZero() {
		text += fmt.Sprintf("%sIt was last written at about %s.", next, hold.LastWritten.Format("2006-01-02 15:04 UTC"))
	}
	if hold.Cause < inbox.WentBack {
		return text + next + "If no other copy has served since, run `lanternpost inbox resume --latest`." + next + "If one has, put that one back, or run " + wentBack + "."
	}
	return text + next + "Put the latest store back if you have it, once the inbox is stopped on every machine." + next + "Otherwise repeat your later deletions, bans and replies," + next + "and then run " + wentBack + "."
}
