package conversation

import (
	"context"
	"maps"
	"slices"
	"strings"

	"lanternpost/internal/message"
)

// A loss leaves out the parts that the outbox, or the Send that has met it, is about to send again. The ledger keeps those as withheld
// until they have their receipts. If their letter ends first, as by a cancel or a failure, they are told then.

// Coming has the numbers of the parts that are being sent, by the ID of their letter's record or the job of their Send.
type Coming map[string]message.Loss

func (c Coming) add(sender string, kind message.ItemKind, numbers ...uint64) {
	parts, added := c[sender], message.RunsOf(numbers...).Without(message.Runs{{0, 0}})
	if kind == message.ItemFile {
		parts.Files = parts.Files.With(added)
	} else {
		parts.Messages = parts.Messages.With(added)
	}
	c[sender] = parts
}

// withholding is what the conversation's file has of that.
type withholding struct {
	// By lists those senders for which a part is withheld.
	By []string `toml:"by,omitempty"`
	// These may be gone or not, since an earlier release has kept too little.
	UncheckedMessages message.Runs `toml:"unchecked_messages,omitempty"`
	UncheckedFiles    message.Runs `toml:"unchecked_files,omitempty"`
}

// stillComing leaves out the letters that have left the outbox.
func (c *Conversation) stillComing(found Coming) Coming {
	coming := Coming{}
	for sender, parts := range found {
		if isSend(sender) || c.hasRecord(sender) {
			coming[sender] = parts
		}
	}
	return coming
}

// leaveOut returns what must be told of a loss.
func (c *Conversation) leaveOut(loss *message.Loss, found Coming) *message.Loss {
	for _, parts := range c.stillComing(found) {
		loss = loss.Without(parts)
	}
	texts, files := c.comingAgain()
	return loss.Without(message.Loss{Messages: message.RunsOf(texts...), Files: message.RunsOf(files...)})
}

// withhold notes for whom the rest was left out.
func (c *Conversation) withhold(untold *message.Loss, found Coming) {
	coming := c.stillComing(found)
	for _, r := range c.outbox {
		coming.add(r.ID, message.ItemMessage, r.Text)
		coming.add(r.ID, message.ItemFile, r.Files...)
	}
	maps.DeleteFunc(coming, func(_ string, parts message.Loss) bool { return untold.Within(parts).Harmless() })
	c.withheld = withholding{slices.Sorted(maps.Keys(coming)), untold.UncheckedMessages, untold.UncheckedFiles}
	if !c.leaveOut(untold, found).Harmless() { // a letter has left meanwhile
		c.withheld.By = append(c.withheld.By, noSender)
	}
}

const noSender = "none"

func isSend(sender string) bool { return strings.HasPrefix(sender, sendPrefix) }

type stopsAtLoss struct{}

// StoppingAtLoss marks the context of a Send that its OnLoss ends. A loss then names what earlier runs have sent of the letter, which this one will not bring.
func StoppingAtLoss(ctx context.Context) context.Context {
	return context.WithValue(ctx, stopsAtLoss{}, true)
}

// FindComing asks the inbox which of the ledger's parts are those of the queued letters and of the courier's Send. Their receipts
// do not show that for a letter that was given again, or whose process was killed.
func (c *Courier) FindComing(ctx context.Context, printsOf PrintsOf, isNewLoss bool) (Coming, error) {
	coming, earlier := Coming{}, c.File.earlierReaders()
	var parts []part
	var senders []string
	add := func(letter *Sending, sender string) {
		if parts = append(parts, letter.fileParts(earlier)...); letter.Text != nil {
			parts = append(parts, letter.textPart(earlier))
		}
		for len(senders) < len(parts) {
			senders = append(senders, sender)
		}
	}
	for _, r := range c.File.outbox {
		if letter, err := c.File.openSendable(r.Letter); err == nil { // or else it brings nothing
			add(letter, r.ID)
		}
	}
	if c.direct != nil {
		if !isNewLoss || ctx.Value(stopsAtLoss{}) == nil {
			add(c.direct, c.direct.job)
		}
		for saved := range c.told {
			coming.add(c.direct.job, message.ItemMessage, saved.Message)
			coming.add(c.direct.job, message.ItemFile, saved.File)
		}
	}
	found, err := c.File.lookUp(ctx, printsOf, parts)
	for i, names := range found {
		for _, known := range names {
			coming.add(senders[i], parts[i].names[0].Kind, known.Number)
		}
	}
	return coming, err
}

// OwesWord reports whether a part is withheld for a letter that is no longer being sent.
func (f *File) OwesWord() (bool, error) {
	if !slices.ContainsFunc(f.withheld.By, f.hasEnded) {
		return false, nil
	}
	owes := false
	err := f.Try(func(c *Conversation) error {
		withheld, err := c.saved().Withheld()
		if owes = !withheld.Harmless(); !owes {
			c.withheld = withholding{}
		}
		return err
	})
	return owes, err
}

func (f *File) hasEnded(sender string) bool {
	if !isSend(sender) {
		return !f.hasRecord(sender)
	}
	died, _ := f.hasDied(sender) // the next call looks again
	return died
}

// Owed returns the withheld parts that nothing is going to bring.
func (c *Conversation) Owed(coming Coming) (*message.Loss, error) {
	withheld, err := c.stillWithheld()
	return c.leaveOut(withheld, coming), err
}

func (c *Conversation) stillWithheld() (*message.Loss, error) {
	withheld, err := c.saved().Withheld()
	return withheld.Doubting(message.Loss{Messages: c.withheld.UncheckedMessages, Files: c.withheld.UncheckedFiles}), err
}

// PassOwed follows the telling of those.
func (c *Conversation) PassOwed(coming Coming, told *message.Loss) error {
	if err := c.saved().NoteTold(*told); err != nil {
		return err
	}
	withheld, err := c.stillWithheld()
	c.withhold(withheld, coming)
	return err
}
