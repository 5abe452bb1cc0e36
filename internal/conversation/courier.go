package conversation

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"

	"lanternpost/internal/message"
	"lanternpost/internal/seal"
)

// textJob is the turn at the stream's end.
const textJob = "send"

// SendLine is a connection on which letters leave.
type SendLine interface {
	Stream() *message.Stream
	// WhilePermitted runs a wait that sends parts of letters. It ends the wait if the stream gets no further, or one of them must not leave.
	WhilePermitted(ctx context.Context, letters []*Sending, send func(context.Context) error) error
	// HearReporters returns nil once the inbox has just said whether the newsroom has changed them, and the file has that.
	HearReporters(context.Context, []*Sending) error
	// Learn has the file know all that the inbox has had of the conversation.
	Learn(context.Context) error
	PrintsOf(context.Context, []message.Name) ([]message.Print, error)
	// Store changes the file. began is the stream's state at the last such change, and now is its present one.
	Store(change func(c *Conversation, began, now message.State) error) error
	// Keep is Close that lets the next text or files go without a handshake.
	Keep()
	Close()
}

// SendCall is what one call of a conversation has to reach its inbox and its user.
type SendCall interface {
	// OpenAtEnd starts from the file's state, and does not wait. ConnectFor stores what the inbox says first.
	OpenAtEnd() (SendLine, error)
	ConnectFor(ctx context.Context, letters ...*Sending) (SendLine, error)
	// Kept returns a line that was kept, if that has all the marks which the file has, and otherwise nil.
	Kept() SendLine
	// ThroughLosses runs step again after each loss, once the user has been told. BetweenLosses first waits for a call that is telling of one.
	ThroughLosses(ctx context.Context, step func() error) error
	BetweenLosses(do func() error) error
	// Beside returns a courier of the same call, with its own hold on the file, for another goroutine.
	Beside() *Courier
	TellSaved(Saved) error
	// UploadProgress returns what is told how far a file has got.
	UploadProgress(letter, name string, size int64) func(done int64)
	Notice(sentences string)
}

// Saved is the receipt of a text or a file. lanternpost.Saved describes it.
type Saved struct {
	Letter        string
	Message, File uint64
	Name          string
	Size          int64
	Warning       string
}

// Courier is one call that delivers letters.
type Courier struct {
	SendCall
	File *File

	direct     *Sending       // the letter of a Send
	told       map[Saved]bool // under the present count of losses; nil unless it is a Send
	firstTry   bool           // nothing of the conversation has ever left
	toldOrphan bool           // that a repeat may have no reader left
	// onWhole, if it is set, is given the letters whose last files have just been told as saved.
	onWhole func([]*Sending) error
}

// Foresee precedes any step that may meet a loss before Send has its letter, so that the loss leaves that out.
func (c *Courier) Foresee(sealer *seal.Source, key string, text []byte, files []Attachment) {
	c.direct = c.File.describe(sealer, key, text, files)
}

// Send returns nil once all of a letter is saved, whatever losses come in between.
func (c *Courier) Send(ctx context.Context, letter *Sending) error {
	if err := c.passFirstReleasesText(ctx, letter); err != nil {
		return err
	}
	counted := !c.File.Answered()
	if counted {
		if err := c.File.Update(func(stored *Conversation) { c.firstTry = !stored.Used(); stored.tries++ }); err != nil {
			return err
		}
	}
	c.direct, c.told = letter, map[Saved]bool{}
	losses, partly := c.File.State.Losses, false
	err := c.ThroughLosses(ctx, func() error {
		if err := c.File.Reload(); err != nil {
			return err
		} else if now := c.File.State.Losses; now != losses {
			losses, partly, c.told = now, partly || len(c.told) > 0, map[Saved]bool{}
		}
		return c.deliver(ctx, letter)
	})
	switch {
	case err == nil:
		_ = letter.dropEnvelopes() // the letter is saved all the same, and a later sweep takes them
	case partly || len(c.told) > 0: // the letter as a whole was not refused
		return Without(err, message.ErrRefused)
	case counted && (errors.Is(err, message.ErrRefused) || errors.As(err, new(unsentError))):
		return errors.Join(err, c.File.Update(func(c *Conversation) { c.tries -= min(c.tries, 1) }))
	}
	return err
}

// unsentError is one that came before anything of a letter had left.
type unsentError struct{ error }

func (e unsentError) Unwrap() error { return e.error }

// deliver sends a letter's text and then its files.
func (c *Courier) deliver(ctx context.Context, letter *Sending) (err error) {
	losses := c.File.State.Losses
	if letter.Text != nil {
		_, err = c.sendTexts(ctx, []*Sending{letter})
	}
	if err == nil && letter.Files != nil {
		err = c.sendFiles(ctx, []*Sending{letter}, losses)
	}
	if err != nil {
		return err
	}
	return c.BetweenLosses(func() error { return cmp.Or(c.File.Reload(), c.File.CheckLosses(losses)) })
}

// checkInbox returns nil once the inbox has shown that it has all which the conversation counts on.
func (c *Courier) checkInbox(ctx context.Context) error {
	l, err := c.ConnectFor(ctx)
	if err == nil {
		l.Close()
	}
	return err
}

// textReceipt has the place in the stream at which a text has had its receipt. That is behind its entry's number if it was a repeat.
type textReceipt struct {
	entry     message.Entry
	place     uint64
	isEarlier bool // an earlier release has delivered it
	warning   string
}

// sendTexts returns how many of the texts are saved, which is at least one unless it fails.
func (c *Courier) sendTexts(ctx context.Context, letters []*Sending) (int, error) {
	done, err := c.File.awaitTurn(ctx, textJob)
	if err != nil {
		return 0, err
	}
	var saved []textReceipt
	for forked := true; forked; forked = len(saved) == 0 && errors.Is(err, message.ErrForked) {
		if saved, err = c.findEarlierText(ctx, letters[0]); saved == nil && err == nil {
			saved, err = c.sendAtEnd(ctx, letters)
		}
	}
	done()
	for i := 0; i < len(saved) && err == nil; i++ {
		if receipt := (Saved{Letter: letters[i].Letter(), Message: saved[i].entry.Number}); !c.told[receipt] {
			if saved[i].place != receipt.Message && receipt.Letter == "" {
				c.Notice("The inbox already had this text under this key, so it was not delivered again.")
			}
			receipt.Warning = saved[i].warning
			err = c.tell(receipt)
		}
	}
	return len(saved), err
}

// sendAtEnd returns the receipts of the first few texts, or the outcome of the first. After a fork, the file has the inbox's end.
func (c *Courier) sendAtEnd(ctx context.Context, letters []*Sending) (saved []textReceipt, _ error) {
	if err := c.File.Reload(); err != nil {
		return nil, err
	}
	l, err := c.OpenAtEnd()
	if err != nil {
		return nil, err
	}
	if err := c.prepare(ctx, l, letters, message.ItemMessage); err != nil {
		l.Close()
		return nil, err
	}
	err = l.WhilePermitted(ctx, letters, func(ctx context.Context) (err error) {
		saved, err = sendRow(ctx, l.Stream(), letters)
		return err
	})
	whole := err == nil
	if len(saved) > 0 || errors.Is(err, message.ErrForked) {
		if unstored := c.recordTexts(l, letters, saved); unstored != nil {
			saved, err, whole = nil, unstored, false
		} else if len(saved) > 0 {
			err = nil
		}
	}
	if whole && letters[0].Letter() != "" {
		l.Keep()
	} else {
		l.Close()
	}
	return saved, err
}

// prepare comes just before some letters' texts or files leave.
func (c *Courier) prepare(ctx context.Context, l SendLine, letters []*Sending, kind message.ItemKind) error {
	err := l.HearReporters(ctx, letters)
	if err == nil {
		err = c.settleNames(ctx, l, letters, kind)
	}
	if err != nil && c.firstTry {
		return unsentError{err}
	} else if errors.Is(err, context.DeadlineExceeded) { // an earlier try may have left
		return fmt.Errorf("%w: %w", message.ErrUnknown, err)
	} else if c.firstTry { // any later line cannot know what another run has sent under the same key, so it calls less refused
		l.Stream().FirstTry()
	}
	c.firstTry = false
	return err
}

// sendRow returns the receipts of the first few texts, and the outcome of the next.
func sendRow(ctx context.Context, stream *message.Stream, letters []*Sending) (saved []textReceipt, unsent error) {
	var deliveries []*message.Delivery
	for _, letter := range letters {
		var delivery *message.Delivery
		if delivery, unsent = stream.SendNamed(ctx, letter.textName, letter.Text); unsent != nil {
			break
		}
		deliveries = append(deliveries, delivery)
	}
	for _, delivery := range deliveries {
		if err := delivery.Wait(ctx); err != nil {
			return saved, err
		}
		saved = append(saved, textReceipt{entry: delivery.Entry(), place: delivery.Number()})
	}
	return saved, unsent
}

func (c *Courier) recordTexts(l SendLine, letters []*Sending, saved []textReceipt) error {
	return l.Store(func(c *Conversation, began, now message.State) error {
		if now.Losses != began.Losses { // which is stored only once it is told
			return message.ErrLost
		}
		for i, receipt := range saved {
			c.saved().NoteText(receipt.entry, receipt.place)
			if receipt.isEarlier || receipt.place != receipt.entry.Number {
				saved[i].warning = letters[i].warningFor(c, message.ItemMessage, receipt.entry.Number)
			}
			if q := c.queuedAs(letters[i].Letter()); q != nil {
				q.Warned = q.Warned || q.Text == 0 && saved[i].warning != ""
				if q.Text, q.TextPrint = receipt.entry.Number, hex.EncodeToString(receipt.entry.Print[:]); letters[i].Files != nil {
					q.TextHolds = began.Losses + 1
				}
			}
		}
		return c.Advance(began, now)
	})
}

func (c *Courier) tell(saved Saved) error {
	part := saved
	if part.Warning = ""; c.told[part] {
		return nil
	} else if c.told != nil {
		c.told[part] = true
	}
	if saved.Warning != "" && !c.toldOrphan {
		c.toldOrphan = true
		c.Notice(saved.Warning)
	}
	return c.TellSaved(saved)
}
