package inboxcmd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"lanternpost/inbox"
	"lanternpost/internal/cli/console"
	"lanternpost/internal/reporter"
)

// tipsPerClaimCheck take seconds at most.
const tipsPerClaimCheck = 16 * deletionsAtOnce

func explainUnopened(cause error) error {
	return fmt.Errorf("what you could not open stays, so try again or ask the inbox's operator to delete it: %w", cause)
}

func explainRights(err error) error {
	if errors.Is(err, inbox.ErrForbidden) {
		return fmt.Errorf("%w. It needs --may-delete, and then deletes only your own tips and replies. The inbox's operator can delete any", err)
	}
	return err
}

type reporterDeleteCommand struct {
	Stream  string   `arg:"" optional:"" help:"The start of the stream's ID. Its tips for other reporters alone stay."`
	Message []string `placeholder:"REF" help:"Delete only this message or file. May be repeated."`
	Yes     bool     `short:"y" help:"Do not ask, and delete nothing if a tip is unread or a colleague may have the source."`
	withdrawFlag
}

func (c *reporterDeleteCommand) Run(ctx context.Context, parent *reporterCommand) error {
	if (c.Stream == "") == (len(c.Message) == 0) {
		return errors.New("name either a stream or --message")
	}
	if c.Stream != "" {
		return explainRights(c.deleteStream(ctx, parent))
	} else if c.Withdraw {
		return errWithdrawNeedsStream
	}
	refs, refErr := parseRefs(c.Message)
	d, err := parent.desk(ctx)
	if err := cmp.Or(refErr, err); err != nil {
		return err
	}
	defer remember(d)
	messages, missed := d.Prove(ctx, refs)
	if err = deleteMessages(ctx, messages); errors.Is(err, inbox.ErrForbidden) && missed != nil {
		return explainUnopened(missed)
	}
	return explainRights(err)
}

// objections names what the page's dialog or its refusal would. A repeat of a tip counts by itself.
func (t thread) objections(ctx context.Context, tips []reporter.Target, others int) (sentences []string) {
	if _, owner := t.Turn(); owner != "" && owner != t.desk.Name() {
		sentences = append(sentences, fmt.Sprintf("Your colleague %s has taken this source.", owner))
	} else if doubt := t.DoubtNow(ctx, others); doubt != nil {
		sentences = append(sentences, fmt.Sprintf("Take care: %v.", doubt))
	}
	reading := t.desk.Reading(t.id)
	if unread := slices.DeleteFunc(slices.Clone(tips), func(tip reporter.Target) bool { return tip.Damaged || reading.WasShown(tip.Name) }); len(unread) > 0 {
		sentences = append(sentences, fmt.Sprintf("It has %s, which `lanternpost reporter read %s` shows.", console.Count(len(unread), "unread tip"), shortID(t.id)))
	}
	return sentences
}

// deleteTips deletes an unread or a taken tip only after a question that has named it so.
func (c *reporterDeleteCommand) deleteTips(ctx context.Context, t thread, tips []reporter.Target, others int) error {
	if objections := strings.Join(t.objections(ctx, tips, others), " "); objections != "" && (c.Yes || !console.IsTerminal(os.Stdin)) {
		return fmt.Errorf("nothing of stream %s was deleted. %s To delete it all the same, run this at a terminal without --yes, or name each tip with --message", shortID(t.id), objections)
	} else if objections != "" {
		fmt.Fprintln(os.Stderr, objections)
	}
	waiting, err := t.Waiting(ctx)
	if err != nil {
		return err
	}
	asked := inboxDeleteCommand{Stream: c.Stream, Yes: c.Yes, withdrawFlag: c.withdrawFlag}
	extent, err := asked.confirm(ctx, t.id, tips, len(waiting))
	if err != nil {
		return err
	}
	claim, err := t.desk.Claim(ctx, t.id)
	if err != nil {
		return err
	}
	defer claim.Release(ctx)
	isOthers := func(reply inbox.Reply) bool { return !t.Wrote(reply) }
	// This comes first, since a repeat needs the tips' proofs.
	err = claim.Step(ctx, t.Thread, func(ctx context.Context) error { return t.DeleteAllButMessages(ctx) })
	if errors.Is(err, inbox.ErrForbidden) && len(tips)+others == 0 && slices.ContainsFunc(waiting, isOthers) { // as for a colleague's file
		return reporter.ErrRepliesStay
	} else if err != nil {
		return err
	} else if asked.Withdraw {
		if waiting, err = claim.Withdraw(ctx, t.Thread, waiting); err != nil {
			return err
		}
	}
	for some := range slices.Chunk(tips, tipsPerClaimCheck) {
		if err := claim.Step(ctx, t.Thread, func(ctx context.Context) error { return deleteAll(ctx, some) }); err != nil {
			return err
		}
	}
	var refusal error
	if asked.Withdraw && waiting != nil {
		refusal = reporter.ErrRepliesStay
	}
	if now, err := t.Waiting(ctx); err == nil { // one may have come since the question
		waiting = now
	}
	advice := repeatToWithdraw
	if slices.ContainsFunc(waiting, isOthers) {
		advice = "With the tips gone, --withdraw takes only your own. For the others, ask their writers, or have the inbox's operator run `lanternpost inbox withdraw`."
	}
	return cmp.Or(printDeleted(extent, len(waiting), advice), refusal)
}

func (c *reporterDeleteCommand) deleteStream(ctx context.Context, parent *reporterCommand) error {
	t, err := parent.thread(ctx, c.Stream)
	if err != nil {
		return err
	}
	defer remember(t.desk)
	own, others, unread := t.Own(ctx)
	if len(own) == 0 && errors.Is(unread, inbox.ErrNotFound) {
		return unread
	} else if len(own) > 0 || unread == nil {
		err = c.deleteTips(ctx, t, own, others)
	}
	if (err == nil || errors.Is(err, reporter.ErrRepliesStay)) && unread == nil {
		err = errors.Join(err, t.FinishDeleting(ctx, others))
	}
	if err == nil && unread != nil {
		return explainUnopened(unread)
	}
	if err == nil && others > 0 {
		err = console.PrintLine("Left %s, not sealed for you. The inbox's operator can delete any.", console.Count(others, "message"))
	}
	if err == nil && t.Spared() {
		err = console.PrintLine("While the stream holds other tips, its uploads stay, as do your colleagues' replies.")
	}
	return err
}
